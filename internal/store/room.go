package store

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// maxAbandoned is how many unfinished slices are kept in case they are wanted again. It is small
// because Open has to read them all.
const maxAbandoned = 64

// A Cache evicts a store's slices to make room. A donor's evicts only abandoned ones.
type Cache struct {
	store *Store
	// ledger counts the holds. Store.mu guards it.
	ledger *retain.Ledger
	// refusedCap is the last cap that Options.CheckCap refused. Store.namesMu guards it.
	refusedCap int64
	// savingOrder is held while Options.OrderFile is written.
	savingOrder sync.Mutex
	// orderChanged means that a turn or a pull has held a slice since SaveOrder was last called. Store.mu guards it.
	orderChanged bool
}

// Rank says how late claimed slices are evicted.
type Rank int

const (
	unclaimed Rank = iota - 1
	// ForTurn is the rank of the slices that a reply has used so far.
	ForTurn
	// ForPull is the rank of the slices that the user has asked to have on the disk.
	ForPull
	ranks
)

// Hold keeps slices for a reason until release is called. A slice can be held before it is in the store.
func (c *Cache) Hold(why retain.Hold, hashes ...manifest.Hash) (release func()) {
	s := c.store
	switch why {
	case retain.Pin:
		return c.hold(why, s.index.pins, hashes, showsUse)
	case retain.Import:
		return c.hold(why, s.index.claims[ForTurn], hashes, func(*entry) bool { return false })
	case retain.Turn:
		release = c.hold(why, s.index.claims[ForTurn], hashes, showsUse)
	case retain.Pull:
		release = c.hold(why, s.index.claims[ForPull], hashes, func(*entry) bool { return true })
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	c.orderChanged = true
	for _, h := range hashes {
		delete(s.index.passing, h)
	}
	return release
}

// DropImported deletes the store's own copies of those of some slices that can be read from an imported file.
func (c *Cache) DropImported(hashes ...manifest.Hash) {
	s := c.store
	for _, h := range hashes {
		s.RemoveIf(h, func() bool { return s.Imports.Imported(h) && !s.Imports.Linked(h) })
	}
}

// PassThrough is for a task that is about to fetch slices which it needs only for a moment. The function
// that it returns evicts them again, except those that are in use then, or that anybody has claimed meanwhile.
func (c *Cache) PassThrough(hashes ...manifest.Hash) (evict func()) {
	s := c.store
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range hashes {
		if s.index.rank(h) == unclaimed {
			s.index.passing[h] = true
		}
	}
	return func() {
		c.evictIf(hashes, func(h manifest.Hash) bool {
			defer delete(s.index.passing, h)
			return s.index.passing[h]
		})
	}
}

func showsUse(e *entry) bool { return !e.hidesUse }

// hold adds one to each slice's count until release is called, and marks as recently used those for which used returns true.
func (c *Cache) hold(why retain.Hold, counts map[manifest.Hash]int, hashes []manifest.Hash, used func(*entry) bool) (release func()) {
	s := c.store
	hashes = slices.Clone(hashes)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range hashes {
		counts[h]++
		c.ledger.Hold(why, h)
		if e := s.index.entries[h]; e != nil && used(e) {
			s.index.byState[e.state].order.MoveToBack(e.element)
		}
	}
	return sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, h := range hashes {
			counts[h]--
			c.ledger.Release(why, h)
			if counts[h] == 0 {
				delete(counts, h)
			}
		}
	})
}

// evictIf deletes the store's own copies of the chosen slices that nothing holds. It calls chosen while holding s.mu.
func (c *Cache) evictIf(hashes []manifest.Hash, chosen func(manifest.Hash) bool) {
	s := c.store
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.drop(func() (victims []*entry) {
		for _, h := range hashes {
			if e := s.index.entries[h]; chosen(h) && e != nil && e.state == whole && !s.index.inUse(h) {
				victims = append(victims, e)
			}
		}
		return victims
	})
}

// CapacityBytes returns how many bytes of slices the store could hold, under its cap and on the disk,
// if it first deleted all that it has.
func (r *Room) CapacityBytes() int64 { return r.capacityBeside(0) }

