package store

import (
	"cmp"
	"container/list"
	"errors"
	"io/fs"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A state is the stage that a stored slice is in.
type state uint8

const (
	// filling means that the slice is being written, and that room is reserved for all of it.
	filling state = iota
	// abandoned means that the slice is unfinished and no longer wanted. It is the first to be
	// deleted when room is needed.
	abandoned
	// whole means that the slice has all of its chunks.
	whole
	// obsolete means that the slice is whole, but belongs to no model in the catalogue, so that a donor offers its room.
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

	have manifest.ChunkSet
	// unverified holds the chunks that Unverified.Keep has saved, or is nil if there are none. Otherwise the entry is abandoned and have is empty.
	unverified *manifest.ChunkSet
	state      state
	// renamed means that the file has its final name. Changing it requires Store.namesMu as well as
	// Store.mu.
	renamed bool
	durable bool
	// optional means that the slice was begun only because there was room to spare, so that it may be
	// dropped unfinished to make room for a slice that is needed.
	optional bool
	// hidesUse means that only a pull counts as a use of the slice. See Options.HideUse.
	hidesUse bool
	// written means that the store has finished the file itself, in this run, and knows the time that it then had.
	written bool
	// soundAtNs is that time, or the one that the file had when Checker.WatchFiles last accepted it. It is zero if there is neither.
	soundAtNs int64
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

func (e *entry) isDurable() bool { return e.durable }

// hasDurableFile is like isDurable, but is false for an imported slice.
func (e *entry) hasDurableFile() bool { return e.durable && e.link == nil }

func (e *entry) dropped() bool { return e.element == nil }

// awaitsSync reports whether the committer has yet to finish with a whole slice.
func (e *entry) awaitsSync() bool { return e.isWhole() && e.link == nil && !e.durable && !e.dropped() }

func (e *entry) addUnverified(chunks manifest.ChunkSet) {
	if e.unverified != nil {
		chunks = chunks.Union(*e.unverified)
	}
	if !chunks.Empty() {
		e.unverified = &chunks
	}
}

// writtenBytes estimates the disk space that a slice's file takes. The file is sparse, so only the
// chunks written so far count.
func (e *entry) writtenBytes() int64 {
	return min(int64(e.have.Union(*cmp.Or(e.unverified, &e.have)).Len())*int64(e.slice.ChunkBytes), int64(e.slice.Bytes))
}

// discard drops an entry whose file is damaged, or could not be saved. A finished file that was donated goes into
// quarantine, as does one that has replaced such a file. So does a kept one. So does any other, unless it was read, and was wrong
// or too short, twice.
func (s *Store) discard(e *entry, cause error) {
	s.opts.Log.Warn("a slice is damaged or could not be saved, so it is dropped; it will be fetched again if it is needed", "slice", e.slice.Hash, "err", cause)
	donated := !s.opts.Evict
	// The wrong bytes may have come from a file that was still open and has since been replaced, or from a fault on their way from the disk.
	mayBeIntact := donated || !spoilt(cause) || (e.link == nil && s.found.verify(e.slice) == nil)
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	spoiltFiles := s.forget(func() []*entry {
		switch {
		case e.link != nil:
			return s.Imports.failLinkLocked(e, cause)
		case e.durable && (mayBeIntact || s.index.kept.Covers(e.slice.Hash)), donated && s.index.hasReplaced(e):
			e.quarantine = &quarantinedFile{slice: e.slice, takesRoom: donated && !errors.Is(cause, fs.ErrNotExist)}
		}
		return []*entry{e}
	})
	for _, e := range spoiltFiles {
		s.discardFile(e.name())
	}
}
