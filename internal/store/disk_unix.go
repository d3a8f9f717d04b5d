//go:build unix

package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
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

// tryLock locks an open folder, and reports whether another has locked it already.
func tryLock(folder *os.File) (taken bool) {
	return errors.Is(unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
}

func unlock(folder *os.File) { _ = unix.Flock(int(folder.Fd()), unix.LOCK_UN) }

func versionOf(path string) fileVersion {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return 0
	}
	digest := manifest.Sum(fmt.Appendln(nil, stat.Ino, stat.Size, stat.Ctim.Nano()))
	return fileVersion(binary.BigEndian.Uint64(digest[:]))
}

func hasOtherLinks(path string) bool {
	var stat unix.Stat_t
	return unix.Stat(path, &stat) == nil && stat.Nlink > 1
}
