package main

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	kernelTimerSlack = 50 * time.Microsecond
	nodeTimerSlack   = time.Millisecond
)

// init lets the kernel delay a node's timers by up to nodeTimerSlack, unless the operator has chosen a slack. The Go
// runtime's monitor thread otherwise wakes every 70 µs during each sync, which is 15 to 25% of the CPU time of appends.
// That thread already exists, and only a new thread inherits the slack, so the process executes itself again. init runs
// on the main thread, whose parent-death signal survives this. See journal/append-path.md.
func init() {
	if len(os.Args) < 2 || os.Args[1] != "serve" || getTimerSlack() != kernelTimerSlack {
		return
	}
	executable, err := os.Executable()
	if err == nil && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(nodeTimerSlack), 0, 0, 0) == nil && getTimerSlack() == nodeTimerSlack {
		_ = unix.Exec(executable, os.Args, os.Environ()) // After an error, the node only needs more CPU time.
	}
}

func getTimerSlack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // An error gives 0.
	return time.Duration(nanoseconds)
}
