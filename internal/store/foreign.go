package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A store syncs a file before it gives it its final name. But a file that it finds with such a name may have been copied there a
// moment ago, from a backup or another disk. That one reads as sound, and a power cut would still lose it.

// syncsAtOnce is how many found files are synced at a time, so that they can share the disk's flushes.
const syncsAtOnce = 16

// syncFound syncs the finished files that the store has not written since it was opened.
func (s *Store) syncFound(ctx context.Context) error {
	var syncing errgroup.Group
	syncing.SetLimit(syncsAtOnce)
	for _, hash := range s.List() {
		if ctx.Err() == nil && s.writtenAt(hash).IsZero() {
			syncing.Go(func() error { return s.syncStored(hash) })
		}
	}
	return errors.Join(syncing.Wait(), context.Cause(ctx))
}

// syncStored syncs a slice's finished file, if the store has one.
func (s *Store) syncStored(hash manifest.Hash) error {
	if slice, stored := s.Find(hash); stored {
		return s.syncFile(slice)
	}
	return nil
}

// syncFile syncs the file that has a slice's final name. It is no error if there is none, or if it cannot be written at all.
func (s *Store) syncFile(slice manifest.Slice) error {
	flag := os.O_RDONLY
	if runtime.GOOS == "windows" { // Windows syncs only a file that is open for writing.
		flag = os.O_RDWR
	}
	f, err := s.disk.Open(fileName(slice, true), flag)
	if err == nil {
		err = f.Sync()
		f.Close()
	}
	if err == nil || isAny(err, fs.ErrNotExist, fs.ErrPermission, errors.ErrUnsupported, syscall.EROFS, syscall.EINVAL) {
		return nil
	}
	return fmt.Errorf("syncing the file of slice %.12s: %w", slice.Hash, err)
}
