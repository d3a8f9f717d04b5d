package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// DropCached makes the next reads of a synced file come from its disk, except for pages that some program has mapped.
func DropCached(f *os.File) {
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) // It fails only for a file that has no pages.
}
