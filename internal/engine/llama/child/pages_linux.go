//go:build amd64 || arm64

package child

import "golang.org/x/sys/unix"

// preferHugePages applies to memory that has not been touched yet. Failing to
// costs only time.
func preferHugePages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_HUGEPAGE) }

// prefault backs memory in one call, instead of a fault for each page. Failing to
// costs only time.
func prefault(pages []byte) { _ = unix.Madvise(pages, unix.MADV_POPULATE_WRITE) }
