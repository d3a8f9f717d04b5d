//go:build !linux

package manifest

import (
	"io"
	"os"
)

// uncached returns the file as it is. Only on Linux does it read past the page cache.
func uncached(f *os.File) io.ReaderAt { return f }
