//go:build !linux

package schedule

func yieldThread() {}
