//go:build unix

package rpc

import "syscall"

// writeWithoutBlocking returns how many bytes of data the socket took. It ignores errors, which the blocking write of
// the remainder reports.
func writeWithoutBlocking(raw syscall.RawConn, data []byte) (count int) {
	_ = raw.Write(func(descriptor uintptr) bool {
		count, _ = syscall.Write(int(descriptor), data)
		return true
	})
	return max(count, 0)
}
