package httprange

import (
	"net"

	"golang.org/x/sys/unix"
)

// unreadBytes returns how much a connection has received that has not been read, or zero if the system cannot say.
func unreadBytes(conn net.Conn) int64 {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return 0
	}
	var bytes int
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	}
	return int64(bytes)
}
