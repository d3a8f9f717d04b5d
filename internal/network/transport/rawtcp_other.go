//go:build !linux || race

package transport

import "net"

func rawTCP(c TCPConn) net.Conn { return c }
