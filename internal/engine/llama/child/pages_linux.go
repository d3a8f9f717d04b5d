//go:build amd64 || arm64

package child

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// preferHugePages asks the kernel to use huge pages for memory that has not been touched yet.
// Errors are ignored, because ordinary pages are only slower.
func preferHugePages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_HUGEPAGE) }

// prefault has the kernel allocate a range of memory in one call, instead of with a page fault for
// each page. Errors are ignored, because the faults are only slower.
func prefault(pages []byte) { _ = unix.Madvise(pages, unix.MADV_POPULATE_WRITE) }

// movePages moves the physical memory behind one address range to another range of the same size.
// That saves freeing it and having the kernel clear new pages. The first range stays reserved. If
// the move fails, as it does before Linux 5.7, the second range just gets new pages later.
func movePages(from, to []byte) {
	const flags = unix.MREMAP_MAYMOVE | unix.MREMAP_FIXED | unix.MREMAP_DONTUNMAP
	_, err := unix.MremapPtr(unsafe.Pointer(&from[0]), uintptr(len(from)), unsafe.Pointer(&to[0]), uintptr(len(to)), flags)
	if err != nil {
		// Reserve the destination's address range again, because the kernel may have unmapped it
		// before the move failed. If this fails too, commit will report an error.
		_ = decommit(to)
	}
}

// discard sets private memory to zero, and frees its whole pages until they are next written.
func discard(memory []byte) {
	pageBytes := os.Getpagesize()
	start := min(int(-addressOf(memory)%uintptr(pageBytes)), len(memory))
	end := start + (len(memory)-start)/pageBytes*pageBytes
	if unix.Madvise(memory[start:end], unix.MADV_DONTNEED) != nil {
		clear(memory[start:end])
	}
	clear(memory[:start])
	clear(memory[end:])
}
