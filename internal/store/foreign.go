package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A store syncs a file before it gives it its final name. But a file that it finds with such a name may have been copied there a
// moment ago, from a backup or another disk. That one reads as sound, and a power cut would still lose it.

// syncsAtOnce is how many found files are synced at a time, so that they can share the disk's flushes.
const syncsAtOnce = 16

var errNotSynced = errors.New("the disk has not taken the file")

// foundFiles syncs the finished files that the store may not have written itself.
type foundFiles struct {
	store *Store
	// failedSyncs holds the hashes of the finished files whose last sync has failed.
	failedSyncs sync.Map
}

// A fileVersion changes whenever a file is written or replaced, even by a program that gives it its old time back. It is a digest,
// since a donor has one for each slice. It is zero if the file cannot be looked at, or the system does not tell.
type fileVersion uint64

func (ff *foundFiles) versionOfFile(slice manifest.Slice) fileVersion {
	return versionOf(FileOf(ff.store.disk.Name(), slice).Path)
}

// syncIfChanged syncs the file of a durable slice, and its folder, unless it is the very file that was last synced. A proof
// therefore waits for the disk only if somebody else has touched the file.
func (ff *foundFiles) syncIfChanged(hash manifest.Hash) error {
	s := ff.store
	s.mu.Lock()
	e := s.index.entries[hash]
	if e == nil || !e.durable {
		s.mu.Unlock()
		return nil
	}
	synced := e.synced
	s.mu.Unlock()
	if e.link != nil {
		return s.handleError(e, e.link.table.syncer.sync(e.link.paths()))
	}
	if synced != 0 && synced == ff.versionOfFile(e.slice) {
		return nil
	}
	err := ff.syncFile(e.slice)
	if errors.Is(err, errNotSynced) {
		return s.handleError(e, err)
	} else if err != nil {
		return err
	}
	return s.disk.Sync()
}

// syncStored syncs the finished files that the store has for some verified slices, and then the folder. If the disk fails to take
// a file, it drops the slice, and leaves the file for Recover.
func (ff *foundFiles) syncStored(ctx context.Context, hashes ...manifest.Hash) error {
	s := ff.store
	var syncing errgroup.Group
	syncing.SetLimit(syncsAtOnce)
	versions := make(map[*entry]fileVersion, len(hashes))
	for _, hash := range hashes {
		e := s.entryIf(hash, (*entry).hasDurableFile)
		if e == nil || ctx.Err() != nil {
			continue
		}
		versions[e] = ff.versionOfFile(e.slice)
		syncing.Go(func() error {
			err := ff.syncFile(e.slice)
			if errors.Is(err, errNotSynced) {
				s.discard(e, err)
				return nil
			}
			return err
		})
	}
	if err := errors.Join(syncing.Wait(), context.Cause(ctx)); err != nil || len(versions) == 0 {
		return err
	}
	if err := s.disk.Sync(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for e, version := range versions {
		e.synced = version
	}
	return nil
}

// verify returns nil if the file that has a slice's final name is sound.
func (ff *foundFiles) verify(slice manifest.Slice) error {
	f, err := ff.store.disk.Open(fileName(slice, true), os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	return verifyFile(f, slice)
}

// verifyAndSync is like verify, but the file must also survive a power cut.
func (ff *foundFiles) verifyAndSync(slice manifest.Slice) error {
	if err := ff.verify(slice); err != nil {
		return err
	}
	return errors.Join(ff.syncFile(slice), ff.store.disk.Sync())
}

// syncFile syncs the file that has a slice's final name. It is no error if there is none, or if it cannot be written at all.
func (ff *foundFiles) syncFile(slice manifest.Slice) error {
	if _, failed := ff.failedSyncs.Load(slice.Hash); failed {
		if err := ff.rewrite(slice); err != nil {
			return fmt.Errorf("%w: %s", errNotSynced, err.Error())
		}
	}
	f, err := ff.store.disk.Open(fileName(slice, true), syncFlag())
	if isAny(err, fs.ErrNotExist, fs.ErrPermission) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Sync(); err != nil && !cannotSync(err) {
		ff.failedSyncs.Store(slice.Hash, true)
		_ = ff.rewrite(slice) // This is for the next process, which will not know of the failure.
		return fmt.Errorf("%w: %w", errNotSynced, err)
	}
	ff.failedSyncs.Delete(slice.Hash)
	return nil
}

// rewrite writes a finished file's bytes over themselves. The system reports a failed write only once, and does not try it again, so
// without this the next sync would succeed and save nothing.
func (ff *foundFiles) rewrite(slice manifest.Slice) error {
	f, err := ff.store.disk.Open(fileName(slice, true), os.O_RDWR)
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
