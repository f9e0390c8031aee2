//go:build !linux

package rpc

import (
	"net"
	"syscall"
)

func wrapSocket(socket net.Conn, err error) (net.Conn, error) { return socket, err }

func writeWithoutBlocking(syscall.RawConn, []byte) int { return 0 }
