//go:build linux && (amd64 || arm64)

package store

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCachedRead is the largest batch that a peer is sent. Nothing can interrupt readCached, so it leaves longer reads alone.
const maxCachedRead = 2 << 20

// readCached fills p from the page cache, and reports whether all of it was there. Since it cannot block,
// it need not tell the Go runtime that it is in a system call, which would wake the runtime's monitor thread.
func readCached(f *os.File, p []byte, offset int64) (ok bool) {
	raw, err := f.SyscallConn()
	if err != nil || len(p) > maxCachedRead {
		return false
	}
	_ = raw.Control(func(fd uintptr) { // an ordinary read will meet any error again
		buffer := unix.Iovec{Base: unsafe.SliceData(p)}
		buffer.SetLen(len(p))
		n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&buffer)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
		ok = errno == 0 && int(n) == len(p)
	})
	return ok
}
