package placement_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const dialable = wire.ReachDialable

func TestCopiesAreEvenAndNoneIsWasted(t *testing.T) {
	for _, c := range []struct{ donors, room, least, most int }{
		{donors: 1, room: 300, least: 1, most: 1},
		{donors: 10, room: 30, least: 1, most: 2},
		{donors: 30, room: 23, least: 3, most: 4},
		{donors: 30, room: 40, least: 5, most: 6},
		{donors: 30, room: 200, least: 12, most: 12},
	} {
		t.Run(fmt.Sprintf("%d donors of %d", c.donors, c.room), func(t *testing.T) {
			w := newWorld(t, 1)
			w.planner.Policy.Unpaced = true
			w.donors(c.donors, c.room, dialable)
			w.publish(200)
			orders, status, copies := w.settle(), w.status(0), 0
			for n, count := range status.ByCopies {
				copies += n * count
			}
			if status.MinCopies != c.least || len(status.ByCopies)-1 != c.most || orders != copies {
				t.Errorf("%d orders made slices by copies %v; want %d to %d copies", orders, status.ByCopies, c.least, c.most)
			}
		})
	}
}

func TestReturningDonorIsOrderedOnlyWhatItLacks(t *testing.T) {
	w := newWorld(t, 1)
	donors := w.donors(3, 100, dialable)
	m := w.publish(20)
	w.settle()
	w.Leave(donors[0])
	back := w.Join(donors[0].Peer, donors[0].Network)

	for _, step := range []struct {
		name      string
		standing  wire.Standing
		following bool
		news      wire.News
		want      []uint32
	}{
		{name: "it has yet to list its disk", standing: wire.Keeping},
		{name: "it is checking its disk", standing: wire.Checking, following: true},
		{name: "it lists its disk", standing: wire.Checking, following: true, news: wire.News{Held: m.All()}},
		{name: "it has dropped a slice", standing: wire.Keeping, following: true, news: wire.News{Dropped: []uint32{3}}, want: []uint32{3}},
	} {
		step.news.Model = m.Name
		vitals := wire.Vitals{Standing: step.standing, Following: step.following, DiskBytes: 100 * sliceBytes, FreeBytes: 80 * sliceBytes}
		w.Report(back, &wire.Report{Vitals: vitals, News: []wire.News{step.news}}, w.now)
		var ordered []uint32
		for range 10 {
			for _, o := range w.plan() {
				ordered = append(ordered, o.Slice.Ref().Index)
			}
			w.pass(time.Second)
		}
		if !slices.Equal(ordered, step.want) {
			t.Fatalf("when %s, slices %v are ordered; want %v", step.name, ordered, step.want)
		}
	}
}

func TestSeedSendsEachSliceOnceAndWantedOnesFirst(t *testing.T) {
	w := newWorld(t, 1)
	w.donors(50, 100, dialable)
	m := w.publish(200)
	wanted := []uint32{17, 99, 150}
	w.tell(w.join(wire.Chatter, dialable, 1), wire.News{Model: m.Name, Used: wanted})

	first := w.plan()
	if len(first) != 8 || len(w.plan()) != 0 {
		t.Fatalf("%d slices were ordered from the seed at once", len(first))
	}
	for i, o := range first {
		if slices.Contains(wanted, o.Slice.Ref().Index) != (i < len(wanted)) || o.Class != wire.ClassExtra {
			t.Errorf("order %d is for slice %v, as %v", i, o.Slice.Ref(), o.Class)
		}
	}
	fromSeed := 0
	for orders := first; w.status(0).MinCopies < wire.Floor; orders = w.plan() {
		for _, o := range orders {
			if len(o.Slice.Donors()) == 0 {
				fromSeed++
			}
		}
		w.obey(orders)
		w.pass(time.Second)
	}
	if fromSeed != m.Slices {
		t.Errorf("the seed sent %d slices of %d", fromSeed, m.Slices)
	}
}

