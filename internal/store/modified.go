package store

import (
	"io"
	"io/fs"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Modified returns when the file of a whole slice was last written. It reads no weights, so it is a cheap
// way to notice that a file has been deleted, truncated or overwritten. It cannot notice a failing disk.
func (s *Store) Modified(hash manifest.Hash) (time.Time, error) {
	e, err := s.findIf(hash, (*entry).isWhole)
	if err != nil {
		return time.Time{}, err
	}
	if e.link != nil {
		return latestWrite(e.link.table.drive.stat, e.link.paths()...) // No lock is held, since the user's drive may not answer.
	}
	// Hold the lock on names, so that the slice's file cannot be renamed between choosing its name and
	// reading its time.
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	return latestWrite(s.disk.Stat, e.name())
}

// timeOf returns when an open file was last written, or zero if that cannot be told.
func timeOf(f file) time.Time {
	if onDisk, ok := f.(interface{ Stat() (fs.FileInfo, error) }); ok {
		if info, err := onDisk.Stat(); err == nil {
			return info.ModTime()
		}
	}
	return time.Time{}
}

func latestWrite(stat func(string) (fs.FileInfo, error), names ...string) (latest time.Time, err error) {
	for _, name := range names {
		info, err := stat(name)
		if err != nil {
			return time.Time{}, err
		}
		if info.ModTime().After(latest) {
			latest = info.ModTime()
		}
	}
	return latest, nil
}

// CheckName drops a whole slice whose file has been deleted or cut short, and then returns ErrRotten.
// Like Modified, it reads no weights. It leaves imported slices to Relink.
func (s *Store) CheckName(hash manifest.Hash) error {
	s.namesMu.Lock()
	e := s.entryIf(hash, (*entry).isWhole)
	if e == nil || e.link != nil {
		s.namesMu.Unlock()
		return nil
	}
	info, err := s.disk.Stat(e.name())
	s.namesMu.Unlock()
	if err == nil && info.Size() < int64(e.slice.Bytes+e.slice.Chunks()*manifest.HashBytes) {
		err = io.ErrUnexpectedEOF
	}
	return s.handleError(e, err)
}

// Reopen implements Reader.
func (s *Store) Reopen(hash manifest.Hash) error {
	if err := s.reopen(hash); err != nil {
		return err
	}
	return s.found.syncIfChanged(hash)
}

// reopen makes the next use of a slice find its file by name, so that an open file cannot hide that
// the name is gone. A file that does not have its final name yet has to stay open, so its name is
// checked at once.
func (s *Store) reopen(hash manifest.Hash) error {
	s.forgetHandle(hash)
	if s.Durable(hash) {
		return nil
	}
	return s.CheckName(hash)
}
