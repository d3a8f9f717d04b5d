//go:build !linux

package transport

import "syscall"

// limitSegments does nothing: the size of segments is left to this system.
func limitSegments(_, _ string, _ syscall.RawConn) error { return nil }
