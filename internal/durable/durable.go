// Package durable writes small files so that a crash or a power cut leaves
// either the old contents or the new, and never a mixture.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// TempSuffix ends the name of a file that is still being written.
const TempSuffix = ".tmp"

// A FileID tells a file from every other on this machine, whatever path leads to it. A copy has another. The Device may change
// when the disk is mounted again.
type FileID struct{ Device, Inode uint64 }

// SameFile reports whether two paths lead to one file or folder.
func SameFile(a, b string) bool {
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// WriteFile replaces the file at path. When it returns nil, the new contents
// are on disk under that name.
func WriteFile(path string, data []byte, perm fs.FileMode) error {
	f, err := AwaitDescriptors(func() (*os.File, error) {
		return os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+TempSuffix)
	})
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err == nil {
		err = Chmod(f, perm)
	}
	if err != nil {
		Discard(f)
		return err
	}
	return Commit(f, path)
}

// Commit closes a temporary file and makes it the file at path, which must be
// in the same folder. If that fails it removes the temporary file.
func Commit(temp *os.File, path string) error {
	InheritOwner(temp, path)
	err := errors.Join(temp.Sync(), temp.Close())
	if err == nil {
		err = os.Rename(temp.Name(), path)
	}
	if err != nil {
		Discard(temp)
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// Mkdir makes a folder, unless it exists. As with WriteFile, what root makes goes to the owner of the folder above.
func Mkdir(dir string, perm fs.FileMode) error {
	err := os.Mkdir(dir, perm)
	if err == nil {
		inheritFolderOwner(dir)
	} else if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// CreateEmpty makes an empty file, such as a lock, unless it exists, and gives it an owner as WriteFile does. It leaves any
// error for whoever uses the file to report.
func CreateEmpty(path string) {
	if f, err := OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		InheritOwner(f, path)
		f.Close()
	}
}

// Discard closes and removes a temporary file. It ignores errors, because a file that is left
// behind only wastes space.
func Discard(temp *os.File) {
	_ = temp.Close()
	_ = os.Remove(temp.Name())
}

// SyncDir flushes a folder to disk, so that files created, renamed or deleted in it stay so after a
// power cut.
func SyncDir(dir string) error {
	if runtime.GOOS == "windows" {
		// Windows cannot sync a folder, and need not, because NTFS journals renames.
		return nil
	}
	d, err := Open(dir)
	if err != nil {
		return err
	}
	// A drive that cannot sync a folder, such as a network share, changes names at once or with their files.
	if err = d.Sync(); isLacking(err) {
		err = nil
	}
	return errors.Join(err, d.Close())
}
