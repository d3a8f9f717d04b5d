//go:build !linux || race

package transport

import "net"

func quietTCP(c *net.TCPConn) net.Conn { return c }
