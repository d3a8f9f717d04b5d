//go:build !linux

package httprange

import (
	"io"
	"net"
	"time"
)

// unreadBytes returns how much a connection has received that has not been read. It finds that out by reading for a moment.
func unreadBytes(conn net.Conn) int64 {
	if conn.SetReadDeadline(time.Now().Add(time.Millisecond)) != nil {
		return 0
	}
	bytes, _ := io.Copy(io.Discard, conn) // The read ends with an error at the deadline.
	return bytes
}
