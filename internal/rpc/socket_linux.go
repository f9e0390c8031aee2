package rpc

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// maxRawReadSize is the size of a buffer above which a read is an ordinary one. The work on so large a message is long,
// and only the monitor thread can preempt it.
const maxRawReadSize = 1 << 19

// rawSocket reads and writes without telling the Go runtime, which is safe because the descriptor never blocks. An
// ordinary system call wakes the runtime's monitor thread, which then costs a mostly idle node several context
// switches. See journal/append-path.md.
type rawSocket struct {
	*net.TCPConn
	raw syscall.RawConn
}

// wrapSocket passes on the results of a dial or accept.
func wrapSocket(socket net.Conn, err error) (net.Conn, error) {
	plain, ok := socket.(*net.TCPConn)
	if !ok {
		return socket, err
	}
	raw, err := plain.SyscallConn()
	return rawSocket{plain, raw}, err
}

// transferBytes runs a read or write system call.
func transferBytes(trap, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	count, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer))) //nolint:gosec // The kernel stays within buffer.
	return max(int(count), 0), errno
}

func (s rawSocket) Read(buffer []byte) (count int, err error) {
	if len(buffer) > maxRawReadSize {
		return s.TCPConn.Read(buffer)
	}
	var errno syscall.Errno
	err = s.raw.Read(func(descriptor uintptr) bool {
		count, errno = transferBytes(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError("read", errno)}
	case count == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return count, nil
}

func (s rawSocket) Write(data []byte) (int, error) {
	count := writeWithoutBlocking(s.raw, data)
	if count == len(data) {
		return count, nil
	}
	restCount, err := s.TCPConn.Write(data[count:])
	return count + restCount, err
}

// writeWithoutBlocking returns how many bytes of data the socket took. It ignores errors, which the blocking write of
// the remainder reports.
func writeWithoutBlocking(raw syscall.RawConn, data []byte) (count int) {
	_ = raw.Write(func(descriptor uintptr) bool {
		count, _ = transferBytes(syscall.SYS_WRITE, descriptor, data)
		return true
	})
	return count
}
