//go:build !unix

package httprange

import "syscall"

// limitSegments does nothing, since Windows lets no program choose the size of TCP's segments.
func limitSegments(syscall.RawConn, int) {}
