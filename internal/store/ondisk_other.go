//go:build !linux

package store

import (
	"io"
	"os"
)

// bypassCache reads past the system's cache only on Linux.
func bypassCache(f *os.File) io.ReaderAt { return f }
