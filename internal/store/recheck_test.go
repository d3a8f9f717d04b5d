package store

import (
	"os"
	"slices"
	"testing"
)

func TestACacheStopsOfferingWhatItHasLost(t *testing.T) {
	s, kept, overwritten := importTwo(t)
	deleted := newSample(3)
	mustAdd(t, s, deleted)
	want(t, s.Sync(t.Context()), nil)
	want(t, os.Remove(FileOf(s.Dir(), deleted.Slice).Path), nil)
	want(t, os.WriteFile(s.Imports.tables[0].Paths[0], slices.Concat(kept.data, deleted.data), 0o600), nil)
	s.Cache.Rescan()
	s.Imports.Relink()
	s.Imports.Recheck(t.Context())
	if !s.Has(kept.Hash) || s.Has(overwritten.Hash) || s.Has(deleted.Hash) {
		t.Errorf("the store offers %v, want only %v", s.List(), kept.Hash)
	}
}
