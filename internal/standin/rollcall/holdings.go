package rollcall

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// maxSamples is the most slices that a donor proves in one visit.
	maxSamples = 4
	// oldSampleEvery is how many visits pass, on average, between two proofs of slices that a donor had claimed before.
	oldSampleEvery = 4
	// maxListedSlices bounds what one donor may list, including the models that this one does not know.
	maxListedSlices = wire.MaxIndexes
)

// holdings lists the slices that a donor has of each model, in order. It is not changed once it is made.
type holdings map[manifest.ModelID][]uint32

func (h holdings) has(ref manifest.Ref) bool {
	_, found := slices.BinarySearch(h[ref.Model], ref.Index)
	return found
}

func (h holdings) count() (n int) {
	for _, indexes := range h {
		n += len(indexes)
	}
	return n
}

func (h holdings) messages() (messages []wire.Message) {
	for model, indexes := range h {
		for batch := range slices.Chunk(indexes, wire.MaxWhole) {
			messages = append(messages, &wire.Have{Model: model, Whole: batch})
		}
	}
	return append(messages, new(wire.Have))
}

// readHoldings reads what holdings.messages has made, and keeps the slices that lengthOf says their models have. Until the list ends it holds
// one bit for each of those, however often they are listed.
func readHoldings(r *wire.Reader, lengthOf func(manifest.ModelID) int) (holdings, error) {
	sets := make(map[manifest.ModelID][]uint64)
	for listed := 0; listed <= maxListedSlices; {
		have, err := read[*wire.Have](r)
		if err != nil {
			return nil, err
		}
		if len(have.Whole) == 0 {
			return holdingsOf(sets), nil
		}
		listed += len(have.Whole)
		count := lengthOf(have.Model)
		if count > 0 && sets[have.Model] == nil {
			sets[have.Model] = make([]uint64, (count+63)/64)
		}
		set := sets[have.Model]
		for _, i := range have.Whole {
			if int64(i) < int64(count) {
				set[i/64] |= 1 << (i % 64)
			}
		}
	}
	return nil, fmt.Errorf("%w: a donor lists more than %d slices", wire.ErrMalformed, maxListedSlices)
}

func holdingsOf(sets map[manifest.ModelID][]uint64) holdings {
	h := make(holdings)
	for model, set := range sets {
		var indexes []uint32
		for w, word := range set {
			for ; word != 0; word &= word - 1 {
				indexes = append(indexes, uint32(64*w+bits.TrailingZeros64(word)))
			}
		}
		if len(indexes) > 0 {
			h[model] = slices.Clone(indexes)
		}
	}
	return h
}

// samples chooses the slices that a donor must prove, given what it had claimed before. New claims come first.
func (h holdings) samples(before holdings, meta *metadata.Store) (samples []audit.Sample) {
	var fresh, old []manifest.Ref
	for model, indexes := range h {
		for _, i := range indexes {
			if ref := (manifest.Ref{Model: model, Index: i}); before.has(ref) {
				old = append(old, ref)
			} else {
				fresh = append(fresh, ref)
			}
		}
	}
	draw := func(refs []manifest.Ref, n int) {
		for range min(n, len(refs)) {
			ref := refs[rand.IntN(len(refs))]
			if slice, listed := meta.Slice(ref); listed {
				samples = append(samples, audit.Sample{Ref: ref, Slice: slice})
			}
		}
	}
	if rand.IntN(oldSampleEvery) == 0 {
		draw(old, 1)
	}
	draw(fresh, maxSamples-len(samples))
	return samples
}

// ownHoldings keeps the list of this donor's slices for a moment, since making it goes through every model.
type ownHoldings struct {
	mu    sync.Mutex
	held  holdings
	until time.Time
}

// listShare is how many times as long as it took to make, the list is used.
const listShare = 50

func (o *ownHoldings) get(models []*manifest.Manifest, keeper Keeper) holdings {
	o.mu.Lock()
	defer o.mu.Unlock()
	began := time.Now()
	if began.Before(o.until) {
		return o.held
	}
	o.held = make(holdings)
	for _, m := range models {
		for i := range m.Len() {
			if keeper.Keeps(m.Slice(i)) {
				o.held[m.ID()] = append(o.held[m.ID()], uint32(i))
			}
		}
	}
	o.until = began.Add(min(listShare*time.Since(began), DefaultRound))
	return o.held
}
