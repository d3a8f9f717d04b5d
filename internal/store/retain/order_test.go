package retain

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

type candidate struct {
	Slice
	Sources
}

func (c candidate) sourced() bool { return c.Doubled || c.Anchored || c.Probable || len(c.Donors) > 0 }

func TestTheOrderOfDeletionKeepsItsPromises(t *testing.T) {
	r := rand.New(rand.NewPCG(6, 6))
	draw := func() candidate {
		c := candidate{drawTrial(r).Slice, Sources{Doubled: r.IntN(8) == 0, Anchored: r.IntN(2) == 0, Probable: r.IntN(4) == 0, Presumed: r.IntN(3) == 0}}
		c.OfOtherSwarm = false
		for _, id := range r.Perm(20)[:r.IntN(6)] {
			c.Donors = append(c.Donors, wire.PeerID{1, byte(1 + id)})
		}
		return c
	}
	for range 20_000 {
		d := drawTrial(r).Donor
		first, later := draw(), draw()
		if d.Place(first.Slice, first.Sources).Compare(d.Place(later.Slice, later.Sources)) > 0 {
			first, later = later, first
		}
		discarded := func(c candidate) bool { return c.Retired() && !c.SuccessorUnknown && d.Catalog.DiscardsRetired() }
		if discarded(first) && (first.Doubled || !later.Doubled) {
			continue
		}
		bothProved := first.Anchored && later.Anchored && !first.Doubled && !first.Damaged && !later.Damaged
		alike := bothProved && first.Listed == later.Listed && first.Staged == later.Staged && first.Mirrored == later.Mirrored
		onlyOnDonors := func(c candidate) bool { return !c.Doubled && !c.Anchored && !c.Probable }
		alike = alike || (onlyOnDonors(first) && onlyOnDonors(later) && len(later.Donors) >= 3 && worthOf(first.Slice) == worthOf(later.Slice))
		onStrangersWord := !first.Doubled && !first.Anchored
		for promise, kept := range map[string]bool{
			"a last copy goes after every other":             first.sourced() || !later.sourced(),
			"a discarded slice goes early":                   first.Doubled || !discarded(later),
			"a web address is better than nothing":           first.sourced() || first.Presumed || !later.Presumed,
			"the double of an import goes first":             first.Doubled || !later.Doubled,
			"a seed is better than any donors' word":         !onStrangersWord || !later.Anchored,
			"a mirrored model goes late":                     !bothProved || !first.Mirrored || later.Mirrored,
			"a retired model goes before a listed one":       !bothProved || !first.Listed || later.Listed || later.Mirrored,
			"a fourth copy goes before a third, or a second": !alike || len(first.Donors) >= min(len(later.Donors), 3),
		} {
			if !kept {
				t.Fatalf("not so: %s: %+v goes before %+v", promise, first, later)
			}
		}
	}
}

// Each donor has every slice, and chooses before it hears of any other's choice.
func TestDonorsThatShrinkAtOneMomentTakeDifferentSlices(t *testing.T) {
	const sliceCount = 1000
	for _, c := range []struct {
		donors, deletedEach, wantLeft int
		anchored                      bool
	}{{6, 400, 3, true}, {4, 200, 3, true}, {12, 700, 3, true}, {2, 400, 1, false}} {
		var ids []wire.PeerID
		for i := range c.donors {
			ids = append(ids, wire.PeerID{byte(i)})
		}
		left := slices.Repeat([]int{c.donors}, sliceCount)
		for i, id := range ids {
			d := Donor{Self: id}
			sources := Sources{Anchored: c.anchored, Donors: slices.Delete(slices.Clone(ids), i, i+1)}
			var places []Place
			for n := range sliceCount {
				places = append(places, d.Place(Slice{Hash: manifest.Hash{byte(n), byte(n >> 8)}, Listed: true}, sources))
			}
			firstKept := slices.SortedFunc(slices.Values(places), Place.Compare)[c.deletedEach]
			for n, p := range places {
				if p.Compare(firstKept) < 0 {
					left[n]--
				}
			}
		}
		if least := slices.Min(left); least < c.wantLeft {
			t.Errorf("%+v: a slice is left with %d copies", c, least)
		}
	}
}

func TestASliceThatOthersAreOnlyReportedToHaveMayBeTheLast(t *testing.T) {
	if new(Donor).Place(Slice{}, Sources{Reported: true}).Safe() {
		t.Error("a tracker's word alone spares the owner the warning")
	}
}

func TestAStrangersWordComesAfterThatOfEveryHolderThatCounts(t *testing.T) {
	one := []wire.PeerID{{1}}
	var places []Place
	for _, sources := range []Sources{{Probable: true}, {Donors: one}, {Reported: true, Undecided: one}, {Undecided: one}, {}} {
		places = append(places, new(Donor).Place(Slice{}, sources))
	}
	for i, p := range places[1:] {
		if !p.ScarcerThan(places[i]) {
			t.Errorf("%+v does not go after %+v", p, places[i])
		}
	}
}