func TestExtraCopiesArePacedAndFollowDemand(t *testing.T) {
	w := newWorld(t, 1)
	w.donors(60, 200, dialable)
	m := w.publish(100)
	for network := range 50 {
		w.tell(w.join(wire.Chatter, dialable, network), wire.News{Model: m.Name, Used: []uint32{7}})
	}
	for range 60 {
		w.obey(w.plan())
		w.pass(time.Second)
	}
	if status := w.status(0); status.MinCopies != 5 || status.ByCopies[5] < 90 {
		t.Errorf("after a minute, slices by copies are %v; want the headroom and little more", status.ByCopies)
	}
	w.settle()
	if cold, hot := w.Copies(w.Slice(m.Ref(8))), w.Copies(w.Slice(m.Ref(7))); cold != 12 || hot < 30 {
		t.Errorf("in the end a cold slice has %d copies, and a hot one %d", cold, hot)
	}
}

func TestAnUnpacedFillLeavesNoDebt(t *testing.T) {
	w := newWorld(t, 1)
	w.donors(60, 200, dialable)
	m := w.publish(100)
	w.planner.Policy.Unpaced = true
	w.settle()
	w.planner.Policy.Unpaced = false
	for network := range 50 {
		w.tell(w.join(wire.Chatter, dialable, network), wire.News{Model: m.Name, Used: []uint32{7}})
	}
	for range 30 {
		w.obey(w.plan())
		w.pass(time.Second)
	}
	if hot := w.Copies(w.Slice(m.Ref(7))); hot <= w.planner.Policy.Ample {
		t.Errorf("half a minute after it became popular, a slice still has %d copies", hot)
	}
}

func TestLazyDonorDelaysARepairOnlySoLong(t *testing.T) {
	for bytes, patience := range map[int]time.Duration{
		20 << 20:   40 * time.Second,
		2 << 20:    12 * time.Second,
		sliceBytes: 8500 * time.Millisecond,
	} {
		w := newWorld(t, 1)
		w.planner.Policy = placement.Policy{Headroom: 3, Ample: 3}
		room := 10 * bytes / sliceBytes
		donors := w.donors(3, room, dialable)
		w.publishSized(1, bytes)
		w.settle()
		w.donors(2, room, dialable)
		w.Leave(w.seed)
		w.Leave(donors[0])

		ignored := w.plan()
		w.pass(patience - time.Second)
		if len(ignored) != 1 || ignored[0].Class != wire.ClassRepair || len(w.plan()) != 0 || w.status(0).MinCopies != 2 {
			t.Fatalf("for %d bytes, orders are %+v; want one repair, which counts for planning only", bytes, ignored)
		}
		w.pass(time.Second)
		if again := w.plan(); len(again) != 1 || again[0].Donor == ignored[0].Donor {
			t.Errorf("for %d bytes, orders after %v are %+v; want one for the other donor", bytes, patience, again)
		}
	}
}

func TestARepairThatWaitsForFullUplinksIsNotOrderedTwice(t *testing.T) {
	for _, c := range []struct {
		loads [2]float64
		again time.Duration
	}{
		{[2]float64{1, 1}, 109 * time.Second},
		{[2]float64{1, 0.1}, 9 * time.Second},
	} {
		w := newWorld(t, 1)
		w.planner.Policy = placement.Policy{Headroom: 3, Ample: 3}
		donors := w.donors(3, 10, dialable)
		w.publish(1)
		w.settle()
		w.donors(2, 10, dialable)
		w.Leave(w.seed)
		w.Leave(donors[2])
		for i, load := range c.loads {
			vitals := donors[i].Vitals
			vitals.Load = load
			vitals.UpBytesPerS = sliceBytes / 50 // Half a slice takes 100 s at a quarter of that.
			w.Report(donors[i], &wire.Report{Vitals: vitals}, w.now)
		}
		began := w.now
		for w.plan(); len(w.plan()) == 0 && w.now.Sub(began) < time.Hour; {
			w.pass(time.Second)
		}
		if took := w.now.Sub(began); took != c.again {
			t.Errorf("with loads of %v, the repair was ordered again after %v, want %v", c.loads, took, c.again)
		}
	}
}

