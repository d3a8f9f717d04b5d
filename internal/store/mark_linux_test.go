package store

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestOneFileIsOneCopyWhoeverHasIt(t *testing.T) {
	x := newSample(1)
	path := filepath.Join(t.TempDir(), "model")
	want(t, os.WriteFile(path, x.data, 0o600), nil)
	var donors []*LentFiles
	for range 2 {
		donor, cache, _, _ := siblings(t, 10)
		want(t, cache.Imports.Link([]string{path}, nil, []Link{linkAt(x, 0)}), nil)
		donors = append(donors, NewLentFiles(donor, func(manifest.Hash) bool { return true }, func() bool { return true }))
	}
	wantCopies := func(when string, wanted int) {
		t.Helper()
		copies := 0
		for _, lent := range slices.Repeat(donors, 2) {
			lent.Refresh(t.Context())
		}
		for _, lent := range donors {
			copies += len(lent.store.List())
		}
		if copies != wanted {
			t.Errorf("%s, the file counts as %d copies", when, copies)
		}
	}
	wantCopies("with two donors", 1)
	foreign, err := (&openSource{Source: Source{Paths: []string{path}}, mark: seedMark(catalog.Key{1})}).openPaths()
	want(t, err, nil)
	defer foreign.close()
	wantCopies("beside another swarm's seed", 1)
	seed := &openSource{Source: Source{Paths: []string{path}}, mark: seedMark(catalog.Key{})}
	files, err := seed.openPaths()
	want(t, err, nil)
	wantCopies("while a seed serves it", 0)
	files.close()
	wantCopies("once the seed has stopped", 1)
	for i, paused := range donors {
		paused.Absent = func() bool { return true }
		paused.Refresh(t.Context())
		if donors[1-i].Refresh(t.Context()); !donors[1-i].store.Has(x.Hash) {
			t.Error("a paused donor keeps the file from the other")
		}
		paused.Absent = nil
	}
}

func TestDonorsWhoseFoldersHaveOnePathHaveDifferentMarks(t *testing.T) {
	s := openDir(t, t.TempDir(), Options{})
	first, second := &LentFiles{store: s, Donor: wire.PeerID{1}}, &LentFiles{store: s, Donor: wire.PeerID{2}}
	if first.ownMark() == second.ownMark() {
		t.Error("neither would yield to the other")
	}
}
