package placement_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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
	if len(stranded) > 0 {
		t.Errorf("%d swarms leave room stranded, with seeds %v", len(stranded), stranded)
	}
}

func TestWhereNobodyIsTrustedFastDonorsDoNotStrandTheRoomOfSlowOnes(t *testing.T) {
	for _, staged := range []bool{false, true} {
		w := newUnevenWorld(t, 1, true)
		w.donors(3, 22, dialable)
		for _, p := range w.donors(2, 100, dialable) {
			w.slow[p] = true
		}
		for _, p := range w.Donors() {
			p.TakesStaged = true
		}
		w.publish(60)
		w.Models()[0].Staged = staged
		if err := cmp.Or(w.rest(), w.shortfall()); err != nil {
			t.Errorf("when it is staged: %v, %v", staged, err)
		}
	}
}

func TestRoomThatAnIdleStrangerClaimsHoldsUpNoRepair(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(t, seed)
		w.planner.Policy.KeepsSurplus = true
		holders := w.donors(3, 60, dialable)
		w.publish(60)
		w.settle()
		w.Leave(holders[0])
		w.donors(2, 30, dialable)
		stranger := w.donors(1, 1+int(seed), dialable)[0]
		for range 15 { // The stranger is late with its own orders after 9 s.
			w.obey(slices.DeleteFunc(w.plan(), func(o placement.Order) bool { return o.Donor == stranger }))
			w.pass(time.Second)
		}
		if err := w.shortfall(); err != nil {
			t.Fatalf("with seed %d, %v", seed, err)
		}
	}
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

// obeyWithNoAnchor runs until no more orders come, among donors that can delete no retired slice. One that needs such room fails
// its order, and offers the room no longer.
func (w *world) obeyWithNoAnchor() {
	for quiet := 0; quiet < 5; quiet++ {
		for _, o := range w.plan() {
			quiet = 0
			vitals := o.Donor.Vitals
			if vitals.FreeBytes -= vitals.ObsoleteBytes; vitals.FreeBytes >= sliceBytes {
				w.obey([]placement.Order{o})
				continue
			}
			vitals.ObsoleteBytes = 0
			w.Report(o.Donor, &wire.Report{Vitals: vitals}, w.now)
			w.fail(o)
		}
		w.pass(time.Second)
	}
}

// Two of the donors that stay have most of the empty room, and all of them offer that of a retired model.
func TestARepairThatFitsInEmptyRoomNeedsNoneOfARetiredModels(t *testing.T) {
	for _, deaths := range []int{1, 4} {
		var stranded []uint64
		fitted := 0
		for seed := range *drawn {
			r := rand.New(rand.NewPCG(seed, 9))
			w := newWorld(t, seed)
			w.planner.Policy.KeepsSurplus = true
			donors := w.donors(15, 30, dialable)
			w.publish(120)
			w.settle()
			for _, p := range donors[:deaths] {
				w.Leave(p)
			}
			for i, p := range donors[deaths:] {
				p.DiskBytes = 300 * sliceBytes
				p.FreeBytes = r.Int64N(3) * sliceBytes
				if i < 2 {
					p.FreeBytes = 80 * sliceBytes
				}
			}
			if !w.repairFits() {
				continue
			}
			fitted++
			for _, p := range donors[deaths:] {
				p.ObsoleteBytes = 30 * sliceBytes
				p.FreeBytes += p.ObsoleteBytes
			}
			if w.obeyWithNoAnchor(); w.shortfall() != nil {
				stranded = append(stranded, seed)
			}
		}
		if len(stranded) > 0 || fitted == 0 {
			t.Errorf("after %d deaths, %d of %d swarms leave room stranded, with seeds %v", deaths, len(stranded), fitted, stranded)
		}
	}
}

