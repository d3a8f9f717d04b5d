//go:build linux && (amd64 || arm64)

package store

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCachedRead is the longest read that readCached attempts, and the largest batch that a peer is
// sent. A longer read could hold up the Go runtime, which cannot interrupt readCached.
const maxCachedRead = 2 << 20

// readCached fills p from the kernel's page cache, and reports whether all of the bytes were there.
// The read never waits for the disk, so it can be a raw system call. An ordinary system call would
// wake the Go runtime's monitor thread, which costs CPU time.
func readCached(f *os.File, p []byte, offset int64) (ok bool) {
	raw, err := f.SyscallConn()
	if err != nil || len(p) > maxCachedRead {
		return false
	}
	// Errors are ignored, because the caller falls back to an ordinary read, which will report
	// them.
	_ = raw.Control(func(fd uintptr) {
		buffer := unix.Iovec{Base: unsafe.SliceData(p)}
		buffer.SetLen(len(p))
		n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&buffer)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
		ok = errno == 0 && int(n) == len(p)
	})
	return ok
}
