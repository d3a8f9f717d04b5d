package store

import (
	"io/fs"
	"os"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Modified returns when the file of a whole slice was last written. It reads no weights, so it is a cheap
// way to notice that a file has been deleted, truncated or overwritten. It cannot notice a failing disk.
func (s *Store) Modified(hash manifest.Hash) (time.Time, error) {
	// Hold the lock on names, so that the slice's file cannot be renamed between choosing its name and
	// reading its time.
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.mu.Lock()
	e, err := s.index.find(hash)
	if err == nil && !e.isWhole() {
		err = ErrMissing
	}
	s.mu.Unlock()
	if err != nil {
		return time.Time{}, sliceError(hash, err)
	}
	if e.link != nil {
		return latestWrite(os.Stat, e.link.paths()...)
	}
	return latestWrite(s.disk.Stat, e.name())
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
