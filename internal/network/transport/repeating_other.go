//go:build !linux

package transport

// isRepeatingInVain is known only on Linux.
func isRepeatingInVain(TCPConn) bool { return false }
