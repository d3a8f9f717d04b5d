package index

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestBitsetAgreesWithAMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{1, 100, 1 << 16, 1<<16 + 1, 200_000} {
		var set bitset
		want := make(map[uint32]bool)
		// Indexes recur, so that some are removed, and some share their low bits.
		indexes := []uint32{uint32(size - 1)}
		for step := range 12_000 {
			i := indexes[rng.IntN(len(indexes))]
			indexes = append(indexes, uint32(rng.IntN(size)), (i+1<<16)%uint32(size))
			had := want[i]
			agrees := set.has(i) == had
			if rng.IntN(4) == 0 {
				agrees = set.remove(i) == had && agrees
				delete(want, i)
			} else {
				agrees = set.add(i, size) != had && agrees
				want[i] = true
			}
			if step%500 == 0 {
				agrees = agrees && slices.Equal(slices.Collect(set.all()), slices.Sorted(maps.Keys(want)))
			}
			if !agrees {
				t.Fatalf("with size %d, the set is wrong at step %d, about index %d", size, step, i)
			}
		}
		if set.words == nil {
			t.Errorf("with size %d, the set never became a bitmap", size)
		}
	}
}
