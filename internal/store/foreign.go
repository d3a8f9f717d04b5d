package store

import (
	"bytes"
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

var errNotSynced = errors.New("the disk has not taken the file")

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

// syncStored syncs a slice's finished file, if the store has one. If the disk fails to take the file, it drops the slice, and
// leaves the file for Recover.
func (s *Store) syncStored(hash manifest.Hash) error {
	s.mu.Lock()
	e := s.index.entries[hash]
	hasOwnFile := e != nil && e.durable && e.link == nil
	s.mu.Unlock()
	if !hasOwnFile {
		return nil
	}
	err := s.syncFile(e.slice)
	if errors.Is(err, errNotSynced) {
		s.discard(e, err)
		return nil
	}
	return err
}

// syncFile syncs the file that has a slice's final name. It is no error if there is none, or if it cannot be written at all.
func (s *Store) syncFile(slice manifest.Slice) error {
	if _, failed := s.failedSyncs.Load(slice.Hash); failed {
		if err := s.rewrite(slice); err != nil {
			return fmt.Errorf("%w: %s", errNotSynced, err.Error())
		}
	}
	flag := os.O_RDONLY
	if runtime.GOOS == "windows" { // Windows syncs only a file that is open for writing.
		flag = os.O_RDWR
	}
	f, err := s.disk.Open(fileName(slice, true), flag)
	if isAny(err, fs.ErrNotExist, fs.ErrPermission) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Sync(); err != nil && !isAny(err, errors.ErrUnsupported, syscall.EROFS, syscall.EINVAL) {
		s.failedSyncs.Store(slice.Hash, true)
		_ = s.rewrite(slice) // This is for the next process, which will not know of the failure.
		return fmt.Errorf("%w: %w", errNotSynced, err)
	}
	s.failedSyncs.Delete(slice.Hash)
	return nil
}

// rewrite writes a finished file's bytes over themselves. The system reports a failed write only once, and does not try it again, so
// without this the next sync would succeed and save nothing.
func (s *Store) rewrite(slice manifest.Slice) error {
	f, err := s.disk.Open(fileName(slice, true), os.O_RDWR)
	if err != nil {
		return err
	}
	defer f.Close()
	data := make([]byte, slice.Bytes+slice.Chunks()*manifest.HashBytes)
	if _, err := f.ReadAt(data, 0); err != nil {
		return err
	}
	if err := verifyFile(bytes.NewReader(data), slice); err != nil {
		return err
	}
	_, err = f.WriteAt(data, 0)
	return err
}
