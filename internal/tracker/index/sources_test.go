package index_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestLookupPutsReachablePeersFirstAndTheSeedLast(t *testing.T) {
	w := newWorld(4)
	seed := w.add(wire.Seed, wire.ReachDialable, 1)
	impostor := w.add(wire.Seed, wire.ReachDialable, 1)
	w.SetSeeds([]wire.PeerID{seed.ID})
	for range 25 {
		w.add(wire.Donor, wire.ReachCone, 1)
	}
	open := w.add(wire.Donor, wire.ReachDialable, 1)
	dead, liar := w.add(wire.Chatter, wire.ReachDialable, 1), w.add(wire.Donor, wire.ReachDialable, 1)
	w.Leave(dead)
	w.SetSuspect(liar, true)
	asker := w.add(wire.Chatter, wire.ReachSymmetric, 1)

	got := w.lookup(asker, 1)
	if len(got) != wire.MaxSources || got[0].ID != open.ID || got[len(got)-1].ID != seed.ID {
		t.Errorf("sources are %v", got)
	}
	for _, p := range []*index.Peer{impostor, dead, liar, asker} {
		if names(got, p) {
			t.Errorf("peer %v is among the sources", p.ID)
		}
	}
}

func TestThoseWhoAskedAreSourcesForAWhile(t *testing.T) {
	w := newWorld(4)
	first, second := w.add(wire.Chatter, wire.ReachDialable), w.add(wire.Chatter, wire.ReachDialable)
	w.lookup(first, 1)
	if got := w.lookup(second, 1); len(got) != 1 || got[0].ID != first.ID || got[0].Whole {
		t.Errorf("sources are %v; want the first asker, in part", got)
	}
	w.now = w.now.Add(time.Hour)
	if got := w.lookup(second, 1); len(got) != 0 {
		t.Errorf("an hour later, sources are %v", got)
	}
}

func TestFastIdlePeersAreFavoured(t *testing.T) {
	w := newWorld(4)
	peer := func(up int64, load float64) *index.Peer {
		p := w.add(wire.Chatter, wire.ReachDialable, 1)
		w.tell(p, wire.Vitals{UpBytesPerS: up, Load: load}, wire.News{})
		return p
	}
	slow, busy, fast := peer(100, 0), peer(1000, 1), peer(1000, 0)
	asker, firsts := w.add(wire.Chatter, wire.ReachDialable), make(map[wire.PeerID]int)
	for range 1000 {
		firsts[w.lookup(asker, 1)[0].ID]++
	}
	if firsts[fast.ID] < 600 || firsts[slow.ID] == 0 || firsts[busy.ID] == 0 {
		t.Errorf("first places: fast %d, slow %d, busy %d", firsts[fast.ID], firsts[slow.ID], firsts[busy.ID])
	}
}

func TestDemandIsCountedAgainstThoseWhoReachedTheLayer(t *testing.T) {
	w := newWorld(12) // slices 1, 5 and 9 are of the first layer, and 2 of the second
	for i := range 10 {
		p, used := w.add(wire.Chatter, wire.ReachDialable), []uint32{1, 1}
		if i == 0 {
			used = append(used, 2, 5)
		}
		w.tell(p, p.Vitals, wire.News{Used: used})
		w.Leave(p)
	}
	want := []wire.Demand{{Index: 1, Asked: 10, Of: 10}, {Index: 2, Asked: 1, Of: 1}}
	if got := w.Demand(w.model.Name, w.now); !slices.Equal(got, want) {
		t.Errorf("demand is %v, want %v", got, want)
	}
}

func TestDemandShowsHowFarChatsHaveGotEvenIfNoSliceIsPopular(t *testing.T) {
	const chats = 10
	w := newWorld(4 * chats) // Slice 2, and every fourth after it, is of the second layer.
	for i := range uint32(chats) {
		used := []uint32{1 + 4*i, 2 + 4*i}
		if i == 0 {
			used = append(used, 6)
		}
		p := w.add(wire.Chatter, wire.ReachDialable)
		w.tell(p, p.Vitals, wire.News{Used: used})
	}
	want := []wire.Demand{{Index: 6, Asked: 2, Of: chats}}
	if got := w.Demand(w.model.Name, w.now); !slices.Equal(got, want) {
		t.Errorf("demand is %v, want %v", got, want)
	}
}

