package store

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A finished file that fails its check may still be the swarm's last copy. It may be on its way in from another drive, or
// its disk may be resetting. So it goes into quarantine: it stays where it is, is neither served nor reported, and is read again
// from time to time. It leaves quarantine when
//
//   - it verifies, and then counts again;
//   - the slice has been fetched again, and the new file, verified and synced, takes its name;
//   - it is deleted, with a permit.
//
// A donated file in quarantine counts against the cap, except while its replacement is being written.

// A file in quarantine is read again after firstReread, and then after twice as long each time, up to maxReread. A cache's
// owner may be waiting for the file, so there the limit is maxCacheReread.
const (
	firstReread    = 10 * time.Second
	maxReread      = time.Hour
	maxCacheReread = time.Minute
)

// Quarantine looks after a store's files that have failed their check.
type Quarantine struct{ store *Store }

// A quarantinedFile is a finished file that is not in the index, because it could not be verified. Store.mu guards it.
type quarantinedFile struct {
	slice manifest.Slice
	// takesRoom means that the file counts against the cap. It never changes.
	takesRoom bool
	// pause is how long was waited before dueAt, which is when the file is next read.
	pause time.Duration
	dueAt time.Time
}

// setQuarantined records the file that a slice has in quarantine, or that it has none if f is nil.
func (x *index) setQuarantined(h manifest.Hash, f *quarantinedFile) {
	x.quarantinedBytes -= x.quarantinedRoom(h)
	delete(x.quarantined, h)
	if f != nil {
		x.quarantined[h] = f
	}
	x.quarantinedBytes += x.quarantinedRoom(h)
}

// quarantinedRoom returns a slice's part of index.quarantinedBytes.
func (x *index) quarantinedRoom(h manifest.Hash) int64 {
	e := x.entries[h]
	beingReplaced := e != nil && e.state != abandoned
	if f := x.quarantined[h]; f != nil && f.takesRoom && !beingReplaced {
		return int64(f.slice.Bytes)
	}
	return 0
}

// hasReplaced reports whether an entry, which may be nil, has a file that has taken the name of one in quarantine.
func (x *index) hasReplaced(e *entry) bool {
	if e == nil || e.link != nil || !e.renamed {
		return false
	}
	f := x.quarantined[e.slice.Hash]
	return f != nil && f.slice == e.slice
}

// AllWithQuarantined yields what Quarantine.List and All do, which is every slice that has a finished file to be deleted one day.
func (s *Store) AllWithQuarantined(yield func(manifest.Hash) bool) {
	sound := s.durableEntries()
	for _, hash := range s.Quarantine.List() {
		if !yield(hash) {
			return
		}
	}
	for _, e := range sound {
		if !yield(e.slice.Hash) {
			return
		}
	}
}

// List lists the slices whose donated files have failed their check, and are still on the disk.
func (q *Quarantine) List() (found []manifest.Hash) {
	s := q.store
	s.mu.Lock()
	defer s.mu.Unlock()
	for h, f := range s.index.quarantined {
		if f.takesRoom {
			found = append(found, h)
		}
	}
	return found
}

// Has reports whether a slice has a file in quarantine.
func (q *Quarantine) Has(h manifest.Hash) bool { return q.find(h) != nil }

// find returns the file that a slice has in quarantine, or nil if there is none or a replacement has taken its name.
func (q *Quarantine) find(h manifest.Hash) *quarantinedFile {
	s := q.store
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.index.hasReplaced(s.index.entries[h]) {
		return nil
	}
	return s.index.quarantined[h]
}

// Recover reads the files in quarantine again, from time to time, until ctx ends. Those that
// prove intact count again. So a disk that drops out for a moment costs no copy, and needs no restart.
func (q *Quarantine) Recover(ctx context.Context) {
	s := q.store
	maxPause := maxReread
	if s.opts.Evict {
		maxPause = maxCacheReread
	}
	for range ctxtime.Tick(ctx, firstReread) {
		var due []manifest.Hash
		s.mu.Lock()
		for h, f := range s.index.quarantined {
			if !time.Now().Before(f.dueAt) {
				f.pause = min(max(2*f.pause, firstReread), maxPause)
				f.dueAt = time.Now().Add(f.pause)
				due = append(due, h)
			}
		}
		s.mu.Unlock()
		for _, h := range due {
			if ctx.Err() == nil {
				q.reread(h)
			}
		}
	}
}

// reread reads a slice's file, if that is in quarantine, and reports whether the store now has the slice again.
func (q *Quarantine) reread(h manifest.Hash) bool {
	recovered, _ := q.recheck(h)
	return recovered
}

// ReadsWrong reads a slice's file, if that is in quarantine, and reports whether it has wrong bytes or too few. A file that cannot be
// read may be intact, and one that verifies counts again.
func (q *Quarantine) ReadsWrong(h manifest.Hash) bool {
	_, wrong := q.recheck(h)
	return wrong
}

func (q *Quarantine) recheck(h manifest.Hash) (recovered, wrong bool) {
	s := q.store
	s.mu.Lock()
	f := s.index.quarantined[h]
	s.mu.Unlock()
	if f == nil {
		return false, false
	}
	err := s.found.verifyAndSync(f.slice) // Somebody else may have just copied the file here.

	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.dropIf(h, func(e *entry) bool { return err == nil && e.state == abandoned })
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.index.entries[h]
	switch {
	case s.index.quarantined[h] != f || s.index.hasReplaced(e):
	case errors.Is(err, fs.ErrNotExist):
		s.index.setQuarantined(h, nil)
	case err == nil && e == nil:
		s.index.setQuarantined(h, nil)
		s.index.setState(&entry{slice: f.slice, have: allChunks(f.slice), renamed: true, durable: true}, whole)
		s.watchers.announce(Event{h, Stored})
		return true, false
	case err == nil && e.state == filling: // The replacement may yet be given up.
		f.pause = 0
		f.dueAt = time.Time{}
	case !f.takesRoom && !s.opts.Evict: // The file was missing, and has come back.
		back := *f
		back.takesRoom = true
		s.index.setQuarantined(h, &back)
	}
	return false, spoilt(err)
}
