package store

import (
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// reportsLate reports whether a folder's file system shows a change in its free space only once it has been synced.
func reportsLate(dir string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) == nil && uint32(fs.Type) == unix.BTRFS_SUPER_MAGIC
}

func syncFileSystem(dir string) {
	if f, err := os.Open(dir); err == nil {
		_ = unix.Syncfs(int(f.Fd())) // The failure may be any program's, and the store syncs its own files by themselves.
		f.Close()
	}
}

// fiemap is the argument of Linux's FS_IOC_FIEMAP, with room for one extent.
type fiemap struct {
	start, length       uint64
	_, mapped, room, _  uint32
	_                   [5]uint64
	firstFlags, _, _, _ uint32
}

const (
	fiemapRequest = 0xC020660B
	extentShared  = 0x2000
)

// sharesExtents reports whether a snapshot or a cloned file has the start of a file's data too.
func sharesExtents(path string) bool {
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	extents := fiemap{start: 0, length: math.MaxInt64, room: 1}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), fiemapRequest, uintptr(unsafe.Pointer(&extents)))
	return errno == 0 && extents.mapped > 0 && extents.firstFlags&extentShared != 0
}
