//go:build !unix

package rpc

import "syscall"

func writeWithoutBlocking(syscall.RawConn, []byte) int { return 0 }
