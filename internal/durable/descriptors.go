package durable

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"
)

// DescriptorPatience is how long a lack of file descriptors is waited out. It equals a chat's default patience with the network.
const DescriptorPatience = time.Minute

// AwaitDescriptors calls open, and again for as long as it fails because the process or the system has too many open files, up to
// DescriptorPatience. Callers then see a slow disk, which they all cope with. See journal/out-of-descriptors.md.
func AwaitDescriptors[T any](open func() (T, error)) (T, error) {
	const pause = 50 * time.Millisecond
	for waited := time.Duration(0); ; waited += pause {
		opened, err := open()
		if lacking := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE); !lacking || waited >= DescriptorPatience {
			return opened, err
		}
		time.Sleep(pause)
	}
}

// OpenFile is os.OpenFile with AwaitDescriptors.
func OpenFile(path string, flag int, perm fs.FileMode) (*os.File, error) {
	return AwaitDescriptors(func() (*os.File, error) { return os.OpenFile(path, flag, perm) })
}

// Open is os.Open with AwaitDescriptors.
func Open(path string) (*os.File, error) { return OpenFile(path, os.O_RDONLY, 0) }

// ReadFile is os.ReadFile with AwaitDescriptors.
func ReadFile(path string) ([]byte, error) {
	return AwaitDescriptors(func() ([]byte, error) { return os.ReadFile(path) })
}

// ReadDir is os.ReadDir with AwaitDescriptors.
func ReadDir(dir string) ([]os.DirEntry, error) {
	return AwaitDescriptors(func() ([]os.DirEntry, error) { return os.ReadDir(dir) })
}

// Touch writes an empty file for its owner alone, with AwaitDescriptors. It syncs nothing.
func Touch(path string) error {
	_, err := AwaitDescriptors(func() (any, error) { return nil, os.WriteFile(path, nil, 0o600) })
	return err
}
