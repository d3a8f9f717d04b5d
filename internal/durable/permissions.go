package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
)

// isLacking reports whether an error only means that a drive does not have some call, as exFAT and network shares may not.
func isLacking(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL)
}

// Chmod sets the permissions of a file that the caller has just created, unless its drive gives the same ones to every file. Such a
// drive may also say that only the owner of its mount can change them.
func Chmod(f *os.File, perm fs.FileMode) error {
	if err := f.Chmod(perm); !isLacking(err) && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// IsExposed reports whether other users could read a file that is written in dir for its owner alone. That is so on a drive that keeps
// no permissions, unless a folder above keeps them out. It is false on Windows, whose permissions are not in a file's mode.
func IsExposed(dir string) bool {
	probe, err := os.CreateTemp(dir, "probe.*"+TempSuffix)
	if err != nil {
		return false // The caller's own writing will fail too, and say why.
	}
	defer Discard(probe)
	_ = probe.Chmod(0o600) // Only the outcome matters.
	info, err := probe.Stat()
	if err != nil || runtime.GOOS == "windows" || info.Mode()&0o044 == 0 {
		return false
	}
	dir, _ = filepath.Abs(dir)
	for dir, _ = filepath.EvalSymlinks(dir); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if info, err := os.Stat(dir); err == nil && info.Mode()&0o011 == 0 {
			return false
		}
	}
	return true
}
