package store

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// oneSlice is a Reader that has a single slice.
type oneSlice struct {
	Reader
	slice manifest.Slice
}

func (o oneSlice) Durable(h manifest.Hash) bool { return h == o.slice.Hash }

func (o oneSlice) Find(h manifest.Hash) (manifest.Slice, bool) { return o.slice, o.Durable(h) }

func TestASliceIsNotHeldUnderFalseSizes(t *testing.T) {
	r := oneSlice{slice: manifest.Slice{Hash: manifest.Hash{1}, Bytes: 9000, ChunkBytes: 16384}}
	for claimed, want := range map[[2]int]bool{{9000, 16384}: true, {9000, 32768}: true, {9000, 4096}: false, {8000, 16384}: false} {
		if DurableAs(r, manifest.Slice{Hash: r.slice.Hash, Bytes: claimed[0], ChunkBytes: claimed[1]}) != want {
			t.Errorf("with the sizes %v, want %v", claimed, want)
		}
	}
}
