package store

import (
	"os"

	"golang.org/x/sys/unix"
)

func setMark(f *os.File, mark int64) {
	// A file system that has no locks cannot be marked.
	_ = unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: mark, Len: 1})
}

// hasMark reports whether somebody else has marked a file on a byte from first up to, but not including, end.
func hasMark(f *os.File, first, end int64) bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: first, Len: end - first}
	locked := unix.FcntlFlock(f.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
	return locked && lock.Start >= first // Another program's lock on the whole file covers those bytes too.
}
