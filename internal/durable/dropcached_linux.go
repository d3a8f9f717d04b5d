package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// DropCached makes the next reads of a synced file come from its disk, except for pages that some program has mapped.
// It reports whether it has.
func DropCached(f *os.File) bool {
	return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) == nil
}
