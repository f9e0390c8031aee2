package schedule

import (
	"time"

	"golang.org/x/sys/unix"
)

// workerTimerSlack is the kernel's default.
const workerTimerSlack = 50 * time.Microsecond

// lowerTimerSlack undoes a node's large timer slack on the calling thread. That slack is meant for the Go runtime's
// monitor thread, which runs no goroutine and so keeps it. On other threads it stretches the 3 µs for which an idle
// processor waits before it steals a goroutine to 1 ms. See journal/page-execution.md.
func lowerTimerSlack() {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(workerTimerSlack), 0) // It cannot fail.
}
