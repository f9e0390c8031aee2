package node

import (
	"crypto/tls"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds the bytes of a response that wait in the kernel for a slow client. Without it, each slow reader
// makes the kernel copy a whole page into new memory, outside the memory limit and in one call that delays appends.
const maxUnsentBytes = 128 << 10

func limitUnsentBytes(connection net.Conn) {
	if encrypted, ok := connection.(*tls.Conn); ok {
		connection = encrypted.NetConn()
	}
	socket, ok := connection.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		// A failure means that the connection is already closed.
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
}
