//go:build amd64 || arm64

package child

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// preferHugePages applies to memory that has not been touched yet. Failing to
// costs only time.
func preferHugePages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_HUGEPAGE) }

// prefault backs memory in one call, instead of a fault for each page. Failing to
// costs only time.
func prefault(pages []byte) { _ = unix.Madvise(pages, unix.MADV_POPULATE_WRITE) }

// movePages puts the memory behind one range behind another of the same size, which saves freeing it and
// having new pages cleared. The first range stays reserved. Failing to, as before Linux 5.7, costs only time.
func movePages(from, to []byte) {
	const flags = unix.MREMAP_MAYMOVE | unix.MREMAP_FIXED | unix.MREMAP_DONTUNMAP
	_, err := unix.MremapPtr(unsafe.Pointer(&from[0]), uintptr(len(from)), unsafe.Pointer(&to[0]), uintptr(len(to)), flags)
	if err != nil {
		_ = decommit(to) // The kernel may have unmapped it before failing. If this fails too, so will commit.
	}
}
