//go:build !linux || race

package transport

import "net"

func rawTCP(c *net.TCPConn) net.Conn { return c }
