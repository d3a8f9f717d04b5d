package store

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// Keep adds some versions to those that the owner keeps. The caller must record that for Options.LoadKept.
func (c *Cache) Keep(versions ...*manifest.Manifest) {
	// Waiting for a deletion in progress means that whatever the store has on return stays.
	c.store.namesMu.Lock()
	defer c.store.namesMu.Unlock()
	c.changeKept(versions, nil)
}

// StopKeeping lets a version's slices be evicted again.
func (c *Cache) StopKeeping(version *manifest.Manifest) { c.changeKept(nil, retain.Kept{version}) }

// loadKept is called whenever slices have been found in the folder, before any of them can be evicted.
func (c *Cache) loadKept() {
	if s := c.store; s.opts.LoadKept != nil {
		c.changeKept(s.opts.LoadKept(s.Dir(), s.Imports.locate), nil)
	}
}

func (c *Cache) changeKept(added, removed retain.Kept) {
	c.store.mu.Lock()
	defer c.store.mu.Unlock()
	x := &c.store.index
	x.kept = append(x.kept.Without(slices.Concat(added, removed)...), added...)
	x.keptBytes = 0
	for e := range x.byState[whole].all() {
		x.keptBytes += x.keptBytesOf(e)
	}
}

// Kept returns the versions that the owner keeps.
func (c *Cache) Kept() retain.Kept {
	c.store.mu.Lock()
	defer c.store.mu.Unlock()
	return c.store.index.kept
}

// KeptBytes returns how much room the whole slices of the kept versions take. No other slice can have that room.
func (r *Room) KeptBytes() int64 {
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	return r.store.index.keptBytes
}

// BlameKept adds to an error about room what the owner can do about the kept versions, if they take any.
func (r *Room) BlameKept(err error) error {
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	return BlameKept(err, r.store.index.kept, r.store.index.keptBytes)
}

// BlameKept is like Room.BlameKept, for a store that need not be open.
func BlameKept(err error, kept retain.Kept, keptBytes int64) error {
	if keptBytes == 0 {
		return err
	}
	var names []string
	for _, m := range kept {
		names = append(names, fmt.Sprintf("%s@%.12s", m.Name(), m.Hash())) // Only this name reaches a version of another swarm.
	}
	slices.Sort(names)
	return fmt.Errorf("%w; the models that this machine keeps (%s) take %v, and only `kestrel rm` deletes them, as in `kestrel rm %s`",
		err, strings.Join(names, ", "), units.Bytes(keptBytes), names[0])
}

// NeedsNoRoom returns a function that reports whether a slice takes none of the room that chats share: it lies in an imported file,
// or is part of a kept version.
func (r *Room) NeedsNoRoom() func(manifest.Hash) bool {
	kept := r.store.Cache.Kept()
	return func(h manifest.Hash) bool { return kept.Covers(h) || r.store.Imports.Imported(h) }
}

// keptBytesOf returns how much an entry adds to index.keptBytes.
func (x *index) keptBytesOf(e *entry) int64 {
	if e.state != whole || !x.kept.Covers(e.slice.Hash) {
		return 0
	}
	return int64(e.slice.Bytes)
}