func TestAnEvictionThatIsNeverAnsweredIsForgotten(t *testing.T) {
	w := newWorld(t, 1)
	donor := w.donors(1, 10, dialable)[0]
	m := w.publish(1)
	w.settle()
	w.Begin(index.Task{Donor: donor, Slice: w.Slice(m.Ref(0)), Class: wire.ClassRepair, Evict: true}, w.now)
	w.pass(time.Minute)
	if len(donor.Tasks()) > 0 {
		t.Error("it still takes one of the donor's places for repairs")
	}
}

func TestARepairIsOrderedAgainAtOnceWhenItsDonorIsFoundOut(t *testing.T) {
	for name, findOut := range map[string]func(*world, placement.Order){
		"it is paused": func(w *world, o placement.Order) { w.SetQuiet(o.Donor) },
		"it gives up": func(w *world, o placement.Order) {
			w.tell(o.Donor, wire.News{Model: o.Slice.Ref().Model, Failed: []uint32{0}})
		},
		"it claims the copy, and fails an audit": func(w *world, o placement.Order) {
			w.obey([]placement.Order{o})
			w.SetSuspect(o.Donor, true)
		},
	} {
		w := newWorld(t, 1)
		w.planner.Policy = placement.Policy{Headroom: 3, Ample: 3}
		donors := w.donors(3, 10, dialable)
		w.publish(1)
		w.settle()
		w.donors(2, 10, dialable)
		w.Leave(donors[0])

		first := w.plan()[0]
		findOut(w, first)
		if again := w.plan(); len(again) != 1 || again[0].Donor == first.Donor {
			t.Errorf("when %s, orders are %+v; want one for the other donor", name, again)
		}
	}
}

func TestStuckEvictionDelaysARepairOnlySoLong(t *testing.T) {
	w := newWorld(t, 1)
	w.donors(12, 10, dialable)
	w.publish(20)
	w.settle()
	w.publish(10)
	evicts := func(o placement.Order) bool { return o.Evict }
	stuck := 0
	for range 20 {
		orders := w.plan()
		others := slices.DeleteFunc(slices.Clone(orders), evicts)
		stuck += len(orders) - len(others)
		w.obey(others)
	}
	if stuck == 0 || slices.ContainsFunc(w.plan(), evicts) {
		t.Fatalf("after %d evictions, want the planner to wait for them", stuck)
	}
	w.pass(index.EvictPatience)
	if !slices.ContainsFunc(w.plan(), evicts) {
		t.Error("no room is made elsewhere")
	}
}

func TestChattersAreSourcesButNotCopies(t *testing.T) {
	w := newWorld(t, 1)
	m := w.publish(2)
	w.Leave(w.seed)
	w.tell(w.join(wire.Chatter, dialable, 1), wire.News{Model: m.Name, Held: []uint32{1}})
	want := []wire.Risk{{Index: 0, Cause: wire.CauseNoSource}, {Index: 1, Cause: wire.CauseFewDonors}}
	if got := w.status(0).Risks; !slices.Equal(got, want) {
		t.Errorf("risks are %v, want %v", got, want)
	}
	w.donors(3, 10, dialable)
	w.settle()
	if got := w.status(0); !slices.Equal(got.Risks, want[:1]) {
		t.Errorf("with donors, risks are %v", got.Risks)
	}
}

func TestStatusNamesWantOfRoom(t *testing.T) {
	w := newWorld(t, 1)
	w.donors(5, 4, dialable)
	w.publish(10)
	w.settle()
	if got := w.status(0); got.MinCopies != 2 || got.ByCause[wire.CauseNoRoom] != 10 {
		t.Errorf("status is %+v", got)
	}
}

