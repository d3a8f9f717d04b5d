package store

import (
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// Rescan takes in the finished files and the lists of imports that have appeared in a cache's folder, as they do when its drive is
// mounted late or comes back. It forgets the slices whose files have gone. Like Open, it reads no weights. It does nothing for a
// donor, which verifies such files first: see Checker.WatchFiles.
func (c *Cache) Rescan() {
	s := c.store
	if !s.opts.Evict || !s.Imports.adding.TryLock() {
		return
	}
	defer s.Imports.adding.Unlock()
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	folder := durable.IDOf(s.Dir())
	names := make(map[string]bool)
	err := s.disk.Visit(func(name string) { names[name] = true })
	isDonors := checkNotDonated(s.Dir()) != nil || checkApart(s.Dir(), s.opts.SiblingDir) != nil
	if err != nil || isDonors || (s.opts.MayTakeIn != nil && !s.opts.MayTakeIn()) {
		return
	}
	// Measuring the disk also locks a new folder, and fails if another store has it.
	if _, err := s.disk.FreeBytes(); err != nil {
		return
	}

	s.forget(func() (gone []*entry) {
		for e := range s.index.byState[whole].all() {
			if e.durable && !names[e.name()] {
				gone = append(gone, e)
			}
		}
		return gone
	})
	var lists []string
	foundSlices := false
	s.mu.Lock()
	c.listed = folder
	for _, name := range slices.Sorted(maps.Keys(names)) {
		switch slice, final, ok := parseName(name); {
		case ok && final && s.index.entries[slice.Hash] == nil && s.index.quarantined[slice.Hash] == nil:
			s.restoreWhole(slice)
			foundSlices = true
			s.watchers.announce(Event{slice.Hash, Stored})
		case strings.HasSuffix(name, indexSuffix) && !slices.ContainsFunc(s.Imports.tables, func(t *linkTable) bool { return t.name == name }):
			lists = append(lists, name)
		}
	}
	s.mu.Unlock()
	for _, name := range lists {
		_ = s.Imports.loadLinks(name) // One that cannot be read is tried again next time.
	}
	if foundSlices {
		c.loadKept()
	}
}

// rescanIfReplaced calls Rescan if the folder is not the one that was last listed.
func (c *Cache) rescanIfReplaced() {
	s := c.store
	folder := durable.IDOf(s.Dir())
	s.mu.Lock()
	replaced := folder != c.listed
	if replaced {
		c.listed = durable.FileID{} // Slices may be dropped while the folder is away, so even the same one is listed when it is back.
	}
	s.mu.Unlock()
	if replaced {
		c.Rescan()
	}
}
