//go:build !linux

package schedule

import "time"

func yieldThread() {}

// getCPUTime reports one busy core, so the process keeps all its processors.
func getCPUTime() time.Duration { return time.Duration(time.Now().UnixNano()) }
