package index_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// If a new chatter were given an old one's number too soon, it would be named as a source of the old one's slices.
func TestChattersAreNamedForExactlyTheirOwnSlicesThroughChurn(t *testing.T) {
	rng, now := rand.New(rand.NewPCG(1, 2)), time.Now()
	x, m := index.New(rng), indextest.Model{Name: 1, Slices: 5}
	x.SetModels(m)
	asker := x.Join(indextest.Peer(0, wire.Chatter, wire.ReachDialable), indextest.Network(0))
	// There are few enough chatters for one answer to name them all.
	var chatters [12]*index.Peer
	for n := 1; n < 20_000; n++ {
		slot, slice := rng.IntN(len(chatters)), rng.IntN(m.Slices)
		news := wire.News{Model: m.Name, Held: []uint32{uint32(slice)}}
		switch p, draw := chatters[slot], rng.IntN(500); {
		case p == nil:
			chatters[slot] = x.Join(indextest.Peer(n, wire.Chatter, wire.ReachDialable), indextest.Network(n))
		case draw == 0:
			x.SetModels()
			x.SetModels(m)
		case draw < 80:
			x.Leave(p)
			chatters[slot] = nil
		case draw < 160:
			news.Dropped = news.Held
			news.Held = nil
			fallthrough
		default:
			x.Report(p, &wire.Report{News: []wire.News{news}}, now)
		}

		named := make(map[wire.PeerID]bool)
		for _, source := range x.Sources(asker, m.Ref(slice), now) {
			named[source.ID] = true
		}
		for _, p := range chatters {
			if p != nil && named[p.ID] != p.Holds(x.Slice(m.Ref(slice))) {
				t.Fatalf("step %d: a chatter is named: %v", n, named[p.ID])
			} else if p != nil {
				delete(named, p.ID)
			}
		}
		if len(named) > 0 {
			t.Fatalf("step %d: %d that have left are named", n, len(named))
		}
	}
}
