package store

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A volunteer that both donates and chats has two stores, which are each other's sibling. A slice that both hold is
// one file with a hard link in each folder. A finished file is never written again, and a store only ever removes
// its own names, so nothing that one store does can cost the other a copy. Each counts the slice against its own
// cap, because either may become the file's only owner.

const (
	// sharingSuffix marks a new hard link that is about to replace a duplicate.
	sharingSuffix = ".sharing"
	// siblingListingAge is how old the listing behind SiblingHas may be.
	siblingListingAge = time.Second
)

// siblingListing remembers which finished slices the sibling's folder had a moment ago.
type siblingListing struct {
	mu     sync.Mutex
	readAt time.Time
	slices map[manifest.Hash]bool
}

// SiblingHas reports whether Adopt is likely to find a slice. It is only a hint, and may list the sibling's folder.
func (s *Store) SiblingHas(h manifest.Hash) bool {
	if s.opts.SiblingDir == "" {
		return false
	}
	listing := &s.sibling
	listing.mu.Lock()
	defer listing.mu.Unlock()
	if time.Since(listing.readAt) > siblingListingAge {
		files, _ := Survey(s.opts.SiblingDir) // a folder that cannot be read has nothing to give
		listing.slices = make(map[manifest.Hash]bool, len(files))
		for _, f := range files {
			if f.Final {
				listing.slices[f.Slice.Hash] = true
			}
		}
		listing.readAt = time.Now()
	}
	return listing.slices[h]
}

// Adopt takes a slice from the sibling, after checking every byte of it, and reports whether the slice is now whole here.
// It may evict as Begin does. Where the disk has no hard links, it makes a copy.
func (s *Store) Adopt(slice manifest.Slice, evict bool) bool {
	if s.Has(slice.Hash) {
		return true
	}
	theirs := FileOf(s.opts.SiblingDir, slice)
	if s.opts.SiblingDir == "" || theirs.Verify() != nil {
		return false
	}
	if s.addHardLink(theirs, evict) == nil {
		return true
	}
	data, err := os.ReadFile(theirs.Path)
	return err == nil && len(data) > slice.Bytes && s.add(slice, data[:slice.Bytes], evict) == nil
}

// addHardLink gives the sibling's file its final name here at once. Under an unfinished name, it might be written to.
func (s *Store) addHardLink(theirs File, evict bool) error {
	slice := theirs.Slice
	s.naming.Lock()
	defer s.naming.Unlock()
	if s.Has(slice.Hash) {
		return nil
	}
	name := fileName(slice, true)
	if err := s.disk.Link(theirs.Path, name); err != nil {
		return err
	}
	s.drop(func() []*entry { return []*entry{s.entries[slice.Hash]} }) // it may have been begun
	if err := s.makeRoom(room{capBytes: int64(slice.Bytes)}, evict && s.opts.Evict); err != nil {
		s.unlink(name)
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.finishLocked(&entry{slice: slice, have: allChunks(slice), renamed: true})
	return nil
}

// Deduplicate replaces each of this store's files of which the sibling has a sound copy with a hard link to that.
// Two copies arise when both stores fetch a slice at once. Only a cache should call it, so that a donated file is never replaced.
func (s *Store) Deduplicate(ctx context.Context) {
	for _, hash := range s.List() {
		if ctx.Err() != nil {
			return
		}
		if s.SiblingHas(hash) {
			s.deduplicate(hash)
		}
	}
}

func (s *Store) deduplicate(hash manifest.Hash) {
	s.mu.Lock()
	e := s.entries[hash]
	ownFile := e != nil && e.durable && e.link == nil
	s.mu.Unlock()
	if !ownFile || s.shares(e.slice) {
		return
	}
	// The link comes first, so that a disk without hard links is not read for nothing.
	theirs := FileOf(s.opts.SiblingDir, e.slice)
	name := fileName(e.slice, true)
	defer s.unlink(name + sharingSuffix)
	if s.disk.Link(theirs.Path, name+sharingSuffix) != nil || theirs.Verify() != nil {
		return
	}
	s.naming.Lock()
	defer s.naming.Unlock()
	if s.Durable(hash) && s.disk.Rename(name+sharingSuffix, name) == nil {
		s.forgetHandle(hash) // an open file would keep the duplicate's room taken
	}
}

// shares reports whether this store's file of a slice is also the sibling's.
func (s *Store) shares(slice manifest.Slice) bool {
	if s.opts.SiblingDir == "" {
		return false
	}
	ours, err := s.disk.Stat(fileName(slice, true))
	if err != nil {
		return false
	}
	theirs, err := os.Stat(FileOf(s.opts.SiblingDir, slice).Path)
	return err == nil && os.SameFile(ours, theirs)
}

// FreeableBytes returns how much of the disk Remove would give back.
// That is nothing for a slice that lies in an imported file, or that the sibling shares.
func (s *Store) FreeableBytes(h manifest.Hash) int64 {
	s.mu.Lock()
	e := s.entries[h]
	if e == nil || e.link != nil {
		s.mu.Unlock()
		return 0
	}
	bytes := e.writtenBytes()
	s.mu.Unlock()
	if s.shares(e.slice) {
		return 0
	}
	return bytes
}

// SharedWith reports whether the store in siblingDir has this very file, so that deleting it would free nothing.
func (f File) SharedWith(siblingDir string) bool {
	ours, err := os.Stat(f.Path)
	if err != nil {
		return false
	}
	theirs, err := os.Stat(FileOf(siblingDir, f.Slice).Path)
	return err == nil && os.SameFile(ours, theirs)
}
