//go:build !linux

package node

import "net"

func limitUnsentBytes(net.Conn) {}
