//go:build linux

package run

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

const scratchPattern = "kestrel-lab.*"

// newScratch makes a folder in memory, and returns it open and locked. A lab
// that is killed cannot remove its own, so this removes any that nobody holds.
func newScratch() (*os.File, error) {
	parent := "/dev/shm"
	if free, err := freeBytes(parent); err != nil || free < 1<<30 { // In a container, /dev/shm is often tiny.
		parent = os.TempDir()
	}
	old, _ := filepath.Glob(filepath.Join(parent, scratchPattern))
	for _, dir := range old {
		// An empty one may be another lab's, in the moment before it is locked.
		if entries, _ := os.ReadDir(dir); len(entries) == 0 {
			continue
		}
		if held, err := lockDir(dir); err == nil {
			_ = os.RemoveAll(dir) // If this fails, a later run tries again.
			held.Close()
		}
	}
	dir, err := os.MkdirTemp(parent, scratchPattern)
	if err != nil {
		return nil, err
	}
	return lockDir(dir)
}

// aliasOf opens a folder under a name that is the same in every run, for this process and those that it starts.
// A path can change what a node allocates, and so the order in which it visits some maps.
func aliasOf(dir *os.File) (*os.File, error) {
	const descriptor = 200 // It is far above those that are open at the start.
	fd, err := unix.FcntlInt(dir.Fd(), unix.F_DUPFD, descriptor)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	return os.NewFile(uintptr(fd), fmt.Sprint("/dev/fd/", fd)), nil
}

func lockDir(dir string) (*os.File, error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}
