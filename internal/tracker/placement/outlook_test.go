package placement_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// repairFits reports whether the first model's missing copies can all be placed. It finds a matching by augmenting paths.
func (w *world) repairFits() bool {
	given := make(map[*index.Peer][]*index.Slice)
	var place func(s *index.Slice, seen map[*index.Peer]bool) bool
	place = func(s *index.Slice, seen map[*index.Peer]bool) bool {
		for _, p := range w.Donors() {
			if seen[p] || p.Holds(s) || slices.Contains(given[p], s) {
				continue
			}
			seen[p] = true
			if int64(len(given[p])) < p.FreeBytes/sliceBytes {
				given[p] = append(given[p], s)
				return true
			}
			if i := slices.IndexFunc(given[p], func(other *index.Slice) bool { return place(other, seen) }); i >= 0 {
				given[p][i] = s
				return true
			}
		}
		return false
	}
	for i := range w.Models()[0].Slices {
		s := &w.Models()[0].Slices[i]
		for range wire.Floor - w.Copies(s) {
			if !place(s, make(map[*index.Peer]bool)) {
				return false
			}
		}
	}
	return true
}

func TestWhereNobodyIsTrustedARepairThatFitsIsFinished(t *testing.T) {
	var stranded []uint64
	for seed := range uint64(1500) {
		r := rand.New(rand.NewPCG(seed, 9))
		w := newWorld(t, seed)
		w.planner.Policy.KeepsSurplus = true
		count := 5 + r.IntN(6)
		meanSlices := (180 + r.IntN(40)) / (count - 1)
		for range count {
			w.donors(1, meanSlices/2+r.IntN(meanSlices+1), dialable)
		}
		run := func() {
			for orders := w.plan(); len(orders) > 0; orders = w.plan() {
				w.obey(orders)
				w.pass(time.Second)
			}
		}
		w.publish(60)
		if run(); w.shortfall() != nil {
			continue
		}
		w.Leave(w.Donors()[0])
		fits := w.repairFits()
		if run(); fits && w.shortfall() != nil {
			stranded = append(stranded, seed)
		}
	}
	var err error
	if len(stranded) > 0 {
		err = fmt.Errorf("%d swarms leave room stranded, with seeds %v", len(stranded), stranded)
	}
	// Any more than a few is a plain failure: the outlook is no exact matching, but it is close to one.
	knownbug.Shows(t, "untrusted-surplus-blocks-repair", err, `^[1-3] swarms leave room stranded`)
}

func TestASlowDonorWithMostOfTheRoomHoldsUpOtherRepairsOnlyBriefly(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.KeepsSurplus = true
	holders := w.donors(3, 100, dialable)
	w.publish(100)
	w.settle()
	w.Leave(holders[0])
	slow, small := w.donors(1, 1000, dialable)[0], w.donors(1, 20, dialable)[0]
	var owed []placement.Order
	for second := 0; len(small.Tasks()) == 0; second++ {
		if second > 10 {
			t.Fatalf("the small donor has no order, and the slow one has %d slices", slow.Claims())
		}
		if second%5 == 0 { // It is never quite late.
			w.obey(owed)
			owed = nil
		}
		owed = append(owed, w.plan()...)
		w.pass(time.Second)
	}
}
