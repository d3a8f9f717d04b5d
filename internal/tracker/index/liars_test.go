package index_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const liarNetworks = 4

// liar adds the nth of many fake peers, which share a few networks and claim an enormous upload speed.
func (w *world) liar(n int, role wire.Role, news wire.News) *index.Peer {
	p := w.Join(indextest.Peer(1_000_000+n, role, wire.ReachDialable), indextest.Network(60_000+n%liarNetworks))
	w.SetProbation(p, role == wire.Donor)
	w.tell(p, wire.Vitals{Standing: wire.Keeping, UpBytesPerS: 1 << 40}, news)
	return p
}

func TestFalseHoldersDoNotHideRealOnes(t *testing.T) {
	for _, role := range []wire.Role{wire.Chatter, wire.Donor} {
		w := newWorld(4)
		var honest []*index.Peer
		for _, role := range []wire.Role{wire.Donor, wire.Donor, wire.Donor, wire.Chatter, wire.Chatter} {
			honest = append(honest, w.add(role, wire.ReachDialable, 0))
		}
		fetcher := w.add(wire.Chatter, wire.ReachDialable)
		w.lookup(fetcher, 0)
		honest = append(honest, fetcher)
		for n := range 250 {
			w.lookup(w.liar(n, role, wire.News{Held: w.model.All()}), 0)
		}

		asker := w.add(wire.Chatter, wire.ReachDialable)
		for range 100 {
			for _, sources := range [][]wire.Source{w.lookup(asker, 0), w.Neighbours(asker, w.model.Name, 16, w.now)} {
				first := sources[:len(honest)+liarNetworks]
				if slices.ContainsFunc(honest, func(p *index.Peer) bool { return !names(first, p) }) {
					t.Fatalf("false %ss have pushed a real source back: %v", role, sources)
				}
				if liars := len(sources) - len(honest); liars > liarNetworks*index.PerNetwork {
					t.Fatalf("%d false %ss are named", liars, role)
				}
			}
		}
	}
}

func TestWildUplinksOfAFewNetworksDoNotHideWhoIsFast(t *testing.T) {
	w := newWorld(4)
	var slow, fast *index.Peer
	for range 50 {
		slow = w.add(wire.Chatter, wire.ReachDialable)
		fast = w.add(wire.Chatter, wire.ReachDialable)
		w.tell(slow, wire.Vitals{UpBytesPerS: 1e6}, wire.News{})
		w.tell(fast, wire.Vitals{UpBytesPerS: 1e7}, wire.News{})
	}
	for n := range 250 {
		w.liar(n, wire.Chatter, wire.News{})
	}
	if w.Uplink(fast) < 9.9*w.Uplink(slow) {
		t.Errorf("uplinks that differ tenfold are taken for %v and %v", w.Uplink(slow), w.Uplink(fast))
	}
}

func TestANetworkHasOneVote(t *testing.T) {
	w := newWorld(12) // slices 1, 5 and 9 are of the first layer
	for range 16 {
		p := w.add(wire.Chatter, wire.ReachDialable)
		w.tell(p, p.Vitals, wire.News{Used: []uint32{1}})
	}
	share := func(slice int) float64 {
		d := w.Slice(w.model.Ref(slice)).Demand()
		return float64(d.Asked) / float64(d.Of)
	}
	for _, names := range []int{liarNetworks, 250} {
		for range 10 {
			for n := range names {
				w.Leave(w.liar(n, wire.Chatter, wire.News{Used: []uint32{5}}))
			}
		}
		if hot, cold := share(1), share(5); hot < 0.78 || cold > 0.22 {
			t.Errorf("%d names on 4 networks of 20 leave the used slice at %.2f, and lift their own to %.2f", names, hot, cold)
		}
	}

	w.now = w.now.Add(24 * time.Hour)
	w.Tick(w.now)
	if got := w.Demand(w.model.Name, w.now); len(got) > 0 || w.Slice(w.model.Ref(5)).Asked() {
		t.Errorf("a day later, demand is %v", got)
	}
}

func TestChattersOfOneNetworkShareItsVoteEvenly(t *testing.T) {
	w := newWorld(12)
	for n := range 20 {
		w.Leave(w.liar(n*liarNetworks, wire.Chatter, wire.News{Used: []uint32{1, uint32(5 + 4*(n%2))}}))
	}
	want := []wire.Demand{{Index: 1, Asked: 8, Of: 8}, {Index: 5, Asked: 4, Of: 8}, {Index: 9, Asked: 4, Of: 8}}
	if got := w.Demand(w.model.Name, w.now); !slices.Equal(got, want) {
		t.Errorf("demand is %v, want %v", got, want)
	}
}