func TestCopiesSpreadOverNetworks(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.Unpaced = true
	// These donors are one machine with many peer ids.
	for range 100 {
		w.donor(100, dialable, 1)
	}
	w.donor(100, dialable, 2)
	w.donor(100, dialable, 3)
	w.publish(50)
	if orders := w.settle(); orders != 4*50 || w.status(0).MinCopies != 4 {
		t.Errorf("%d orders made %v; want two copies in the crowded network, and one in each other", orders, w.status(0).ByCopies)
	}
}

func TestEverySliceGetsADialableCopy(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.Unpaced = true
	w.donors(40, 100, wire.ReachSymmetric)
	first := w.donors(2, 60, dialable)
	m := w.publish(100)
	check := func() {
		t.Helper()
		w.settle()
		for i := range m.Slices {
			if s := w.Slice(m.Ref(i)); w.Counted().Dialable(s) == 0 || w.Copies(s) < 12 {
				t.Fatalf("slice %d has %d copies, %d of them dialable", i, w.Copies(s), w.Counted().Dialable(s))
			}
		}
	}
	check()
	w.Leave(first[0])
	w.donors(1, 60, dialable)
	check()
}

// However the donors come and go, the floor is met whenever there is room for it.
func TestFloorIsMetOnNearlyFullDisks(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed)
		w.publish(300)
		var donors []*index.Peer
		// The donors come in waves, and the first fill up before the last arrive.
		for range 6 {
			donors = append(donors, w.donors(1, 200, dialable)...)
			w.settle()
		}
		w.Leave(w.seed)
		w.Leave(donors[seed%6])
		w.settle()
		if status := w.status(0); status.MinCopies < wire.Floor {
			t.Errorf("seed %d: slices by copies are %v, with room for 3.3", seed, status.ByCopies)
		}
	}
}

func TestSurplusMakesWayForANewModel(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.Unpaced = true
	w.donors(40, 50, dialable)
	w.publish(200)
	w.settle()
	w.publish(200)
	w.settle()
	for model := range 2 {
		if status := w.status(model); status.MinCopies < 4 {
			t.Errorf("model %d has slices by copies %v, with room for 4.7", model, status.ByCopies)
		}
	}
}

// Every holder tries to evict at once, as if each had its own tracker, and the
// proofs and deletions interleave at random.
func TestNoEvictionsCanBreakTheFloor(t *testing.T) {
	for seed := range uint64(2000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		slice := manifest.Sum(fmt.Append(nil, seed))
		n := wire.Floor + rng.IntN(6)
		id := func(i int) wire.PeerID { return indextest.Peer(i, wire.Donor, dialable).ID }
		deleted, proofs := make(map[int]bool), make([]map[int]bool, n)
		for i := range proofs {
			proofs[i] = make(map[int]bool)
		}
		for range 40 * n * n {
			switch i, witness := rng.IntN(n), rng.IntN(n); {
			case len(proofs[i]) >= wire.Floor && rng.IntN(8) == 0:
				deleted[i] = true
			case !deleted[witness] && wire.Outranks(slice, id(witness), id(i)):
				proofs[i][witness] = true
			}
		}
		if left := n - len(deleted); left != wire.Floor {
			t.Fatalf("seed %d: %d of %d copies are left", seed, left, n)
		}
	}
}

// The disks have little room, and donors keep dying for long enough to use up any reserve.
func TestRepairsGoToDonorsThatReachEveryHolder(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.Unpaced = true
	donors := append(w.donors(60, 80, dialable), w.donors(40, 80, wire.ReachCone)...)
	w.publish(2300)
	w.settle()
	w.Leave(w.seed)

	repairs, walled := 0, 0
	for _, dead := range rand.New(rand.NewPCG(1, 3)).Perm(len(donors))[:40] {
		w.Leave(donors[dead])
		for range 5 {
			orders := w.plan()
			for _, o := range orders {
				if o.Class != wire.ClassRepair || o.Evict {
					continue
				}
				repairs++
				if o.Donor.Reach != dialable && w.Counted().Dialable(o.Slice) < w.Copies(o.Slice) {
					walled++
				}
			}
			w.obey(orders)
			w.pass(time.Second)
		}
		if least := w.status(0).MinCopies; least < wire.Floor {
			t.Fatalf("a slice still has %d copies", least)
		}
		w.donors(1, 80, donors[dead].Reach)
		w.settle()
	}
	if repairs == 0 || walled > repairs/20 {
		t.Errorf("%d of %d repairs went from a holder behind NAT to a donor behind NAT", walled, repairs)
	}
}

