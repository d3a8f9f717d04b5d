package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

func TestASliceThatStaysOnlyForASecretTurnCountsAsAddedByIt(t *testing.T) {
	dir := t.TempDir()
	opts := Options{Evict: true, OrderFile: filepath.Join(t.TempDir(), "order")}
	s := openDir(t, dir, opts)
	var hashes []manifest.Hash
	for i := range 4 {
		mustAdd(t, s, newSample(i))
		hashes = append(hashes, newSample(i).Hash)
	}
	s.Cache.Hold(retain.Pull, hashes...)()
	want(t, s.Close(), nil)

	var added []manifest.Hash
	opts.HideUse = true
	opts.CapBytes = 3 * sampleBytes
	opts.BeforeAdd = func(h manifest.Hash) error {
		added = append(added, h)
		return nil
	}
	s = openDir(t, dir, opts)
	defer s.Cache.Hold(retain.Turn, hashes[0], hashes[3])()
	s.Cache.Trim()
	// The newest slice would have stayed in any case.
	if !slices.Equal(added, hashes[:1]) || !s.Has(hashes[0]) || s.Has(hashes[1]) {
		t.Errorf("%d slices count as added, and %d are left", len(added), len(s.List()))
	}
}

func TestAnUnfinishedSliceIsNotContinuedUnnoticed(t *testing.T) {
	dir, begun, unverified := t.TempDir(), newSample(1), newSample(2)
	s := openDir(t, dir, Options{})
	want(t, add(s, begun, 1), nil)
	want(t, s.Unverified.Keep(unverified.Slice, unverified.chunks(0), false), nil)
	want(t, s.Close(), nil)

	refusal := errors.New("refused")
	s = openDir(t, dir, Options{BeforeAdd: func(manifest.Hash) error { return refusal }})
	want(t, add(s, begun, begun.Chunks()), refusal)
	want(t, s.Unverified.Keep(unverified.Slice, unverified.chunks(1), false), refusal)
	if s.Have(begun.Hash) != manifest.ChunkRange(0, 1) || len(s.Unverified.Read(unverified.Slice)) != 1 {
		t.Error("a slice has changed")
	}
}

func TestAnEarlierVersionsUnfinishedMoveIsKnownByItsFile(t *testing.T) {
	x := newSample(1)
	for start, unfinished := range map[string]int{"GGUF": 0, "\x00\x00\x00\x00": 1} {
		dir := t.TempDir()
		path := filepath.Join(t.TempDir(), "model.gguf")
		want(t, os.WriteFile(path, append([]byte(start), x.data...), 0o600), nil)
		info, err := os.Stat(path)
		want(t, err, nil)
		link := Link{Hashes: x.hashes, Extents: []manifest.Extent{{Offset: 4, Length: sampleBytes}}}
		want(t, openDir(t, dir, Options{}).Imports.Link([]string{path}, []os.FileInfo{info}, []Link{link}), nil)
		if found, err := SurveyUnfinished(dir); err != nil || len(found) != unfinished {
			t.Errorf("a file that begins with %q has %d slices of an unfinished move: %v", start, len(found), err)
		}
	}
}
