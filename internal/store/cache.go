package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// A Cache makes room in a store, as package retain decides. Unless Options.Evict is set, only abandoned slices make way.
type Cache struct {
	store *Store
	// refusedCap is the last cap that Options.CheckCap refused. Store.namesMu guards it.
	refusedCap int64
	// snapshotted holds the slices whose files a snapshot or a backup shared at snapshottedAt. Store.namesMu guards both.
	snapshotted   map[manifest.Hash]bool
	snapshottedAt time.Time
	// savingOrder is held while Options.OrderFile is written.
	savingOrder sync.Mutex

	// Store.mu guards the fields below.

	ledger *retain.Ledger
	// listed is the folder that the index was last filled from.
	listed durable.FileID
	// orderChanged means that a turn or a pull has held a slice since SaveOrder was last called.
	orderChanged bool
}

// Hold keeps slices for a reason until release is called. A slice can be held before it is in the store.
func (c *Cache) Hold(why retain.Hold, hashes ...manifest.Hash) (release func()) {
	s := c.store
	hashes = slices.Clone(hashes)
	s.mu.Lock()
	defer s.mu.Unlock()
	c.orderChanged = c.orderChanged || why.Lasts()
	for _, h := range hashes {
		c.ledger.Hold(why, h)
		if e := s.index.entries[h]; e != nil && why.IsUse(e.hidesUse) {
			s.index.byState[e.state].order.MoveToBack(e.element)
		}
	}
	return sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, h := range hashes {
			c.ledger.Release(why, h)
		}
	})
}

// PassThrough is for a task that is about to fetch slices which it needs only for a moment. The function that it returns evicts
// them again, except those that are held then, or that a turn or a pull has held meanwhile.
func (c *Cache) PassThrough(hashes ...manifest.Hash) (evict func()) {
	c.store.mu.Lock()
	defer c.store.mu.Unlock()
	c.ledger.Pass(hashes)
	return func() { c.evictAmong(hashes, retain.Cache.EndPass) }
}

// DropImported deletes the store's own copies of those of some slices that can be read from an imported file. The slices of kept
// versions stay, except those of the versions that the owner is giving up.
func (c *Cache) DropImported(hashes []manifest.Hash, givenUp ...*manifest.Manifest) {
	c.evictAmong(hashes, func(facts retain.Cache, hashes []manifest.Hash) []retain.Permit {
		return facts.Redundant(hashes, givenUp...)
	})
}

func (c *Cache) evictAmong(hashes []manifest.Hash, choose func(retain.Cache, []manifest.Hash) []retain.Permit) {
	s := c.store
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.delete(func() []retain.Permit { return choose(s.facts(), hashes) })
}

// Remove deletes slices for their owner, and forgets any imports of them. It returns how much disk space that has freed. It
// deletes nothing if any of them is held. A slice whose file cannot be deleted stays in the store. So do the slices of kept versions,
// except those of the versions that the owner is giving up.
func (c *Cache) Remove(hashes map[manifest.Hash]bool, givenUp ...*manifest.Manifest) (freedBytes int64, err error) {
	s := c.store
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	freeable := make(map[manifest.Hash]int64)
	for h := range hashes {
		freeable[h] = s.Room.FreeableBytes(h)
	}
	permitted := false
	removed := make(map[manifest.Hash]bool)
	_, undeleted := s.delete(func() (permits []retain.Permit) {
		permits, permitted = s.facts().Remove(maps.Keys(hashes), givenUp...)
		for _, p := range permits {
			removed[p.Hash()] = true
			freedBytes += freeable[p.Hash()]
		}
		return permits
	})
	if !permitted {
		return 0, ErrInUse
	}
	for _, f := range undeleted {
		err = f.err
		freedBytes -= freeable[f.slice.Hash]
		s.takeBack(f)
	}
	if err != nil {
		return freedBytes, err
	}
	// The lists of imports come last, since shortening one needs room on the disk.
	return freedBytes, s.Imports.forget(s.Imports.tables, removed)
}

