//go:build !linux && !darwin

package transport

// limitUnsent does nothing: this system has no such socket option.
func limitUnsent(TCPConn) {}
