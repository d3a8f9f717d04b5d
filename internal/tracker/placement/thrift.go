package placement

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
)

// Where no donor is trusted, any witness may be a stranger with no disk, so no copy is evicted or moved. A copy that is put in the
// wrong place then stays there. So surplus copies fill only half of each disk, none is made once the disks are nearly full,
// and the last of the room goes first to the slices that have the least choice.

// nearlyFull reports whether the pool lacks the room for one more copy of everything.
func (r *round) nearlyFull() bool {
	var freeBytes int64
	for _, p := range r.x.Donors() {
		if r.pool.Has(p) {
			freeBytes += min(p.FreeBytes, r.catalog.distinctBytes)
		}
	}
	return freeBytes < r.catalog.distinctBytes
}

// leastChoiceFirst sorts slices by how much of the pool's free room is on donors that have them already, the most first.
func (r *round) leastChoiceFirst(queue []*index.Slice) {
	barredBytes := make(map[*index.Slice]int64, len(queue))
	for _, s := range queue {
		for _, p := range s.Donors() {
			if r.pool.Has(p) {
				barredBytes[s] += min(p.FreeBytes, r.catalog.distinctBytes)
			}
		}
	}
	slices.SortFunc(queue, func(a, b *index.Slice) int { return cmp.Compare(barredBytes[b], barredBytes[a]) })
}