// Trim evicts slices until the store is within its cap, or nothing more may go.
func (c *Cache) Trim() { c.free(c.need(true)) }

// FreeAbandoned is like Trim, but deletes only abandoned slices, and goes on until it has also deleted the given number of bytes.
func (c *Cache) FreeAbandoned(bytes int64) { c.free(retain.Need{CapBytes: bytes}) }

func (c *Cache) free(need retain.Need) {
	s := c.store
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	if c.checkCap() != nil {
		return
	}
	// After an error nothing has been deleted, and a later call tries again.
	_ = c.evict(func() []retain.Permit {
		need.CapBytes = max(need.CapBytes, s.index.heldBytes()-s.opts.CapBytes)
		permits, _ := s.facts().Evict(need)
		return permits
	})
}

// need returns a need for no room yet. It evicts whole slices if both evict and Options.Evict allow that.
func (c *Cache) need(evict bool) retain.Need {
	opts := &c.store.opts
	need := retain.Need{Evicts: evict && opts.Evict}
	if need.Evicts && opts.Models != nil {
		need.Models = opts.Models()
	}
	return need
}

// checkCap returns an error if the store is over a cap that Options.CheckCap refuses, and logs that once
// for each cap. The caller must hold Store.namesMu.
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

// A footprint is the space that a new slice needs, under the store's cap and on the disk. The two differ
// for a hard link, which counts against the cap but takes no disk space.
type footprint struct{ capBytes, diskBytes int64 }

// MakeRoom evicts as Begin would for all the wanted slices, but leaves alone the whole slices for which
// spared returns true. The caller can then store the wanted ones without evicting. The function spared
// must not use the store.
func (c *Cache) MakeRoom(wanted []manifest.Slice, spared func(manifest.Hash) bool) error {
	return c.inSteps(func() error { return c.makeRoomFor(wanted, spared) })
}

func (c *Cache) makeRoomFor(wanted []manifest.Slice, spared func(manifest.Hash) bool) error {
	s := c.store
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	shared := s.Sibling.list()
	var need footprint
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
	return c.makeRoom(need, true, spared)
}

// AddSparing is like Store.Add, but evicts as MakeRoom does.
func (c *Cache) AddSparing(slice manifest.Slice, data []byte, spared func(manifest.Hash) bool) error {
	if err := c.MakeRoom([]manifest.Slice{slice}, spared); err != nil {
		return err
	}
	return c.store.add(slice, data, false)
}

// errMeasureAgain means that makeRoom must see what its deletions have freed before it goes on.
var errMeasureAgain = fmt.Errorf("%w yet", ErrFull)

// inSteps calls try, which may call makeRoom, for as long as that has more to do. The caller must hold none of the store's locks.
func (c *Cache) inSteps(try func() error) error {
	for {
		c.store.Room.Settle()
		if err := try(); !errors.Is(err, errMeasureAgain) {
			return err
		}
	}
}

// snapshotListingAge is for how long Cache.snapshotted is relied on.
const snapshotListingAge = 10 * time.Second

