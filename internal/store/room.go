package store

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// maxAbandoned is how many unfinished slices are kept in case they are wanted again. It is small
// because Open has to read them all.
const maxAbandoned = 64

// Pin protects slices from eviction until release is called, and marks them as recently used. A
// slice can be pinned before it is in the store.
func (s *Store) Pin(hashes ...manifest.Hash) (release func()) {
	hashes = slices.Clone(hashes)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range hashes {
		s.index.pins[h]++
		if e := s.index.entries[h]; e != nil {
			s.index.byState[e.state].order.MoveToBack(e.element)
		}
	}
	return sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, h := range hashes {
			s.index.pins[h]--
			if s.index.pins[h] == 0 {
				delete(s.index.pins, h)
			}
		}
	})
}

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
		s.index.setState(e, abandoned)
		if kept := &s.index.byState[abandoned].order; kept.Len() > maxAbandoned {
			return []*entry{kept.Front().Value.(*entry)}
		}
		return nil
	})
}

// SetObsolete marks or unmarks a whole slice as obsolete. An obsolete slice can still be read, but
// its room counts as free, and it is deleted before any other whole slice when room is needed.
func (s *Store) SetObsolete(h manifest.Hash, isObsolete bool) {
	to := whole
	if isObsolete {
		to = obsolete
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.index.entries[h]
	hasOwnCopy := e != nil && e.link == nil && e.isWhole()
	if hasOwnCopy && e.state != to {
		s.index.setState(e, to)
	}
}

// Fits reports whether the given number of bytes could be added to the store without evicting a
// slice.
func (s *Store) Fits(bytes int64) bool { return bytes <= s.SpareBytes() }

// SpareBytes returns how many more bytes could be stored without an eviction. It may be negative.
func (s *Store) SpareBytes() int64 {
	usedBytes, capBytes := s.Usage()
	freeBytes, err := s.disk.FreeBytes()
	if err != nil {
		return -1
	}
	return min(capBytes-usedBytes, freeBytes-s.HeadroomBytes())
}

// HeadroomBytes returns how much of the disk the store leaves free.
func (s *Store) HeadroomBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.opts.HeadroomBytes
}

// SetLimits replaces Options.CapBytes and Options.HeadroomBytes. It deletes nothing.
func (s *Store) SetLimits(capBytes, headroomBytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.opts.CapBytes = cmp.Or(capBytes, math.MaxInt64)
	s.opts.HeadroomBytes = headroomBytes
}

// Trim deletes slices, in the order in which Begin would evict them, until the store is within its
// cap or nothing more may be deleted.
func (s *Store) Trim() {
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.drop(func() (victims []*entry) {
		overCap := s.index.heldBytes() - s.opts.CapBytes
		for e := range s.index.evictable(s.opts.Evict) {
			if overCap <= 0 {
				break
			}
			victims = append(victims, e)
			overCap -= int64(e.slice.Bytes)
		}
		return victims
	})
}

// room is the space that a new slice needs, under the store's cap and on the disk. The two differ
// for a hard link, which counts against the cap but takes no disk space.
type room struct{ capBytes, diskBytes int64 }

// makeRoom deletes slices until a new one fits. If it fails, the only slices that it has deleted
// are some of those that the sibling store still holds. The caller must hold s.namesMu.
func (s *Store) makeRoom(need room, evict bool) error {
	for {
		victims, err := s.evictFor(need, evict)
		// Deleting a file that the sibling store shares frees no disk space, so in that case
		// measure the disk and try again.
		if !slices.ContainsFunc(victims, func(e *entry) bool { return s.SiblingHas(e.slice.Hash) }) {
			return err
		}
	}
}

// evictFor drops and returns enough entries to make the room needed, assuming that each frees its
// own size. If that many cannot be dropped, it drops none and returns ErrFull.
func (s *Store) evictFor(need room, evict bool) (victims []*entry, err error) {
	freeBytes, err := s.disk.FreeBytes()
	if err != nil {
		return nil, err
	}
	s.drop(func() []*entry {
		var owedBytes int64
		for e := range s.index.byState[filling].all() {
			owedBytes += int64(e.slice.Bytes) - e.writtenBytes()
		}
		overCap := s.index.heldBytes() + need.capBytes - s.opts.CapBytes
		overDisk := owedBytes + need.diskBytes + s.opts.HeadroomBytes - freeBytes
		if need.diskBytes == 0 {
			overDisk = 0
		}

		for e := range s.index.evictable(evict) {
			if overCap <= 0 && overDisk <= 0 {
				break
			}
			victims = append(victims, e)
			overCap -= int64(e.slice.Bytes)
			overDisk -= e.writtenBytes()
		}
		switch {
		case overCap > 0:
			err = fmt.Errorf("%w: the store has reached its size limit of %d bytes", ErrFull, s.opts.CapBytes)
		case overDisk > 0:
			err = fmt.Errorf("%w: the disk has only %d bytes free, and %d bytes must be left for other programs", ErrFull, freeBytes, s.opts.HeadroomBytes)
		}
		if err != nil {
			victims = nil
		}
		return victims
	})
	return victims, err
}

// writtenBytes estimates the disk space that a slice's file takes. The file is sparse, so only the
// chunks written so far count.
func (e *entry) writtenBytes() int64 {
	return min(int64(e.have.Len())*int64(e.slice.ChunkBytes), int64(e.slice.Bytes))
}
