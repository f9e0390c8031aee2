package main

import (
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	kernelTimerSlack = 50 * time.Microsecond
	// monitorTimerSlack is how late the Go runtime's monitor thread may wake. With the kernel's, it wakes every 70 µs
	// during each sync, which is 15 to 25% of the CPU time of appends. See journal/append-path.md. The odd value tells
	// the second execution from one with an operator's setting.
	monitorTimerSlack = time.Millisecond + 1
	// workerTimerSlack is that of the other threads. One that looks for work sleeps for 3 µs plus its slack, and
	// meanwhile the runtime wakes no other.
	workerTimerSlack = 10 * time.Microsecond
	// blockedThreadCount is the number of threads, beyond those of the processors, that system calls are expected to need.
	blockedThreadCount = 8
	// nodeTimeSlice is how long a running thread is safe from one that an append wakes. Linux before 6.12 ignores it.
	// See journal/intake-isolation.md.
	nodeTimeSlice = 100 * time.Microsecond
)

// init tunes all threads of a node, unless the operator has chosen a timer slack. Only new threads inherit the
// settings, and the runtime has already started some, so the process executes itself again. init runs on the main
// thread, whose parent-death signal survives that. After an error, the node is only slower.
func init() {
	if len(os.Args) < 2 || os.Args[1] != "serve" {
		return
	}
	switch getTimerSlack() {
	case monitorTimerSlack:
		for range 2 { // The second round reaches the threads that the first started but did not use.
			tuneWorkerThreads(runtime.GOMAXPROCS(0) + blockedThreadCount)
		}
	case kernelTimerSlack:
		if attributes, err := unix.SchedGetAttr(0, 0); err == nil {
			attributes.Runtime = uint64(nodeTimeSlice)
			_ = unix.SchedSetAttr(0, attributes, 0)
		}
		if executable, err := os.Executable(); err == nil && setTimerSlack(monitorTimerSlack) {
			_ = unix.Exec(executable, os.Args, os.Environ())
		}
	}
}

// tuneWorkerThreads gives workerTimerSlack to this thread and to count others, since a thread can only set its own.
// The runtime reuses them. A thread that it starts later may inherit the monitor's slack.
func tuneWorkerThreads(count int) {
	setTimerSlack(workerTimerSlack)
	var started sync.WaitGroup
	started.Add(count)
	for range count {
		time.AfterFunc(time.Millisecond, func() { // Unlike a go statement, it reaches the thread that polls the network.
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			setTimerSlack(workerTimerSlack)
			started.Done()
			started.Wait()
		})
	}
	started.Wait()
}

func setTimerSlack(slack time.Duration) (ok bool) {
	return unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) == nil && getTimerSlack() == slack
}

func getTimerSlack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // An error gives 0.
	return time.Duration(nanoseconds)
}
