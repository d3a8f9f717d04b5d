package retain

import (
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A forcedDonor has slices of one byte.
type forcedDonor struct {
	Donor
	has, marked map[manifest.Hash]bool
	fits        int
	passes      int
}

// force is what package donor does with a Settlement. It yields wherever another donor may get ahead.
func (d *forcedDonor) force(all []*forcedDonor, yield func(struct{}) bool) {
	var s Settlement
	var heard map[manifest.Hash]Sources
	ask := func() {
		heard = make(map[manifest.Hash]Sources)
		for _, other := range all {
			for hash := range other.has {
				sources := heard[hash]
				switch {
				case other == d:
				case other.marked[hash]:
					sources.Undecided = append(sources.Undecided, other.Self)
				default:
					sources.Donors = append(sources.Donors, other.Self)
				}
				heard[hash] = sources
			}
			yield(struct{}{})
		}
	}
	order := func() (order []Candidate) {
		for hash := range d.has {
			order = append(order, Candidate{manifest.Slice{Hash: hash, Bytes: 1}, d.Place(Slice{Hash: hash, Listed: true}, s.Discount(hash, heard[hash]))})
		}
		slices.SortFunc(order, func(a, b Candidate) int { return a.Place.Compare(b.Place) })
		return order
	}
	excess := func() int64 { return int64(len(d.has) - d.fits) }
	remove := func(candidates []Candidate) {
		for i, c := range firstBytes(candidates, excess()) {
			delete(d.has, c.Slice.Hash)
			if i%(len(candidates)/4+1) == 0 {
				yield(struct{}{})
			}
		}
	}
	d.marked = maps.Clone(d.has)
	for ask(); excess() > 0; d.passes++ {
		marks, settled := s.Mark(order(), excess())
		if settled {
			break
		}
		d.marked = make(map[manifest.Hash]bool)
		for _, hash := range marks {
			d.marked[hash] = true
		}
		ask()
		remove(s.Spare(order(), excess()))
	}
	remove(order())
	d.marked = nil
}

// forceTogether gives each donor every slice and an equal share of just enough room, and interleaves their steps at random.
func forceTogether(t *testing.T, seed uint64, donorCount, share int) {
	t.Helper()
	r := rand.New(rand.NewPCG(seed, 1))
	unkept := make(map[manifest.Hash]bool)
	for n := range donorCount * share {
		unkept[manifest.Hash{byte(n), byte(n >> 8), byte(seed)}] = true
	}
	donors := make([]*forcedDonor, donorCount)
	var running []func() (struct{}, bool)
	for i := range donors {
		donors[i] = &forcedDonor{Donor: Donor{Self: wire.PeerID{byte(i)}}, has: maps.Clone(unkept), marked: maps.Clone(unkept), fits: share}
		step, _ := iter.Pull(func(yield func(struct{}) bool) { donors[i].force(donors, yield) })
		running = append(running, slices.Repeat([]func() (struct{}, bool){step}, 1+r.IntN(3)*r.IntN(5))...) // Some are much faster.
	}
	for len(running) > 0 {
		i := r.IntN(len(running))
		if _, more := running[i](); !more {
			running = slices.Delete(running, i, i+1)
		}
	}
	passes := 0
	for _, d := range donors {
		maps.DeleteFunc(unkept, func(hash manifest.Hash, _ bool) bool { return d.has[hash] })
		passes = max(passes, d.passes)
		if len(d.has) != share {
			t.Errorf("seed %d: a donor keeps %d slices, and has room for %d", seed, len(d.has), share)
		}
	}
	if len(unkept) > 0 || passes > 20 {
		t.Errorf("seed %d: %d donors lost %d slices in %d passes", seed, donorCount, len(unkept), passes)
	}
}

func TestDonorsThatAreForcedTogetherLoseNothingThatFits(t *testing.T) {
	t.Parallel()
	for seed := range 150 {
		forceTogether(t, uint64(seed), 2+seed%7, 1+seed%13)
	}
	forceTogether(t, 1, 8, 250)
}
