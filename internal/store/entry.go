package store

import (
	"container/list"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A state is the stage that a stored slice is in. It decides when the slice may be deleted to make
// room for another.
type state uint8

const (
	// filling means that the slice is being written, and that room is reserved for all of it.
	filling state = iota
	// abandoned means that the slice is unfinished and no longer wanted. It is the first to be
	// deleted when room is needed.
	abandoned
	// whole means that the slice has all of its chunks. It can be evicted, unless it is pinned.
	whole
	// obsolete means that the slice is whole, but belongs to no model in the catalogue. Unless it
	// is pinned, Trim deletes it, even in a store that never evicts.
	obsolete
	// linked means that the slice is whole and lies in a user's file outside the store, so it takes
	// none of the store's room.
	linked
	states
)

// An entry is the store's record of one slice's file. A slice that is dropped and begun again gets
// a new entry, so reads and writes still in progress on the old entry do no harm.
type entry struct {
	// slice identifies the slice. It never changes.
	slice manifest.Slice
	// link says where an imported slice lies in the user's files. It is nil for a slice that has a
	// file of its own, and it never changes.
	link *linkedSlice

	// Store.mu guards all of the fields below.

	have  manifest.ChunkSet
	state state
	// unverified holds the chunks that KeepUnverified has saved. If there are any, the entry is abandoned and have is empty.
	unverified manifest.ChunkSet
	// renamed means that the file has its final name. Changing it requires Store.namesMu as well as
	// Store.mu.
	renamed bool
	durable bool
	// written is the time that the file had when the store had finished writing it. It is zero if that is not known.
	written time.Time
	// optional means that the slice was begun only because there was room to spare, so that it may be
	// dropped unfinished to make room for a slice that is needed.
	optional bool
	// hidesUse means that only a pull counts as a use of the slice. See Options.HideUse.
	hidesUse bool
	// synced describes the file as it was when it was last verified and synced. It is zero if that is not known.
	synced fileVersion
	// quarantine, if it is set, takes over the file when the entry is dropped, so that the file is not deleted.
	quarantine *quarantinedFile
	// element is the entry's position in the list for its state. It is nil once the entry has been
	// dropped.
	element *list.Element
	// handle is the slice's open file, or nil if the file is not open.
	handle *handle
}

func (e *entry) name() string { return fileName(e.slice, e.renamed) }

func (e *entry) isWhole() bool { return e.state == whole || e.state == obsolete || e.state == linked }

func (e *entry) dropped() bool { return e.element == nil }

// drop deletes the entries that choose returns, and their files. It calls choose while holding
// s.mu, so that no slice can be pinned or begun between being chosen and being deleted. The caller
// must hold s.namesMu. A slice that also lies in an imported file is read from there from then on.
func (s *Store) drop(choose func() []*entry) {
	var names []string
	var idle []*handle
	s.mu.Lock()
	for _, e := range choose() {
		if e == nil || e.dropped() {
			continue
		}
		if e.quarantine != nil {
			s.index.setQuarantined(e.slice.Hash, e.quarantine)
		} else if e.link == nil {
			names = append(names, e.name())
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
	for _, name := range names {
		s.unlink(name)
	}
}

func (s *Store) unlink(name string) {
	if err := s.disk.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.opts.Log.Warn("a slice's file could not be deleted, so it still takes up disk space", "err", err)
	}
}

// discard drops an entry whose file is damaged, or could not be saved. A finished file that was donated goes into
// quarantine, as does one that has replaced such a file. So does a cached one, unless it was read, and was wrong or too short, twice.
func (s *Store) discard(e *entry, cause error) {
	s.opts.Log.Warn("a slice is damaged or could not be saved, so it is dropped; it will be fetched again if it is needed", "slice", e.slice.Hash, "err", cause)
	donated := !s.opts.Evict
	mayBeIntact := donated || !spoilt(cause) || s.readsSoundAgain(e)
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.drop(func() []*entry {
		switch {
		case e.link != nil:
			return s.Imports.failLinkLocked(e, cause)
		case e.durable && mayBeIntact, donated && s.index.hasReplaced(e):
			e.quarantine = &quarantinedFile{slice: e.slice, takesRoom: donated && !errors.Is(cause, fs.ErrNotExist)}
		}
		return []*entry{e}
	})
}

// readsSoundAgain reports whether the file that has an entry's final name verifies now. The wrong bytes may have come from a file
// that was still open and has since been replaced, or from a fault on their way from the disk.
func (s *Store) readsSoundAgain(e *entry) bool {
	if e.link != nil {
		return false
	}
	f, err := s.disk.Open(fileName(e.slice, true), os.O_RDONLY)
	if err != nil {
		return false
	}
	defer f.Close()
	return verifyFile(f, e.slice) == nil
}

// Remove deletes the store's own copy of a slice, even if the slice is unfinished, pinned or in quarantine.
func (s *Store) Remove(h manifest.Hash) { s.RemoveIf(h, func() bool { return true }) }

// Remove deletes slices, and forgets any imports of them. It returns how much disk space that has
// freed. It deletes nothing if any of them is in use, and stops at a file that cannot be deleted.
func (c *Cache) Remove(hashes map[manifest.Hash]bool) (freedBytes int64, err error) {
	s := c.store
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	var own []*entry
	s.mu.Lock()
	for h := range hashes {
		if s.index.inUse(h) {
			err = ErrInUse
		}
		if e := s.index.entries[h]; e != nil && e.link == nil {
			own = append(own, e)
		}
		if f := s.index.quarantined[h]; f != nil {
			own = append(own, &entry{slice: f.slice, renamed: true})
		}
	}
	s.mu.Unlock()
	if err != nil {
		return 0, err
	}
	for _, e := range own {
		bytes := s.Room.FreeableBytes(e.slice.Hash)
		if err := s.disk.Remove(e.name()); err == nil {
			freedBytes += bytes
		} else if !errors.Is(err, fs.ErrNotExist) {
			return freedBytes, err
		}
		s.drop(func() []*entry { return []*entry{e} })
	}
	// The lists of imports come last, since shortening one needs room on the disk.
	return freedBytes, s.Imports.forget(s.Imports.tables, hashes)
}

// RemoveIf is like Remove, but first calls safe, and reports what that returned. The call comes
// after any wait for other work on the disk, so safe can check that a deadline has not passed. It
// must not use the store.
func (s *Store) RemoveIf(h manifest.Hash, safe func() bool) (removed bool) {
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	removed = safe()
	if removed {
		s.drop(func() []*entry { return []*entry{s.index.entries[h]} })
		s.Quarantine.remove(h, func() bool { return true })
	}
	return removed
}
