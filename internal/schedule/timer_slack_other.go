//go:build !linux

package schedule

func lowerTimerSlack() {}
