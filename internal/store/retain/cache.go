package retain

import (
	"container/list"
	"iter"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A File is a slice's own file in a store.
type File interface {
	Slice() manifest.Slice
	// DiskBytes returns how much of the disk the file has taken or reserved.
	DiskBytes() int64
	// Optional reports whether an unfinished slice was begun only because there was room to spare.
	Optional() bool
}

// Files answers questions about a store's slices, with no I/O.
type Files interface {
	// Whole reports whether all of a slice can be read.
	Whole(manifest.Hash) bool
	// Imported reports whether a slice can be read from one of the user's files, so that deleting its own file loses nothing.
	Imported(manifest.Hash) bool
}

// Cache is the facts about a store that needs room. Its permits must be used before any of those facts changes.
type Cache struct {
	Files
	Ledger *Ledger
	Kept   Kept
	// Abandoned, Filling and Finished list each File that is in that state, least recently used first. Evict may move dense and
	// kept slices further back in Finished.
	Abandoned, Filling, Finished *list.List
}

// A Need says how much room is lacking, and what may be evicted for it.
type Need struct {
	// CapBytes is lacking under the store's cap, and DiskBytes on its disk.
	CapBytes, DiskBytes int64
	// Evicts allows other slices than abandoned ones to go. It is never set for a donor.
	Evicts bool
	// Models are those whose slices may be in the store, so that each one's dense weights go after its experts.
	Models []*manifest.Manifest
	// Spared, if it is set, reports whether a whole slice is the owner's, when the room is for a guest.
	Spared func(manifest.Hash) bool
	// Shared, if it is set, reports whether the same owner's donor has a hard link to a file, whose deletion then frees no disk.
	Shared func(File) bool
}

// Met reports whether no room is lacking.
func (n Need) Met() bool { return n.CapBytes <= 0 && n.DiskBytes <= 0 }

// Evict returns permits for as few slices as meet a need, or for all that may go, and what is then still lacking.
func (c Cache) Evict(need Need) (permits []Permit, left Need) {
	if need.Met() {
		return nil, need // Looking for even one slice may mean passing every held one.
	}
	for f := range c.evictable(need) {
		freesDisk := need.Shared == nil || !need.Shared(f)
		if freesDisk {
			need.DiskBytes -= f.DiskBytes()
		} else if need.CapBytes <= 0 {
			continue
		}
		need.CapBytes -= int64(f.Slice().Bytes)
		permits = append(permits, outright(f.Slice().Hash, Copy))
		if need.Met() {
			break
		}
	}
	return permits, need
}

// evictable yields the files that may go, starting with the first to go.
func (c Cache) evictable(need Need) iter.Seq[File] {
	return func(yield func(File) bool) {
		for el := c.Abandoned.Front(); el != nil; el = el.Next() {
			if !yield(el.Value.(File)) {
				return
			}
		}
		if !need.Evicts {
			return
		}
		// The kept slices that this search passes go to the back, or every search would have to pass them all.
		var kept []*list.Element
		defer func() {
			for _, el := range kept {
				c.Finished.MoveToBack(el)
			}
		}()
		dense := denseLast{cache: c, models: need.Models, settled: make(map[*manifest.Manifest]bool)}
		for _, pass := range []struct {
			order *list.List
			rank  Hold
		}{{c.Finished, unheld}, {c.Filling, unheld}, {c.Finished, Turn}, {c.Finished, Pull}} {
			// passed is the last element that has been dealt with. Those after it may be moved further back.
			var passed *list.Element
			for el := pass.order.Front(); el != nil; el = after(pass.order, passed) {
				f := el.Value.(File)
				hash := f.Slice().Hash
				goes := c.Ledger.rank(hash) == pass.rank && !c.pinned(hash)
				if pass.order == c.Filling {
					goes = goes && f.Optional()
				} else if goes && c.Kept.Covers(hash) {
					goes = false
					kept = append(kept, el)
				} else if goes && !c.Imported(hash) {
					if dense.postpone(el) {
						continue
					}
					goes = need.Spared == nil || !need.Spared(hash)
				}
				if goes && !yield(f) {
					return
				}
				passed = el
			}
		}
	}
}

// pinned reports whether a slice's own file is being read. It need not be if the slice lies in an imported file too.
func (c Cache) pinned(hash manifest.Hash) bool {
	return c.Ledger.counts[hash][Pin] > 0 && !c.Imported(hash)
}

// after returns the element that follows one, or the first if that is nil.
func after(order *list.List, el *list.Element) *list.Element {
	if el == nil {
		return order.Front()
	}
	return el.Next()
}

// EndPass returns permits for those of the slices given to Ledger.Pass that are whole, that nothing holds or keeps, and that
// nobody has wanted meanwhile.
func (c Cache) EndPass(hashes []manifest.Hash) (permits []Permit) {
	for _, hash := range hashes {
		unwanted := c.Ledger.passing[hash] && !c.Ledger.held(hash)
		if unwanted && c.Whole(hash) && !c.Kept.Covers(hash) {
			permits = append(permits, outright(hash, Copy))
		}
		delete(c.Ledger.passing, hash)
	}
	return permits
}

// Redundant returns permits for the own files of those of some slices that lie in imported files too. It leaves out the slices of
// kept versions, except those that the owner is giving up.
func (c Cache) Redundant(hashes []manifest.Hash, givenUp ...*manifest.Manifest) (permits []Permit) {
	kept := c.Kept.Without(givenUp...)
	for _, hash := range hashes {
		if c.Imported(hash) && !kept.Covers(hash) {
			permits = append(permits, outright(hash, Copy))
		}
	}
	return permits
}

// Remove returns permits for slices that the owner has said to delete. It leaves out the slices of kept versions, except those that
// the owner is giving up. If a task holds any of the rest, it returns none, and false.
func (c Cache) Remove(hashes iter.Seq[manifest.Hash], givenUp ...*manifest.Manifest) (permits []Permit, ok bool) {
	kept := c.Kept.Without(givenUp...)
	for hash := range hashes {
		if kept.Covers(hash) {
			continue
		}
		if c.Ledger.held(hash) {
			return nil, false
		}
		permits = append(permits, outright(hash, Copy|DamagedFile))
	}
	return permits, true
}