func TestARepairDoesNotWaitForAnExtraCopy(t *testing.T) {
	w := newWorld(t, 1)
	donors := w.donors(3, 100, dialable)
	w.publish(1)
	w.settle()
	w.donors(5, 100, dialable)
	if extras := w.plan(); len(extras) == 0 || extras[0].Class != wire.ClassExtra {
		t.Fatalf("orders are %+v; want extra copies", extras)
	}
	w.Leave(donors[0])
	if orders := append(w.plan(), w.plan()...); len(orders) != 1 || orders[0].Class != wire.ClassRepair {
		t.Errorf("orders are %+v; want one repair", orders)
	}
}

func TestRoomIsMadeWhenRepairsQueueForANewcomer(t *testing.T) {
	w := newWorld(t, 1)
	// These disks are too small for their reserves to be restored.
	donors := w.donors(40, 19, dialable)
	w.publish(200)
	w.settle()
	for _, p := range donors[:8] {
		w.Leave(p)
	}
	w.donors(1, 19, dialable)
	if evictions := slices.DeleteFunc(w.plan(), func(o placement.Order) bool { return !o.Evict }); len(evictions) < 10 {
		t.Errorf("only %d orders make room", len(evictions))
	}
}

func TestRoomOnASlicesOwnHoldersIsNotWasted(t *testing.T) {
	w := newWorld(t, 1)
	m := w.publish(7)
	// The donors have room for four copies, but not for five.
	for i, p := range w.donors(6, 6, dialable) {
		held := []uint32{1, 2, 3, 4, 5, 6}
		if i < 3 {
			held = []uint32{0, uint32(1 + 2*i), uint32(2 + 2*i)}
		}
		w.tell(p, wire.News{Model: m.Name, Held: held})
	}
	w.settle()
	if w.status(0).MinCopies != 4 {
		t.Errorf("slices by copies: %v", w.status(0).ByCopies)
	}
}

func TestNoCopyIsEvictedForASliceThatIsLargerThanTheDisk(t *testing.T) {
	w := newWorld(t, 1)
	small := w.publish(10)
	for _, p := range w.donors(6, 10, wire.ReachDialable) {
		w.tell(p, wire.News{Model: small.Name, Held: small.All()})
	}
	w.publishSized(1, 100*sliceBytes)
	evictions := 0
	for range 100 {
		orders := w.plan()
		for _, o := range orders {
			if o.Evict {
				evictions++
			}
		}
		w.obey(orders)
		w.pass(time.Second)
	}
	if evictions > 0 {
		t.Errorf("%d copies were evicted for a slice that fits on no disk", evictions)
	}
}

func TestAnIdleDonorDelaysARepairByItsStatedTimeEvenIfTheHoldersAreBusy(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy = placement.Policy{Headroom: 3, Ample: 3}
	donors := w.donors(3, 10, dialable)
	w.publish(1)
	w.settle()
	w.donors(2, 10, dialable)
	w.Leave(w.seed)
	w.Leave(donors[2])
	for _, holder := range donors[:2] {
		vitals := holder.Vitals
		vitals.Load = 1
		vitals.UpBytesPerS = sliceBytes / 50
		w.Report(holder, &wire.Report{Vitals: vitals}, w.now)
	}
	began := w.now
	for w.plan(); len(w.plan()) == 0 && w.now.Sub(began) < time.Hour; {
		w.pass(time.Second)
	}
	var err error
	if took := w.now.Sub(began); took > 41*time.Second {
		err = fmt.Errorf("the repair was given to another donor only after %v", took)
	}
	knownbug.Shows(t, "some-repairs-outlast-their-bound", err, "the repair was given to another donor only after")
}
