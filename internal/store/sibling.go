package store

import (
	"context"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A volunteer that both donates and chats has two stores, and each is called the other's sibling. A
// slice that both hold is one file, with a hard link in each folder. A finished file is never
// written again, and a store removes only its own links, so neither store can destroy the other's
// copy. Each store counts the slice against its own cap, because either may become the file's only
// owner.

const (
	// sharingSuffix ends the temporary name of a new hard link that is about to replace a duplicate
	// file.
	sharingSuffix = ".sharing"
	// siblingListingAge is the least time for which SiblingHas relies on one listing of the sibling store's folder.
	// After that it lists the folder again if that has changed.
	siblingListingAge = time.Second
	// siblingListingShare bounds the part of the time that is spent listing a large folder: one part in so many.
	siblingListingShare = 20
	// timeGranularity is how coarse a file system's times can be.
	timeGranularity = 2 * time.Second
)

// A Sibling is a store's view of the same volunteer's other store.
type Sibling struct {
	store *Store
	// dir is the other store's folder. It is empty if there is no other store.
	dir string

	mu sync.Mutex
	// finished is the set of finished slices that the folder held at the time listedAt.
	finished map[manifest.Hash]bool
	listedAt time.Time
	// folder describes the folder as it was just before that listing.
	folder fs.FileInfo
	// dueAt is when the folder is next looked at.
	dueAt time.Time
}

// Has reports whether the sibling store recently held a slice, so that Adopt is likely to
// succeed. The answer is only a hint, and finding it may mean listing the sibling's folder.
func (sib *Sibling) Has(h manifest.Hash) bool { return sib.list()[h] }

// list returns the finished slices that the sibling store recently held. The set is never changed.
func (sib *Sibling) list() map[manifest.Hash]bool {
	if sib.dir == "" {
		return nil
	}
	sib.mu.Lock()
	defer sib.mu.Unlock()
	if time.Now().Before(sib.dueAt) {
		return sib.finished
	}
	began := time.Now()
	folder, _ := os.Stat(sib.dir) // It is nil if the folder is missing.
	// A change in the same tick as the last one would leave the folder's time as it was.
	unchanged := folder != nil && sameVersion(folder, sib.folder) && sib.listedAt.Sub(folder.ModTime()) > timeGranularity
	if !unchanged {
		sib.finished = make(map[manifest.Hash]bool, len(sib.finished))
		err := VisitFiles(sib.dir, func(f File) {
			if f.Final {
				sib.finished[f.Slice.Hash] = true
			}
		})
		if err != nil { // The folder is listed again next time.
			folder = nil
		}
		sib.folder = folder
		sib.listedAt = began
	}
	sib.dueAt = time.Now().Add(max(siblingListingAge, siblingListingShare*time.Since(began)))
	return sib.finished
}

// Adopt adds a slice to this store by making a hard link to the sibling store's file, after
// verifying every byte of it. On a disk without hard links, it copies the file. It reports whether
// the slice is now whole in this store. It may evict other slices, as Begin does. A file of this
// store's own that could not be read earlier is tried first, and a running Copy is waited for.
func (sib *Sibling) Adopt(slice manifest.Slice, evict bool) bool {
	s := sib.store
	if s.Imports.awaitCopy(slice.Hash) || s.Quarantine.reread(slice.Hash) {
		return true
	}
	theirs := FileOf(s.opts.SiblingDir, slice)
	if s.opts.SiblingDir == "" || theirs.Verify() != nil {
		return false
	}
	if sib.addHardLink(theirs, evict) == nil {
		return true
	}
	data, err := os.ReadFile(theirs.Path)
	if err != nil || len(data) <= slice.Bytes {
		return false
	}
	return s.add(slice, data[:slice.Bytes], evict) == nil
}

// addHardLink links the sibling store's file into this store's folder. The link gets its final name
// at once, because a file with an unfinished name might be written to.
func (sib *Sibling) addHardLink(theirs File, evict bool) error {
	s := sib.store
	slice := theirs.Slice
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	if s.Has(slice.Hash) {
		return nil
	}
	if err := s.opts.BeforeAdd(slice.Hash); err != nil {
		return err
	}
	name := fileName(slice, true)
	if err := s.disk.Link(theirs.Path, name); err != nil {
		return err
	}
	// Drop any unfinished copy of the slice that this store had begun.
	s.drop(func() []*entry { return []*entry{s.index.entries[slice.Hash]} })
	if err := s.Cache.makeRoom(footprint{capBytes: int64(slice.Bytes)}, evict, nil); err != nil {
		s.discardFile(name)
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.commits.enqueueLocked(&entry{slice: slice, have: allChunks(slice), renamed: true})
	return nil
}

// Deduplicate frees disk space: wherever both stores have their own copy of a slice, it replaces
// this store's file with a hard link to the sibling's, after verifying that. Two copies arise when
// both stores fetch a slice at once. Only a chatter's cache should call it, so that a donated file
// is never replaced.
func (sib *Sibling) Deduplicate(ctx context.Context) {
	for hash := range sib.store.All {
		if ctx.Err() != nil {
			return
		}
		if sib.Has(hash) {
			sib.deduplicate(hash)
		}
	}
}

func (sib *Sibling) deduplicate(hash manifest.Hash) {
	s := sib.store
	e := s.entryIf(hash, (*entry).hasDurableFile)
	if e == nil || FileOf(s.Dir(), e.slice).SharedWith(sib.dir) {
		return
	}
	// Make the link before verifying the file, so that nothing is read on a disk that has no hard
	// links.
	theirs := FileOf(s.opts.SiblingDir, e.slice)
	name := fileName(e.slice, true)
	defer s.discardFile(name + sharingSuffix)
	if s.disk.Link(theirs.Path, name+sharingSuffix) != nil || theirs.Verify() != nil {
		return
	}
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	if s.Durable(hash) && s.disk.Rename(name+sharingSuffix, name) == nil {
		// Close the old file, because its disk space is not freed while it is open.
		s.forgetHandle(hash)
	}
}

// FreeableBytes returns how much disk space removing a slice would free. It returns zero for a
// slice that lies in an imported file, or whose file the sibling store, a backup or a snapshot shares, and for every slice while
// deletions are seen to free nothing.
func (r *Room) FreeableBytes(h manifest.Hash) int64 {
	s := r.store
	s.mu.Lock()
	e := s.index.entries[h]
	if e == nil || e.link != nil {
		s.mu.Unlock()
		return 0
	}
	bytes := e.writtenBytes()
	name := e.name()
	s.mu.Unlock()
	if r.meter.isShared(name) || r.meter.stuckWithin(stuckPause) {
		return 0
	}
	return bytes
}

// SharedWith reports whether the store in siblingDir has a hard link to this file, in which case
// deleting the file would free no disk space.
func (f File) SharedWith(siblingDir string) bool {
	return durable.SameFile(f.Path, FileOf(siblingDir, f.Slice).Path)
}
