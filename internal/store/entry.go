package store

import (
	"container/list"
	"errors"
	"io/fs"
	"iter"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A state decides what can take a slice's room.
type state uint8

const (
	filling   state = iota // begun: its room is reserved
	abandoned              // unfinished and unwanted: it gives way to anything
	whole                  // gives way to eviction, unless it is pinned
	obsolete               // whole, but of no listed model: it gives way to anything, unless it is pinned
	linked                 // whole, in a file outside the store: it takes no room
	states
)

// An entry is the store's record of one file. A slice that is dropped and
// begun again gets a new entry, so work in flight on the old one is harmless.
type entry struct {
	slice manifest.Slice // never changes
	link  *linkedSlice   // nor does this; nil for a slice with a file of its own

	// These are guarded by Store.mu.
	have    manifest.ChunkSet
	state   state
	renamed bool // the file has its final name; changed only under naming too
	durable bool
	spared  bool          // dropping it leaves its file in place
	place   *list.Element // on its state's shelf; nil once dropped
	handle  *handle       // nil unless the file is open
}

func (e *entry) name() string { return fileName(e.slice, e.renamed) }

func (e *entry) isWhole() bool { return e.state == whole || e.state == obsolete || e.state == linked }

func (e *entry) dropped() bool { return e.place == nil }

// A shelf holds the entries in one state, least recently used first.
type shelf struct {
	order list.List
	bytes int64
}

func (sh *shelf) all() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for el := sh.order.Front(); el != nil && yield(el.Value.(*entry)); el = el.Next() {
		}
	}
}

// shelveLocked records e as the most recently used entry in a state.
func (s *Store) shelveLocked(e *entry, to state) {
	s.unshelveLocked(e)
	sh := &s.byState[to]
	e.state, e.place = to, sh.order.PushBack(e)
	sh.bytes += int64(e.slice.Bytes)
	s.entries[e.slice.Hash] = e
}

func (s *Store) unshelveLocked(e *entry) {
	if e.place != nil {
		sh := &s.byState[e.state]
		sh.order.Remove(e.place)
		sh.bytes -= int64(e.slice.Bytes)
		e.place = nil
	}
}

// drop deletes the entries that choose returns. It calls choose under mu, so
// that nothing can be pinned or begun between the choice and its effect. The
// caller holds naming.
func (s *Store) drop(choose func() []*entry) {
	var names []string
	var idle []*handle
	s.mu.Lock()
	for _, e := range choose() {
		if e == nil || e.dropped() {
			continue
		}
		switch {
		case e.link != nil:
			e.link.table.live--
			if e.link.table.live == 0 && !e.spared {
				names = append(names, e.link.table.name)
			}
		case !e.spared:
			names = append(names, e.name())
		}
		s.unshelveLocked(e)
		delete(s.entries, e.slice.Hash)
		s.announce(Event{e.slice.Hash, Dropped})
		if h := e.handle; s.retireLocked(h) {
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
		s.opts.Log.Warn("cannot delete a slice", "err", err)
	}
}

// discard drops an entry whose file is damaged, or could not be saved. A
// finished file that this user may not read, or that fails for an unknown reason,
// may be sound, so it is left for its owner to put right; fetching the slice again
// replaces it.
func (s *Store) discard(e *entry, cause error) {
	s.opts.Log.Warn("dropping a slice", "slice", e.slice.Hash, "err", cause)
	s.naming.Lock()
	defer s.naming.Unlock()
	s.drop(func() []*entry {
		e.spared = e.durable && (errors.Is(cause, fs.ErrPermission) || !damaged(cause))
		return []*entry{e}
	})
}

// Remove deletes a slice, whole or not, and pinned or not.
func (s *Store) Remove(h manifest.Hash) {
	s.naming.Lock()
	defer s.naming.Unlock()
	s.drop(func() []*entry { return []*entry{s.entries[h]} })
}
