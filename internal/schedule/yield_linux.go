package schedule

import "golang.org/x/sys/unix"

// yieldThread lets the kernel run any other thread that is waiting for this core, also one of another process. The
// kernel would otherwise finish this thread's time slice first, at each of the many wake-ups that an append needs.
// See journal/intake-isolation.md.
func yieldThread() {
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
}
