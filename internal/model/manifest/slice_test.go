package manifest_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func TestVerify(t *testing.T) {
	data := []byte("aaaabbbbccccdd")
	hashes := manifest.Cut(data, 4)
	for _, c := range []struct {
		name  string
		first int
		data  string
		// want is the set of chunks that are verified. It is empty if the data must be refused.
		want manifest.ChunkSet
	}{
		{"one chunk", 1, "bbbb", manifest.ChunkRange(1, 1)},
		{"a run to the short last chunk", 2, "ccccdd", manifest.ChunkRange(2, 2)},
		{name: "corrupt", first: 1, data: "bbbx"},
		{name: "corrupt late in a run", data: "aaaabbbbcccx"},
		{name: "swapped", first: 2, data: "bbbb"},
		{name: "truncated", data: "aaaabb"},
		{name: "oversized", first: 3, data: "dd\x00\x00"},
		{name: "empty"},
		{name: "past the end", first: 4, data: "dd"},
		{name: "before the start", first: -1, data: "aaaa"},
	} {
		t.Run(c.name, func(t *testing.T) {
			run, err := hashes.Verify(c.first, []byte(c.data))
			if run.Chunks() != c.want || errors.Is(err, manifest.ErrMismatch) != c.want.Empty() {
				t.Errorf("got chunks %v and error %v, want chunks %v", run.Chunks(), err, c.want)
			}
		})
	}
	if _, err := (manifest.ChunkHashes{}).Verify(0, nil); err == nil {
		t.Error("the zero ChunkHashes verified something")
	}
}

func TestVerifyHashes(t *testing.T) {
	hashes := manifest.Cut([]byte("aaaabbbb"), 4)
	raw := hashes.Bytes()
	if _, err := hashes.Slice().VerifyHashes(raw); err != nil {
		t.Fatal(err)
	}
	for name, bad := range map[string][]byte{
		"none": nil, "short": raw[:32], "long": slices.Concat(raw, raw), "reordered": slices.Concat(raw[32:], raw[:32]),
	} {
		if _, err := hashes.Slice().VerifyHashes(bad); !errors.Is(err, manifest.ErrMismatch) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func FuzzVerify(f *testing.F) {
	data := []byte("the quick brown fox")
	hashes := manifest.Cut(data, 4)
	f.Add(1, data[4:12])
	f.Fuzz(func(t *testing.T, first int, claimed []byte) {
		if run, err := hashes.Verify(first, claimed); err == nil {
			offset, length := hashes.Slice().Span(first, run.Chunks().Len())
			if !bytes.Equal(run.Bytes(), data[offset:offset+length]) {
				t.Errorf("%q passed as the chunks from %d", claimed, first)
			}
		}
	})
}

func TestNextRun(t *testing.T) {
	set := manifest.ChunkRange(3, 2).Union(manifest.ChunkRange(60, 10)).Union(manifest.ChunkRange(254, 2))
	for _, c := range []struct {
		set                          manifest.ChunkSet
		from, maxCount, first, count int
	}{
		{set, 0, 9, 3, 2},
		{set, 5, 99, 60, 10},
		{set, 62, 4, 62, 4},
		{set, 70, 9, 254, 2},
		{set, 256, 9, 3, 2},
		{manifest.ChunkSet{}, 7, 9, 0, 0},
	} {
		if first, count := c.set.NextRun(c.from, c.maxCount); first != c.first || count != c.count {
			t.Errorf("NextRun(%d, %d) = %d, %d; want %d, %d", c.from, c.maxCount, first, count, c.first, c.count)
		}
	}
}