// makeRoom evicts enough for some new slices to fit, or as much as it can before it returns errMeasureAgain. If enough may not go, it
// evicts nothing and returns ErrFull. The function spared may be nil. The caller must hold Store.namesMu.
func (c *Cache) makeRoom(added footprint, evict bool, spared func(manifest.Hash) bool) error {
	s := c.store
	freeBytes, err := s.Room.freeBytes()
	if err != nil {
		return err
	}
	need := c.need(evict)
	need.Spared = spared
	if time.Since(c.snapshottedAt) > snapshotListingAge {
		c.snapshotted = nil
	}
	stuck := s.Room.meter.stuckWithin(stuckPause)
	if need.Evicts {
		if err := c.checkCap(); err != nil {
			return err
		}
		shared := s.Sibling.list()
		need.Shared = func(f retain.File) bool {
			return f.(*entry).renamed && (stuck || shared[f.Slice().Hash] || c.snapshotted[f.Slice().Hash])
		}
	}
	plan := func() (permits []retain.Permit, left retain.Need) {
		need.CapBytes = s.index.heldBytes() + added.capBytes - max(s.opts.CapBytes, s.Room.floorBytes)
		if added.diskBytes > 0 {
			need.DiskBytes = s.index.owedBytes() + added.diskBytes + s.opts.HeadroomBytes - freeBytes
		}
		return s.facts().Evict(need)
	}
	s.mu.Lock()
	victims, _ := plan()
	s.mu.Unlock()
	if need.DiskBytes > 0 {
		c.lookForSnapshot(victims)
	}
	unrecorded := c.evict(func() []retain.Permit {
		switch permits, left := plan(); {
		case left.Met():
			if step := s.index.firstStep(permits); need.DiskBytes > 0 && len(step) < len(permits) {
				err = errMeasureAgain
				return step
			}
			return permits
		case left.CapBytes > 0:
			err = fmt.Errorf("%w: the store has reached its size limit of %d bytes", ErrFull, s.opts.CapBytes)
		case s.Room.meter.stuckWithin(freeingPatience):
			err = errMeasureAgain
			return nil
		default:
			err = fmt.Errorf("%w: the disk has only %d bytes free, and %d bytes must be left for other programs", ErrFull, freeBytes, s.opts.HeadroomBytes)
			if stuck || len(c.snapshotted) > 0 {
				err = fmt.Errorf("%w; deleting other weights would not free enough, as when a snapshot or a backup holds their files", err)
			}
		}
		err = BlameKept(err, s.index.kept, s.index.keptBytes)
		return nil
	})
	return cmp.Or(unrecorded, err)
}

// evict deletes the slices that plan permits, as Store.delete does. A slice that stays only because a turn holds it would show what that
// turn has used. So if its use is to be hidden, it is first treated as one that the turn has added.
func (c *Cache) evict(plan func() []retain.Permit) error {
	s := c.store
	for {
		var telling []*entry
		s.delete(func() []retain.Permit {
			permits := plan()
			for _, f := range s.facts().SparedForTurns(permits) {
				if e := f.(*entry); e.hidesUse {
					telling = append(telling, e)
					permits = nil
				}
			}
			return permits
		})
		if len(telling) == 0 {
			return nil
		}
		for _, e := range telling {
			if err := s.opts.BeforeAdd(e.slice.Hash); err != nil {
				return err
			}
			s.mu.Lock()
			e.hidesUse = false
			s.mu.Unlock()
		}
	}
}

// firstStep returns as many of some permits as may be used before the disk is measured again.
func (x *index) firstStep(permits []retain.Permit) []retain.Permit {
	bytes := 0
	for i, p := range permits {
		if bytes >= maxUnfreedBytes {
			return permits[:i]
		}
		bytes += x.entries[p.Hash()].slice.Bytes
	}
	return permits
}

// lookForSnapshot fills in c.snapshotted if any of the files that are about to go turns out to be shared. The caller must hold
// Store.namesMu.
func (c *Cache) lookForSnapshot(victims []retain.Permit) {
	s := c.store
	isShared := func(h manifest.Hash) bool {
		slice, found := s.Find(h)
		return found && s.Room.meter.isShared(fileName(slice, true))
	}
	isNews := func(p retain.Permit) bool { return !c.snapshotted[p.Hash()] && isShared(p.Hash()) }
	if !slices.ContainsFunc(victims, isNews) {
		return
	}
	c.snapshotted = make(map[manifest.Hash]bool)
	for _, h := range s.List() {
		if isShared(h) {
			c.snapshotted[h] = true
		}
	}
	c.snapshottedAt = time.Now()
}
