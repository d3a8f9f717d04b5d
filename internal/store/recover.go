package store

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A file that could not be read is tried again after firstReread, and then after twice as long each
// time, up to maxReread.
const (
	firstReread = 10 * time.Second
	maxReread   = time.Hour
)

// An unreadFile is a finished file that was dropped from the index because it could not be read, and
// that may well be intact.
type unreadFile struct {
	slice manifest.Slice
	// pause is how long was waited before dueAt, which is when the file is next read.
	pause time.Duration
	dueAt time.Time
}

// Recover reads again, from time to time, the files that could not be read, until ctx ends. Those that
// prove intact count again. So a disk that drops out for a moment costs no copy, and needs no restart.
func (s *Store) Recover(ctx context.Context) {
	for range ctxtime.Tick(ctx, firstReread) {
		var due []manifest.Hash
		s.mu.Lock()
		for h, f := range s.unread {
			if !time.Now().Before(f.dueAt) {
				f.pause = min(max(2*f.pause, firstReread), maxReread)
				f.dueAt = time.Now().Add(f.pause)
				due = append(due, h)
			}
		}
		s.mu.Unlock()
		for _, h := range due {
			if ctx.Err() == nil {
				s.reread(h)
			}
		}
	}
}

// reread reads a slice's file, if that is one that could not be read before, and reports whether the
// store now has the slice again.
func (s *Store) reread(h manifest.Hash) bool {
	s.mu.Lock()
	unread := s.unread[h]
	s.mu.Unlock()
	if unread == nil {
		return false
	}
	name := fileName(unread.slice, true)
	f, err := s.disk.Open(name, os.O_RDONLY)
	if err == nil {
		err = verifyFile(f, unread.slice)
		f.Close()
	}
	if err == nil { // Somebody else may have just copied the file here.
		err = errors.Join(s.syncFile(unread.slice), s.disk.Sync())
	}

	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.index.entries[h]
	replaced := e != nil && e.link == nil && e.renamed
	switch {
	case s.unread[h] != unread:
	case replaced || errors.Is(err, fs.ErrNotExist):
		delete(s.unread, h)
	case err == nil && e == nil:
		delete(s.unread, h)
		s.index.setState(&entry{slice: unread.slice, have: allChunks(unread.slice), renamed: true, durable: true}, whole)
		s.watchers.announce(Event{h, Stored})
		return true
	}
	return false
}
