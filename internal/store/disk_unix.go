//go:build unix

package store

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func diskBytes(dir string) (free, total int64, err error) {
	var fs unix.Statfs_t
	err = unix.Statfs(dir, &fs)
	return int64(fs.Bavail) * int64(fs.Bsize), int64(fs.Blocks) * int64(fs.Bsize), err //nolint:unconvert // The fields have different types on different systems.
}

func diskFull(err error) bool {
	return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT)
}

func overloaded(err error) bool {
	return isAny(err, unix.EMFILE, unix.ENFILE, unix.ENOMEM, unix.ENOBUFS, unix.EINTR, unix.EAGAIN, unix.EBUSY, unix.ETIMEDOUT)
}

// SameDisk reports whether two folders are on one file system, and so share their free space.
func SameDisk(a, b string) bool {
	var first, second unix.Stat_t
	return unix.Stat(a, &first) == nil && unix.Stat(b, &second) == nil && first.Dev == second.Dev
}

// tryLock locks an open folder, and reports whether another has locked it already.
func tryLock(folder *os.File) (taken bool) {
	return errors.Is(unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
}

func unlock(folder *os.File) { _ = unix.Flock(int(folder.Fd()), unix.LOCK_UN) }

// DifferentDisks reports whether two folders are surely on different file systems. It is false if either cannot be looked at.
func DifferentDisks(a, b string) bool {
	var first, second unix.Stat_t
	return unix.Stat(a, &first) == nil && unix.Stat(b, &second) == nil && first.Dev != second.Dev
}

func versionOf(path string) fileVersion {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return fileVersion{}
	}
	return fileVersion{inode: stat.Ino, bytes: stat.Size, changedNs: stat.Ctim.Nano()}
}

func hasOtherLinks(path string) bool {
	var stat unix.Stat_t
	return unix.Stat(path, &stat) == nil && stat.Nlink > 1
}
