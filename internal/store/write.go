package store

import (
	"errors"
	"io/fs"
	"os"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Begin reserves room for a slice, and returns the chunks that the store already has. It may be
// called again for the same slice. If making room would mean evicting whole slices, both evict and
// Options.Evict must allow that, or Begin returns ErrFull.
//
// The room stays reserved until the slice is whole, abandoned or dropped.
func (s *Store) Begin(hashes manifest.ChunkHashes, evict bool) (have manifest.ChunkSet, err error) {
	err = s.Cache.inSteps(func() error {
		have, err = s.begin(hashes, evict)
		return err
	})
	return have, err
}

func (s *Store) begin(hashes manifest.ChunkHashes, evict bool) (have manifest.ChunkSet, err error) {
	slice := hashes.Slice()
	if !plausible(slice) {
		return have, sliceError(slice.Hash, errors.New("the slice cannot be stored, because its stated size or number of chunks is invalid"))
	}
	defer s.Writes.begin()()
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.dropIf(slice.Hash, func(e *entry) bool {
		return e.state == abandoned && (!sameShape(e.slice, slice) || e.unverified != nil)
	})
	if s.entryIf(slice.Hash, func(e *entry) bool { return e.state == abandoned }) != nil {
		if err := s.opts.BeforeAdd(slice.Hash); err != nil {
			return have, sliceError(slice.Hash, err)
		}
	}
	s.mu.Lock()
	have, err = s.index.resume(slice, !evict)
	need := footprint{capBytes: int64(slice.Bytes) - s.index.quarantinedRoom(slice.Hash), diskBytes: int64(slice.Bytes)}
	if s.index.quarantined[slice.Hash] != nil && s.index.kept.Covers(slice.Hash) {
		need.diskBytes = 0 // The replacement borrows from the headroom, until it takes the damaged file's place.
	}
	s.mu.Unlock()
	if errors.Is(err, ErrMissing) {
		err = s.Cache.makeRoom(need, evict, nil)
		if err == nil {
			err = s.create(hashes, !evict)
			s.Writes.noteError(err)
		}
	}
	if err != nil {
		return have, sliceError(slice.Hash, ExplainFull(err))
	}
	return have, nil
}

// create makes a slice's file. It writes the chunk hashes first, so that after a crash they can
// show which chunks were written.
func (s *Store) create(hashes manifest.ChunkHashes, optional bool) error {
	e := &entry{slice: hashes.Slice(), optional: optional}
	if err := s.opts.BeforeAdd(e.slice.Hash); err != nil {
		return err
	}
	name := e.name()
	f, err := s.disk.Open(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	if errors.Is(err, fs.ErrPermission) && s.disk.Remove(name) == nil { // Another user left an unfinished file.
		f, err = s.disk.Open(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	}
	if err != nil {
		return err
	}
	if _, err := f.WriteAt(hashes.Bytes(), int64(e.slice.Bytes)); err != nil {
		f.Close()
		s.discardFile(name)
		return err
	}
	s.mu.Lock()
	s.index.setState(e, filling)
	h := s.handles.borrowLocked(e)
	h.once.Do(func() {
		h.file = f
		h.hashes = hashes
	})
	s.mu.Unlock()
	s.handles.release(h)
	return nil
}

// Put writes chunks of a slice that was begun, and reports whether the slice is now whole. The
// chunks can be read as soon as Put returns. Put does not wait for a sync: a whole slice becomes
// durable shortly afterwards, and the watchers then get a Stored event.
//
// After ErrMissing or ErrRotten, the slice must be begun again. After ErrFull, the chunks that were
// written earlier are still there.
func (s *Store) Put(run manifest.Run) (isWhole bool, err error) {
	slice := run.Slice()
	have := s.Have(slice.Hash)
	alreadyStored := !have.Empty() && run.Chunks().Minus(have).Empty()
	if alreadyStored {
		return have == allChunks(slice), nil
	}
	defer s.Writes.begin()()
	err = s.use(slice, manifest.ChunkSet{}, func(h *handle) error {
		offset, _ := slice.Span(run.First(), 1)
		_, err := h.file.WriteAt(run.Bytes(), int64(offset))
		isWhole, err = s.record(h.entry, run.Chunks(), err)
		s.Writes.noteError(err)
		return err
	})
	return isWhole, err
}

// Add verifies the bytes of a whole slice and stores them, unless the slice is here already. It may evict others.
func (s *Store) Add(slice manifest.Slice, data []byte) error { return s.add(slice, data, true) }

func (s *Store) add(slice manifest.Slice, data []byte, evict bool) error {
	hashes := manifest.Cut(data, slice.ChunkBytes)
	if hashes.Slice() != slice {
		return manifest.ErrMismatch
	}
	if s.Has(slice.Hash) {
		return nil
	}
	run, err := hashes.Verify(0, data)
	if err != nil {
		return err
	}
	if _, err := s.Begin(hashes, evict); err != nil {
		return err
	}
	if _, err := s.Put(run); err != nil {
		s.Abandon(slice.Hash)
		return err
	}
	return nil
}

// record updates an entry after an attempt to write some of its chunks, and reports whether the
// slice is now whole.
func (s *Store) record(e *entry, chunks manifest.ChunkSet, writeErr error) (isWhole bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case e.dropped():
		return false, ErrMissing
	case e.isWhole():
		// Another call of Put finished the slice, so it does not matter whether this write
		// succeeded.
		return true, nil
	case writeErr != nil:
		return false, writeErr
	}
	e.have = e.have.Union(chunks)
	if e.have != allChunks(e.slice) {
		return false, nil
	}
	s.commits.enqueueLocked(e)
	return true, nil
}

// maxAbandoned is how many unfinished slices are kept in case they are wanted again. It is small
// because Open has to read them all.
const maxAbandoned = 64

// Abandon releases the room reserved for an unfinished slice. Its chunks stay on disk until
// something else needs the room, so a later Begin can resume from them.
func (s *Store) Abandon(h manifest.Hash) {
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.drop(func() []*entry {
		e := s.index.entries[h]
		if e == nil || e.state != filling {
			return nil
		}
		if e.have.Empty() {
			return []*entry{e}
		}
		return s.index.abandon(e)
	})
}

// abandon makes e the newest of the abandoned entries, and returns any that must be dropped because there are too many.
func (x *index) abandon(e *entry) []*entry {
	x.setState(e, abandoned)
	if kept := &x.byState[abandoned].order; kept.Len() > maxAbandoned {
		return []*entry{kept.Front().Value.(*entry)}
	}
	return nil
}
