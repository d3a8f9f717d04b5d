package durable

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// DescriptorPatience is how long a lack of file descriptors is waited out. It equals a chat's default patience with the network.
const DescriptorPatience = time.Minute

// lastWait is how long a process that has been asked to stop still waits for descriptors in all. Closing its sockets may free some.
const lastWait = 3 * time.Second

// waitsEnded belongs to the whole process, as its descriptors do.
var waitsEnded atomic.Bool

// WaitForDescriptorsUntil ends all waiting for descriptors in this process, soon after ctx ends. A shutdown would otherwise wait
// for one file after another.
func WaitForDescriptorsUntil(ctx context.Context) {
	context.AfterFunc(ctx, func() { time.AfterFunc(lastWait, func() { waitsEnded.Store(true) }) })
}

// LacksDescriptors reports whether an error means that the process or the system has too many open files.
func LacksDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// AwaitDescriptors calls open, and again for as long as it fails because the process or the system has too many open files, up to
// DescriptorPatience. Callers then see a slow disk, which they all cope with. See journal/out-of-descriptors.md.
func AwaitDescriptors[T any](open func() (T, error)) (T, error) {
	const pause = 50 * time.Millisecond
	for waited := time.Duration(0); ; waited += pause {
		opened, err := open()
		if !LacksDescriptors(err) || waited >= DescriptorPatience || waitsEnded.Load() {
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
