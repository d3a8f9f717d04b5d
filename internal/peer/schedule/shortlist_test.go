package schedule

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// besieged is a seed whose neighbours have a network each.
type besieged struct {
	*lone
	// served lists the requesters of the batches that the transport has not taken yet.
	served []wire.PeerID
}

type seedWorld struct {
	loneWorld
	seed *besieged
}

func (seedWorld) Self() wire.Peer       { return wire.Peer{Role: wire.Seed} }
func (seedWorld) Has(manifest.Ref) bool { return true }

func (w seedWorld) Upload(to wire.PeerID, a wire.Ask, heldMs int) {
	w.loneWorld.Upload(to, a, heldMs)
	w.seed.served = append(w.seed.served, to)
}

func crowdID(i int) wire.PeerID { return wire.PeerID{2, byte(i >> 8), byte(i)} }

func crowdNetwork(i int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{240, byte(i >> 8), byte(i)}), 24)
}

func newBesieged(crowd int) *besieged {
	const rate = 500 * loneChunkBytes
	b := &besieged{lone: &lone{clock: time.Unix(1e9, 0), governed: LinkRates{UpAllowedBytesPerS: rate, UpCapacityBytesPerS: rate}}}
	world := seedWorld{loneWorld{b.lone}, b}
	b.Scheduler = New(Config{Effects: world, Facts: world, Rand: rand.New(rand.NewPCG(1, 2)), Tuning: DefaultTuning()}, b.clock)
	b.At(b.clock)
	for i := range crowd {
		b.Connected(crowdID(i), crowdNetwork(i))
	}
	return b
}

// ask has a neighbour ask for a chunk of each of some slices.
func (b *besieged) ask(i int, urgency time.Duration, sliceCount int) {
	request := &wire.Request{UrgencyMs: int(urgency.Milliseconds()), Batch: maxBatchChunks}
	for index := range sliceCount {
		request.Asks = append(request.Asks, wire.Ask{Ref: manifest.Ref{Index: uint32(index)}, Chunks: manifest.ChunkRange(i%loneChunks, 1)})
	}
	b.Receive(crowdID(i), request)
}

// serveFor lets time pass while the transport takes every batch, and returns their requesters.
func (b *besieged) serveFor(d time.Duration) map[wire.PeerID]bool {
	all := map[wire.PeerID]bool{}
	for end := b.clock.Add(d); b.clock.Before(end); {
		b.pass(2 * time.Millisecond)
		for _, id := range b.served {
			all[id] = true
			b.Written(id)
		}
		b.served = nil
	}
	return all
}

func TestASeedServesACrowdAtItsFullRate(t *testing.T) {
	const crowd = 4 * maxRankedAlways
	b := newBesieged(crowd)
	for i := range crowd {
		b.ask(i, 0, 1)
	}
	// Referrals begin after a second. Until then the link has room for 450 chunks.
	if served := len(b.serveFor(900 * time.Millisecond)); served < 430 {
		t.Errorf("%d requesters were served, and the link was idle for the rest of the time", served)
	}
}

func TestALateChatGetsAheadOfACrowd(t *testing.T) {
	const crowd = 4 * maxRankedAlways
	b := newBesieged(crowd + 2)
	b.MinShare = 1e-6 // Otherwise a crowd that comes at one instant is all owed its guaranteed share at once.
	for i := range crowd {
		b.ask(i, 0, 8)
	}
	b.serveFor(100 * time.Millisecond)
	b.ask(crowd, time.Minute, 1)
	b.ask(crowd+1, time.Minute, 1)
	b.Disconnected(crowdID(crowd + 1))
	if served := b.serveFor(100 * time.Millisecond); !served[crowdID(crowd)] || served[crowdID(crowd+1)] {
		t.Errorf("the late chat was served: %v; the one that had left: %v", served[crowdID(crowd)], served[crowdID(crowd+1)])
	}
}

func TestAFullSeedDropsAnIdleNeighbourOfTheCallersNetworkFirst(t *testing.T) {
	const crowd = 8 * maxIdleCandidates
	b := newBesieged(crowd)
	b.At(b.clock.Add(2 * idleS * time.Second))
	if !b.DropIdle(crowdNetwork(crowd-1), 1) || b.byID[crowdID(crowd-1)] != nil {
		t.Error("a caller's own idle connection did not give way")
	}
	if b.DropIdle(crowdNetwork(crowd), 1) {
		t.Error("a network with one connection gave way to another with one")
	}
	if !b.DropIdle(crowdNetwork(crowd), 0) || len(b.mesh.byNetwork) != crowd-2 {
		t.Errorf("a newcomer got no place, or %d networks are left", len(b.mesh.byNetwork))
	}
}

// BenchmarkBesiegedSeed times one event at a seed that has 4,000 requesters, and 5,000 events a second.
func BenchmarkBesiegedSeed(bench *testing.B) {
	const crowd = 4000
	b := newBesieged(crowd)
	b.ReferS = 1e9
	for i := range crowd {
		b.ask(i, 0, 16)
	}
	for bench.Loop() {
		b.pass(200 * time.Microsecond)
	}
}
