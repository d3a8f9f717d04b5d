package store

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// maxAbandoned bounds the unfinished slices that are kept in case they are
// wanted again. Open has to read them all.
const maxAbandoned = 64

// Pin spares slices from eviction until release is called, and counts as a use
// of them. They need not be here yet.
func (s *Store) Pin(hashes ...manifest.Hash) (release func()) {
	hashes = slices.Clone(hashes)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range hashes {
		s.pins[h]++
		if e := s.entries[h]; e != nil {
			s.byState[e.state].order.MoveToBack(e.place)
		}
	}
	return sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, h := range hashes {
			s.pins[h]--
			if s.pins[h] == 0 {
				delete(s.pins, h)
			}
		}
	})
}

// Abandon gives up the room reserved for an unfinished slice. Its chunks stay,
// for a later Begin to resume from, until something else needs the room.
func (s *Store) Abandon(h manifest.Hash) {
	s.naming.Lock()
	defer s.naming.Unlock()
	s.drop(func() []*entry {
		e := s.entries[h]
		if e == nil || e.state != filling {
			return nil
		}
		if e.have.Empty() {
			return []*entry{e}
		}
		s.shelveLocked(e, abandoned)
		if kept := &s.byState[abandoned].order; kept.Len() > maxAbandoned {
			return []*entry{kept.Front().Value.(*entry)}
		}
		return nil
	})
}

// SetObsolete says whether a whole slice is the first to go when room is needed.
// Until then it can be read as before, but its room counts as free.
func (s *Store) SetObsolete(h manifest.Hash, isObsolete bool) {
	to := whole
	if isObsolete {
		to = obsolete
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.entries[h]; e != nil && e.isWhole() && e.link == nil && e.state != to {
		s.shelveLocked(e, to)
	}
}

// Fits reports whether that many more bytes could be stored without an eviction.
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
	s.opts.CapBytes, s.opts.HeadroomBytes = cmp.Or(capBytes, math.MaxInt64), headroomBytes
}

// Trim deletes what Begin would, until the store is within its cap or has no more of that.
func (s *Store) Trim() {
	s.naming.Lock()
	defer s.naming.Unlock()
	s.drop(func() (victims []*entry) {
		overCap := s.heldBytesLocked() - s.opts.CapBytes
		for e := range s.evictableLocked(s.opts.Evict) {
			if overCap <= 0 {
				break
			}
			victims = append(victims, e)
			overCap -= int64(e.slice.Bytes)
		}
		return victims
	})
}

func (s *Store) heldBytesLocked() (bytes int64) {
	for i := range s.byState {
		bytes += s.byState[i].bytes
	}
	return bytes - s.byState[linked].bytes
}

// evictableLocked yields the entries that may be dropped for room, in the order in which they should be.
func (s *Store) evictableLocked(alsoWhole bool) iter.Seq[*entry] {
	order := []state{abandoned, obsolete}
	if alsoWhole {
		order = append(order, whole)
	}
	return func(yield func(*entry) bool) {
		for _, from := range order {
			for e := range s.byState[from].all() {
				if (from == abandoned || s.pins[e.slice.Hash] == 0) && !yield(e) {
					return
				}
			}
		}
	}
}

// room is what a new slice takes. A hard link counts against the cap, but takes none of the disk.
type room struct{ capBytes, diskBytes int64 }

// makeRoom frees enough for a new slice, or else frees nothing that the sibling lacks. The caller holds naming.
func (s *Store) makeRoom(need room, evict bool) error {
	for {
		victims, err := s.evictFor(need, evict)
		// A file that the sibling shares gives none of the disk back, so the disk must be measured again.
		if !slices.ContainsFunc(victims, func(e *entry) bool { return s.SiblingHas(e.slice.Hash) }) {
			return err
		}
	}
}

// evictFor drops, and returns, enough entries to make room if each gives its bytes back. If there are too few, it drops none.
func (s *Store) evictFor(need room, evict bool) (victims []*entry, err error) {
	freeBytes, err := s.disk.FreeBytes()
	if err != nil {
		return nil, err
	}
	s.drop(func() []*entry {
		var owedBytes int64
		for e := range s.byState[filling].all() {
			owedBytes += int64(e.slice.Bytes) - e.writtenBytes()
		}
		overCap := s.heldBytesLocked() + need.capBytes - s.opts.CapBytes
		overDisk := owedBytes + need.diskBytes + s.opts.HeadroomBytes - freeBytes
		if need.diskBytes == 0 {
			overDisk = 0
		}

		for e := range s.evictableLocked(evict) {
			if overCap <= 0 && overDisk <= 0 {
				break
			}
			victims = append(victims, e)
			overCap -= int64(e.slice.Bytes)
			overDisk -= e.writtenBytes()
		}
		switch {
		case overCap > 0:
			err = fmt.Errorf("%w: the cap of %d bytes is taken", ErrFull, s.opts.CapBytes)
		case overDisk > 0:
			err = fmt.Errorf("%w: %d bytes are free, and %d must stay so", ErrFull, freeBytes, s.opts.HeadroomBytes)
		}
		if err != nil {
			victims = nil
		}
		return victims
	})
	return victims, err
}

// writtenBytes is about how much of the disk a slice's sparse file takes.
func (e *entry) writtenBytes() int64 {
	return min(int64(e.have.Len())*int64(e.slice.ChunkBytes), int64(e.slice.Bytes))
}