// CapacityFor is like CapacityBytes, for a task that wants certain slices. It knows that deleting one
// of the others frees no disk space if the sibling store has it too, and so takes longer.
func (r *Room) CapacityFor(wanted func(manifest.Hash) bool) int64 {
	s := r.store
	shared := s.Sibling.list()
	var stayingBytes int64
	s.mu.Lock()
	for h := range shared {
		if e := s.index.entries[h]; e != nil && e.link == nil && e.renamed && !wanted(h) {
			stayingBytes += int64(e.slice.Bytes)
		}
	}
	s.mu.Unlock()
	return r.capacityBeside(stayingBytes)
}

func (r *Room) capacityBeside(stayingBytes int64) int64 {
	s := r.store
	freeBytes, err := r.freeBytes()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		return s.opts.CapBytes // If the disk turns out to be full, Begin will report that.
	}
	return min(s.opts.CapBytes, max(0, s.index.heldBytes()-stayingBytes+freeBytes-s.opts.HeadroomBytes))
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

// SetObsolete marks or unmarks a whole slice as obsolete. An obsolete slice can still be read, but
// Usage does not count it, and Trim deletes it before any other whole slice. It may be a last copy, so it is never
// deleted to make room for a new slice.
func (r *Room) SetObsolete(h manifest.Hash, isObsolete bool) {
	s := r.store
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

// Obsolete lists the obsolete slices.
func (r *Room) Obsolete() (hashes []manifest.Hash) {
	s := r.store
	s.mu.Lock()
	defer s.mu.Unlock()
	for e := range s.index.byState[obsolete].all() {
		hashes = append(hashes, e.slice.Hash)
	}
	return hashes
}

// ObsoleteBytes returns the size of the obsolete slices.
func (r *Room) ObsoleteBytes() int64 {
	s := r.store
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.index.byState[obsolete].bytes
}

// Fits reports whether the given number of bytes could be added to the store without evicting a
// slice.
func (r *Room) Fits(bytes int64) bool { return bytes <= r.SpareBytes() }

// SpareBytes returns how many more bytes could be stored without deleting any whole slice, even an
// obsolete one. It may be negative.
func (r *Room) SpareBytes() int64 {
	s := r.store
	freeBytes, err := r.freeBytes()
	if err != nil || s.Writes.Err() != nil {
		return -1
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	keptBytes := s.index.heldBytes() - s.index.byState[abandoned].bytes
	return min(s.opts.CapBytes-keptBytes, freeBytes-s.opts.HeadroomBytes)
}

// HeadroomBytes returns how much of the disk the store leaves free.
func (r *Room) HeadroomBytes() int64 {
	s := r.store
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.opts.HeadroomBytes
}

// SetLimits replaces Options.CapBytes and Options.HeadroomBytes. It deletes nothing.
func (r *Room) SetLimits(capBytes, headroomBytes int64) {
	s := r.store
	s.mu.Lock()
	defer s.mu.Unlock()
	s.opts.CapBytes = cmp.Or(capBytes, math.MaxInt64)
	s.opts.HeadroomBytes = headroomBytes
}

// SetFloor lets the store grow to the given size even if its cap is lower. It is for the room that was promised to running
// tasks before the cap was lowered.
func (r *Room) SetFloor(bytes int64) {
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	r.floorBytes = bytes
}

// Trim deletes slices, in the order in which Begin would evict them, until the store is within its
// cap or nothing more may be deleted. It begins with the files in quarantine, and asks for no other copy, so a donor calls
// it only when its owner forces a cap.
func (c *Cache) Trim() {
	s := c.store
	for _, h := range s.Quarantine.List() {
		s.Quarantine.RemoveIf(h, s.Room.overCap)
	}
	c.free(0, s.opts.Evict, c.evictable(s.opts.Evict))
}

func (r *Room) overCap() bool {
	s := r.store
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.index.heldBytes() > s.opts.CapBytes
}

// FreeAbandoned is like Trim, but deletes only abandoned slices, and goes on until it has also deleted the given number of bytes.
func (c *Cache) FreeAbandoned(bytes int64) {
	c.free(bytes, false, c.store.index.byState[abandoned].all())
}

// free deletes candidates, which it goes over while holding s.mu.
func (c *Cache) free(bytes int64, evict bool, candidates iter.Seq[*entry]) {
	models := c.models(evict)
	s := c.store
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	if c.checkCap() != nil {
		return
	}
	s.drop(func() (victims []*entry) {
		overCap := max(s.index.heldBytes()-s.opts.CapBytes, bytes)
		defer c.beside(retain.Need{CapBytes: overCap, Evicts: evict, Models: models}, false)(&victims)
		if overCap <= 0 {
			return nil
		}
		for e := range candidates {
			victims = append(victims, e)
			overCap -= int64(e.slice.Bytes)
			if overCap <= 0 {
				break
			}
		}
		return victims
	})
}

// checkCap returns an error if the store is over a cap that Options.CheckCap refuses, and logs that once
// for each cap. The caller must hold s.namesMu.
func (c *Cache) checkCap() error {
	s := c.store
	usedBytes, capBytes := s.Room.Usage()
	if usedBytes <= capBytes || s.opts.CheckCap == nil {
		return nil
	}
	err := s.opts.CheckCap(s, capBytes)
	if err != nil && c.refusedCap != capBytes {
		c.refusedCap = capBytes
		s.opts.Log.Warn("the cache is over its cap, but nothing is deleted", "error", err)
	}
	return err
}

// room is the space that a new slice needs, under the store's cap and on the disk. The two differ
// for a hard link, which counts against the cap but takes no disk space.
type room struct{ capBytes, diskBytes int64 }

// MakeRoom evicts as Begin would for all the wanted slices, but leaves alone the whole slices for which
// spared returns true. The caller can then store the wanted ones without evicting. The function spared
// must not use the store.
func (c *Cache) MakeRoom(wanted []manifest.Slice, spared func(manifest.Hash) bool) error {
	s := c.store
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	shared := s.Sibling.list()
	var need room
	s.mu.Lock()
	for _, slice := range wanted {
		if s.index.entries[slice.Hash] != nil {
			continue
		}
		need.capBytes += int64(slice.Bytes)
		if !shared[slice.Hash] {
			need.diskBytes += int64(slice.Bytes)
		}
	}
	s.mu.Unlock()
	if need.capBytes == 0 {
		return nil
	}
	return c.makeRoomSparing(need, s.opts.Evict, spared)
}

// makeRoom drops enough entries for a new slice to fit. If that many cannot be dropped, it drops none
// and returns ErrFull. Deleting a file that the sibling store has too is taken to free no disk space.
// The caller must hold s.namesMu.
func (c *Cache) makeRoom(need room, evict bool) error {
	return c.makeRoomSparing(need, evict, func(manifest.Hash) bool { return false })
}

func (c *Cache) makeRoomSparing(need room, evict bool, spared func(manifest.Hash) bool) error {
	s := c.store
	freeBytes, err := s.Room.freeBytes()
	if err != nil {
		return err
	}
	var shared map[manifest.Hash]bool
	if evict {
		if err := c.checkCap(); err != nil {
			return err
		}
		shared = s.Sibling.list()
	}
	models := c.models(evict)
	candidates := c.evictable(evict)
	s.drop(func() (victims []*entry) {
		overCap := s.index.heldBytes() + need.capBytes - max(s.opts.CapBytes, s.Room.floorBytes)
		overDisk := s.index.owedBytes() + need.diskBytes + s.opts.HeadroomBytes - freeBytes
		if need.diskBytes == 0 {
			overDisk = 0
		}
		isShared := func(f retain.File) bool { return f.(*entry).renamed && shared[f.Slice().Hash] }
		defer c.beside(retain.Need{CapBytes: overCap, DiskBytes: overDisk, Evicts: evict, Models: models, Spared: spared, Shared: isShared}, true)(&victims)
		if overCap <= 0 && overDisk <= 0 {
			return nil // Looking for even one victim may mean passing every claimed slice.
		}
		for e := range candidates {
			freedBytes := e.writtenBytes()
			switch {
			case e.state == obsolete:
				continue
			case e.state == whole && spared(e.slice.Hash) && !s.Imports.importedLocked(e.slice.Hash):
				continue
			case e.state == filling:
				freedBytes = int64(e.slice.Bytes)
			case e.renamed && shared[e.slice.Hash] && overCap <= 0:
				continue
			case e.renamed && shared[e.slice.Hash]:
				freedBytes = 0
			}
			victims = append(victims, e)
			overCap -= int64(e.slice.Bytes)
			overDisk -= freedBytes
			if overCap <= 0 && overDisk <= 0 {
				break
			}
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
	return err
}

// writtenBytes estimates the disk space that a slice's file takes. The file is sparse, so only the
// chunks written so far count.
func (e *entry) writtenBytes() int64 {
	return min(int64(e.have.Union(e.unverified).Len())*int64(e.slice.ChunkBytes), int64(e.slice.Bytes))
}
