package store

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// Only Store.delete deletes a copy of a slice, and it takes permits. The files that the store gets rid of by itself are no copies: an
// unfinished one (drop), one that could not be saved or that is cached and has twice read wrong (discard), and the twin of one that
// is sound (chooseTwin).

// Delete deletes a slice if the permit holds, and reports whether it did. It asks the permit after any wait for other work on the
// disk. If the disk refuses, the slice stays in the store, and the error says why.
func (s *Store) Delete(permit retain.Permit) (deleted bool, err error) {
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	held, undeleted := s.delete(func() []retain.Permit { return []retain.Permit{permit} })
	for _, f := range undeleted {
		err = f.err
		s.takeBack(f)
	}
	return held > 0 && err == nil, err
}

// An undeletedFile has left the index, or is in quarantine, but is still on the disk.
type undeletedFile struct {
	slice   manifest.Slice
	durable bool
	err     error
}

// delete deletes the files that some permits cover, and returns how many of the permits held. It calls ask while holding s.mu, so
// that no slice can be held or begun between being chosen and being deleted. The caller must hold s.namesMu.
func (s *Store) delete(ask func() []retain.Permit) (held int, undeleted []undeletedFile) {
	var permits []retain.Permit
	forgotten := s.forget(func() (own []*entry) {
		permits = slices.DeleteFunc(ask(), func(p retain.Permit) bool { return !p.Holds() })
		for _, p := range permits {
			if e := s.index.entries[p.Hash()]; p.Covers(retain.Copy) && e != nil && e.link == nil {
				own = append(own, e)
			}
		}
		return own
	})
	for _, e := range forgotten {
		if err := s.unlink(e.name()); err != nil {
			undeleted = append(undeleted, undeletedFile{e.slice, e.durable, err})
		}
	}
	for _, p := range permits {
		f := s.Quarantine.find(p.Hash())
		if f == nil || !p.Covers(retain.DamagedFile) {
			continue
		}
		if err := s.unlink(fileName(f.slice, true)); err != nil {
			undeleted = append(undeleted, undeletedFile{f.slice, false, err})
			continue
		}
		s.mu.Lock()
		s.index.setQuarantined(p.Hash(), nil)
		s.mu.Unlock()
	}
	return len(permits), undeleted
}

// takeBack makes a sound file that could not be deleted count again. The caller must hold s.namesMu.
func (s *Store) takeBack(f undeletedFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !f.durable {
		return
	}
	if imported := s.index.entries[f.slice.Hash]; imported != nil {
		s.index.remove(imported)
	}
	s.restoreWhole(f.slice)
	s.watchers.announce(Event{f.slice.Hash, Stored})
}

// drop is like forget, and also deletes the unfinished files.
func (s *Store) drop(choose func() []*entry) {
	for _, e := range s.forget(choose) {
		if !e.renamed {
			s.discardFile(e.name())
		}
	}
}

// dropIf drops a slice's entry, if it has one that passes a test.
func (s *Store) dropIf(h manifest.Hash, test func(*entry) bool) {
	s.drop(func() []*entry {
		if e := s.index.entries[h]; e != nil && test(e) {
			return []*entry{e}
		}
		return nil
	})
}

// forget takes the entries that choose returns out of the index, and returns those whose files are left for the caller to delete. It
// calls choose while holding s.mu. The caller must hold s.namesMu. A slice that also lies in an imported file is read from there from
// then on.
func (s *Store) forget(choose func() []*entry) (own []*entry) {
	var idle []*handle
	s.mu.Lock()
	for _, e := range choose() {
		if e == nil || e.dropped() {
			continue
		}
		if e.quarantine != nil {
			s.index.setQuarantined(e.slice.Hash, e.quarantine)
		} else if e.link == nil {
			own = append(own, e)
		}
		s.index.remove(e)
		if !s.Imports.linkLocked(e.slice.Hash) {
			s.watchers.announce(Event{e.slice.Hash, Dropped})
		}
		if h := e.handle; s.handles.retireLocked(h) {
			idle = append(idle, h)
		}
	}
	s.mu.Unlock()
	for _, h := range idle {
		h.close()
	}
	return own
}

// unlink deletes a file, and logs a failure. It is no error if the file is gone already.
func (s *Store) unlink(name string) error {
	err := s.disk.Remove(name)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	s.opts.Log.Warn("a slice's file could not be deleted, so it still takes up disk space", "err", err)
	return err
}

// discardFile deletes a file that is no copy of a slice.
func (s *Store) discardFile(name string) {
	_ = s.unlink(name) // The failure is logged, and only costs room.
}

// FinishedExcessBytes returns how much must be deleted for the finished files alone to be within the cap. It may be negative.
func (r *Room) FinishedExcessBytes() int64 {
	s := r.store
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.index.heldBytes() - s.index.byState[filling].bytes - s.index.byState[abandoned].bytes - s.opts.CapBytes
}