// The second model's third copies fit only on the small donor, so the first model's repairs are all booked on the two large ones.
func TestALastCopyDoesNotWaitLongForTheDonorsThatAreBookedForIt(t *testing.T) {
	for name, c := range map[string]struct{ endangered, seconds int }{"slow donors": {20, 5}, "a long queue": {200, 1}} {
		w := newWorld(t, 1)
		w.planner.Policy.KeepsSurplus = true
		first, second := w.publish(c.endangered), w.publish(100)
		large := w.donors(2, 400, dialable)
		dying := w.donors(2, 400, dialable)
		for _, p := range append(w.donors(1, c.endangered, dialable), dying...) {
			w.tell(p, wire.News{Model: first.Name, Held: first.All()})
		}
		for _, p := range append(large, dying[0]) {
			w.tell(p, wire.News{Model: second.Name, Held: second.All()})
		}
		small := w.donors(1, 100, dialable)[0]
		for _, p := range dying {
			w.Leave(p)
		}
		helps := false
		for range c.seconds {
			orders := slices.DeleteFunc(w.plan(), func(o placement.Order) bool { return o.Donor != small })
			helps = helps || slices.ContainsFunc(orders, func(o placement.Order) bool { return o.Slice.Ref().Model == first.Name })
			w.obey(orders)
			w.pass(time.Second)
		}
		if !helps {
			t.Errorf("beside %s, the small donor fetches only third copies", name)
		}
	}
}

// Two of the donors that stay have most of the room.
func TestATrackerThatIsNotFollowedFinishesARepairThatFits(t *testing.T) {
	var stranded []uint64
	fitted := 0
	for seed := range uint64(50) {
		w := newWorld(t, seed)
		w.planner.Policy.KeepsSurplus = true
		donors := w.donors(7, 50, dialable)
		w.publish(100)
		w.settle()
		w.followAnother(donors...)
		w.Leave(donors[5])
		w.Leave(donors[6])
		for i, room := range []int64{60, 60, 8, 8, 8} {
			donors[i].DiskBytes += room*sliceBytes - donors[i].FreeBytes
			donors[i].FreeBytes = room * sliceBytes
		}
		if !w.repairFits() {
			continue
		}
		fitted++
		if w.obeyRescues(60); w.shortfall() != nil {
			stranded = append(stranded, seed)
		}
	}
	if len(stranded) > 0 || fitted == 0 {
		t.Errorf("%d of %d swarms leave room stranded, with seeds %v", len(stranded), fitted, stranded)
	}
}

func TestRoomThatAnIdleStrangerClaimsHoldsUpNoNeglectedRepair(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(t, seed)
		w.planner.Policy.KeepsSurplus = true
		holders := w.donors(3, 60, dialable)
		w.publish(60)
		w.settle()
		w.Leave(holders[0])
		w.donors(2, 30, dialable)
		stranger := w.donors(1, 1+4*int(seed), dialable)[0]
		w.followAnother(w.Donors()...)
		for range 15 + 20 { // The tracker steps in after 15 s, and the stranger is late 9 s after that.
			w.obey(slices.DeleteFunc(w.plan(), func(o placement.Order) bool { return o.Donor == stranger }))
			w.pass(time.Second)
		}
		if err := w.shortfall(); err != nil {
			t.Fatalf("with seed %d, %v", seed, err)
		}
	}
}

// The first model's repairs are all booked on the slow donor, since the second's fit only on the small one.
func TestNeglectedRepairsThatAreBookedOnASlowDonorHoldUpNoOthers(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.KeepsSurplus = true
	first, second := w.publish(100), w.publish(100)
	donors := w.donors(4, 200, dialable)
	slow, dying := donors[0], donors[1]
	for i := range wire.Floor {
		w.tell(donors[i+1], wire.News{Model: first.Name, Held: first.All()})
		w.tell(donors[i], wire.News{Model: second.Name, Held: second.All()})
	}
	donors[3].FreeBytes = 0
	small := w.donors(1, 100, dialable)[0]
	w.Leave(dying)
	w.followAnother(w.Donors()...)
	for range 20 {
		w.obey(slices.DeleteFunc(w.plan(), func(o placement.Order) bool { return o.Donor == slow }))
		w.pass(time.Second)
	}
	if small.Claims() <= len(slow.Tasks()) {
		t.Errorf("the small donor has fetched %d slices, while the slow one is on its first %d", small.Claims(), len(slow.Tasks()))
	}
}
