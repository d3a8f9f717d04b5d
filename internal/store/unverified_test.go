package store

import (
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func (x sample) chunks(numbers ...int) map[int][]byte {
	chunks := make(map[int][]byte)
	for _, number := range numbers {
		chunks[number] = x.run(number, 1).Bytes()
	}
	return chunks
}

func TestUnverifiedChunksOutlastARestartAndAreNeverRead(t *testing.T) {
	dir, x := t.TempDir(), newSample(1)
	s := openDir(t, dir, Options{})
	want(t, s.Unverified.Keep(x.Slice, x.chunks(0), false), nil)
	want(t, s.Unverified.Keep(x.Slice, x.chunks(1, 3), false), nil)
	for range 2 {
		_, err := s.Hashes(x.Slice)
		want(t, err, ErrMissing)
		_, err = s.ReadChunks(x.Slice, 0, 1, nil)
		want(t, err, ErrMissing)
		_, err = s.Put(x.run(2, 1))
		want(t, err, ErrMissing)
		if got := s.Unverified.Read(x.Slice); !s.Have(x.Hash).Empty() || !reflect.DeepEqual(got, x.chunks(0, 1, 3)) {
			t.Fatalf("the store has chunks %v, and %d that are unverified", s.Have(x.Hash), len(got))
		}
		want(t, s.Close(), nil)
		s = openDir(t, dir, Options{})
	}

	flipByte(t, FileOf(dir, x.Slice).Path+unfinishedSuffix, 0)
	if got := slices.Sorted(maps.Keys(s.Unverified.Read(x.Slice))); !slices.Equal(got, []int{1, 3}) {
		t.Errorf("with chunk 0 damaged, got chunks %v", got)
	}
	if have, err := s.Begin(x.hashes, false); err != nil || !have.Empty() || s.Unverified.Has(x.Hash) {
		t.Errorf("Begin gave %v and %v", have, err)
	}
	want(t, s.Unverified.Keep(x.Slice, map[int][]byte{0: make([]byte, x.ChunkBytes)}, false), nil)
	mustAdd(t, s, x)
	wantReadable(t, s, x)
}

func TestUnverifiedChunksKeepToTheCapAndGoFirst(t *testing.T) {
	dir := t.TempDir()
	wantFiles := func(count int) {
		t.Helper()
		if files, err := Survey(dir); err != nil || len(files) != count {
			t.Fatalf("there are %d files, want %d (%v)", len(files), count, err)
		}
	}
	s := openDir(t, dir, Options{CapBytes: 2 * sampleBytes, Evict: true})
	a, b, c := newSample(1), newSample(2), newSample(3)
	mustAdd(t, s, a)
	want(t, s.Unverified.Keep(b.Slice, b.chunks(0), false), nil)
	mustAdd(t, s, c)
	wantReadable(t, s, a)
	want(t, s.Unverified.Keep(b.Slice, b.chunks(0), false), ErrFull)
	wantFiles(2)

	want(t, s.Unverified.Keep(b.Slice, b.chunks(0), true), nil)
	_, err := s.Cache.Remove(map[manifest.Hash]bool{b.Hash: true})
	want(t, err, nil)
	wantFiles(1)

	s.Room.SetLimits(0, 0)
	for i := range 2 * maxAbandoned {
		x := newSample(10 + i)
		want(t, s.Unverified.Keep(x.Slice, x.chunks(0), false), nil)
	}
	wantFiles(1 + maxAbandoned)
}