// A volunteer that has nothing of what chats use can still fetch it for them, but comes second.
func TestNeighboursAreReachableAndMostlyHaveWhatChatsUse(t *testing.T) {
	w := newWorld(12)
	good := w.add(wire.Donor, wire.ReachDialable, 1)
	w.add(wire.Donor, wire.ReachCone, 1)
	idle := w.add(wire.Donor, wire.ReachDialable, 5)
	asker := w.add(wire.Chatter, wire.ReachSymmetric, 1)
	w.tell(asker, asker.Vitals, wire.News{Used: []uint32{1}})
	firsts := map[wire.PeerID]int{}
	for range 1000 {
		got := w.Neighbours(asker, w.model.Name, 8, w.now)
		if len(got) != 2 || slices.ContainsFunc(got, func(s wire.Source) bool { return s.ID != good.ID && s.ID != idle.ID }) {
			t.Fatalf("neighbours are %v", got)
		}
		firsts[got[0].ID]++
	}
	if firsts[good.ID] <= firsts[idle.ID] {
		t.Errorf("the holder came first %d times in 1000", firsts[good.ID])
	}
}

func TestOnePeerIsNamedForABirthdayPunch(t *testing.T) {
	w := newWorld(12)
	for range 10 {
		w.add(wire.Donor, wire.ReachDialable, 0)
		w.add(wire.Donor, wire.ReachCone, 0)
		w.add(wire.Donor, wire.ReachSymmetric, 0)
	}
	asker := w.add(wire.Chatter, wire.ReachSymmetric)
	got := w.FindNeighbours(asker, wire.FindNeighbours{Model: w.model.Name, Count: 8, BirthdayReach: wire.ReachCone}, w.now)
	isBehindNAT := func(s wire.Source) bool { return s.Reach != wire.ReachDialable }
	if len(got) != 8 || got[0].Reach != wire.ReachCone || slices.ContainsFunc(got[1:], isBehindNAT) {
		t.Errorf("neighbours are %v", got)
	}
}

func BenchmarkLookupOfAHotSlice(b *testing.B) {
	w := newWorld(15_000)
	for range 4000 {
		w.add(wire.Chatter, wire.ReachDialable, 1)
	}
	asker := w.add(wire.Chatter, wire.ReachCone)
	for b.Loop() {
		w.lookup(asker, 1)
	}
}

func TestScarceDialablePeersAreLeftToThoseWhoNeedThem(t *testing.T) {
	w := newWorld(4)
	dialable := w.add(wire.Chatter, wire.ReachDialable, 1)
	for range 3 {
		w.add(wire.Chatter, wire.ReachCone, 1)
	}
	asker, firsts := w.add(wire.Chatter, wire.ReachCone), 0
	for range 1000 {
		if w.lookup(asker, 1)[0].ID == dialable.ID {
			firsts++
		}
	}
	if firsts == 0 || firsts > 125 {
		t.Errorf("the one dialable holder in four came first %d times in 1000", firsts)
	}
}

// At this size the peers do not fit in a processor's cache.
func BenchmarkQueriesAmongFiftyThousand(b *testing.B) {
	const peers, hot = 50_000, 300
	x, m, now := index.New(rand.New(rand.NewPCG(1, 2))), indextest.Model{Name: 1, Slices: 100_000}, time.Now()
	x.SetModels(m)
	var all []*index.Peer
	for n := range peers {
		p := x.Join(indextest.Peer(n, wire.Chatter, wire.ReachDialable), indextest.Network(n))
		held := slices.DeleteFunc(indextest.Model{Slices: hot}.All(), func(uint32) bool { return rand.IntN(3) == 0 })
		x.Report(p, &wire.Report{Vitals: wire.Vitals{UpBytesPerS: 1e6}, News: []wire.News{{Model: m.Name, Held: held, Used: held}}}, now)
		all = append(all, p)
	}
	b.Run("lookup", func(b *testing.B) {
		for b.Loop() {
			x.Lookup(all[rand.IntN(peers)], m.Ref(rand.IntN(hot)), now)
		}
	})
	b.Run("neighbours", func(b *testing.B) {
		for b.Loop() {
			x.Neighbours(all[rand.IntN(peers)], m.Name, 12, now)
		}
	})
}

func TestChattersHideNoWitness(t *testing.T) {
	w := newWorld(1)
	asker := w.add(wire.Donor, wire.ReachSymmetric, 0)
	for range wire.Floor {
		w.add(wire.Donor, wire.ReachSymmetric, 0)
	}
	for range 2 * wire.MaxSources {
		w.add(wire.Chatter, wire.ReachDialable, 0)
	}
	keepers := w.Keepers(asker, w.model.Ref(0), w.now)
	if len(keepers) != wire.Floor || slices.ContainsFunc(keepers, func(s wire.Source) bool { return s.Role != wire.Donor }) {
		t.Errorf("it names %v", keepers)
	}
}
