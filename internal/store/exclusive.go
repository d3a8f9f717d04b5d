package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// A node locks its own folder, but a link or a mount can give two nodes one folder of slices. Each would take the other's
// files for its own, prove them to the other as a second copy, and delete them.

// ErrShared means that a folder of slices is another store's too.
var ErrShared = errors.New("another donor or chatter keeps its slices in the same folder")

func sharedError(dir string) error {
	return fmt.Errorf("%w as %s, and each would delete the other's; have that link or mount lead to a folder of its own", ErrShared, dir)
}

// checkApart returns an error if dir and siblingDir are one folder.
func checkApart(dir, siblingDir string) error {
	if durable.SameFile(dir, siblingDir) {
		return sharedError(dir)
	}
	return nil
}

// Exclude keeps every Store out of dir until the result is closed, so that the caller can delete its files. The error wraps
// ErrShared if a Store has that folder open, or if it is siblingDir too.
func Exclude(dir, siblingDir string) (io.Closer, error) {
	if err := checkApart(dir, siblingDir); err != nil {
		return nil, err
	}
	return lockFolder(dir)
}

// A folderLock is the lock on a folder itself, which needs no file and no room. The zero value holds nothing.
type folderLock struct{ folder *os.File }

// lockFolder fails only if another has the lock. A folder that cannot be locked, as on Windows and on some network
// disks, is used without.
func lockFolder(dir string) (folderLock, error) {
	if runtime.GOOS == "windows" {
		return folderLock{}, nil
	}
	folder, err := os.Open(dir)
	if err != nil {
		return folderLock{}, nil //nolint:nilerr // Whatever uses the folder next reports that.
	}
	if taken := tryLock(folder); taken {
		folder.Close()
		return folderLock{}, sharedError(dir)
	}
	return folderLock{folder}, nil
}

func (l folderLock) Close() error {
	if l.folder == nil {
		return nil
	}
	unlock(l.folder) // A child that is just being started has the file open too, and would keep the lock.
	return l.folder.Close()
}

// DonorMark names a file in a donor's folder of slices. It keeps a chatter out while that donor is stopped.
const DonorMark = ".donated"

// MarkDonated gives a folder its DonorMark. If that fails, only the lock guards the folder until the next start.
func MarkDonated(dir string) {
	path := filepath.Join(dir, DonorMark)
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		durable.CreateEmpty(path)
	}
}

// checkNotDonated returns an error if a folder is a donor's, whose slices a store that evicts would delete.
func checkNotDonated(dir string) error {
	path := filepath.Join(dir, DonorMark)
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%w, or delete %s if no donor uses this one any more", sharedError(dir), path)
	}
	return nil
}
