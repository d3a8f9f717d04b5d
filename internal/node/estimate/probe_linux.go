package estimate

import (
	"os"

	"golang.org/x/sys/unix"
)

// dropPages removes a synced file from the page cache, and reports whether it could.
func dropPages(f *os.File) bool { return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) == nil }
