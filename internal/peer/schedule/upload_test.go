package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func request(i int, class wire.Class, urgencyS int) *wire.Request {
	return &wire.Request{UrgencyMs: 1000 * urgencyS, Asks: []wire.Ask{{Ref: ref(i), Chunks: whole, Class: class}}}
}

// contest fills the uplink with peer 9's chunks of slice 0, queues a request
// from each of peers 1 and 2, and returns who is served when there is room.
func (b *bench) contest(first, second *wire.Request) wire.PeerID {
	b.connect(1, 2, 9)
	b.say(9, request(0, wire.ClassDemand, 0))
	sent := len(b.uploads)
	b.say(1, first)
	b.say(2, second)
	if len(b.uploads) != sent {
		b.t.Fatal("the window did not hold the requests back")
	}
	b.wait(trip)
	b.say(9, &wire.Request{Received: 4, Cancels: []wire.Ask{{Ref: ref(0), Chunks: whole}}})
	return b.uploads[sent].to
}

func TestWhoIsServedFirst(t *testing.T) {
	sentAlready := &wire.Request{UrgencyMs: 30_000, Asks: []wire.Ask{{Ref: ref(0), Chunks: manifest.ChunkRange(0, 2)}}}
	fast := request(2, wire.ClassDemand, 0)
	fast.UpBytesPerS = 1e6
	common := request(1, wire.ClassDemand, 30)
	common.Asks[0].Common = true
	for _, c := range []struct {
		name          string
		role          wire.Role
		loser, winner *wire.Request
	}{
		{"the chat that has waited longer", wire.Donor, request(1, wire.ClassDemand, 1), request(2, wire.ClassDemand, 9)},
		{"demand before prefetch", wire.Donor, request(1, wire.ClassPrefetch, 0), request(2, wire.ClassDemand, 0)},
		{"prefetch before extra copies", wire.Donor, request(1, wire.ClassExtra, 60), request(2, wire.ClassPrefetch, 0)},
		{"repair that is below its share", wire.Donor, request(1, wire.ClassDemand, 30), request(2, wire.ClassRepair, 0)},
		{"a seed: what it has not sent", wire.Seed, sentAlready, request(2, wire.ClassDemand, 0)},
		{"a seed: even an extra copy, before what others can send", wire.Seed, common, request(2, wire.ClassExtra, 0)},
		{"a seed: who can pass it on", wire.Seed, request(1, wire.ClassDemand, 0), fast},
	} {
		t.Run(c.name, func(t *testing.T) {
			if got := newBench(t, c.role).holdAll().contest(c.loser, c.winner); got != id(2) {
				t.Errorf("peer %v was served first", got)
			}
		})
	}
}

func TestABusySeedNamesOthers(t *testing.T) {
	b := newBench(t, wire.Seed).holdAll()
	b.connect(1, 9)
	b.putInSubnet(0, 1, 9) // or peer 9 could not keep the seed busy
	for i := range benchSlices {
		r := request(i, wire.ClassDemand, 0)
		r.Batch = mostBatch // as for lone misses, which make no pioneer
		b.say(9, r)
	}
	b.say(1, &wire.Request{Asks: []wire.Ask{{Ref: ref(0), Chunks: manifest.ChunkRange(0, 2)}}})
	b.wait(2 * repeatWaitS * time.Second)
	if got := b.refusals[id(1)]; len(got) != 1 || !got[0].Busy || len(got[0].Others) != 1 || got[0].Others[0].ID != id(9) {
		t.Errorf("got refusals %+v, want one that names peer 9", got)
	}
}

func TestAnUnfinishedSliceIsServedAsFarAsItGoes(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.connect(1, 2)
	b.want(0, holder(1))
	have := b.deliver(1, 0)
	b.say(2, request(0, wire.ClassDemand, 0))

	var sent manifest.ChunkSet
	for _, u := range b.uploads {
		sent = sent.Union(u.Chunks)
	}
	if refusals := b.refusals[id(2)]; sent != have || len(refusals) != 1 || refusals[0].Chunks != whole.Minus(have) {
		t.Errorf("has %v, sent %v, refused %+v", have, sent, refusals)
	}
}

func TestAPeerThatNeverAcknowledgesHoldsNobodyUp(t *testing.T) {
	b := newBench(t, wire.Donor).holdAll()
	b.connect(1, 2)
	for i := range benchSlices {
		b.say(1, request(i, wire.ClassDemand, 1e6))
	}
	b.say(2, request(0, wire.ClassDemand, 0))
	b.wait(3 * unackedS * time.Second)
	if last := b.uploads[len(b.uploads)-1]; last.to != id(2) {
		t.Error("the honest peer was never served")
	}
}

// It takes dozens of lossy connections to fill an uplink, so no few of them may hold the whole window.
func TestLossyConnectionsAreAllKeptBusy(t *testing.T) {
	const peers = 30
	b := newBench(t, wire.Seed).holdAll()
	for i := 1; i <= peers; i++ {
		b.connect(i)
		b.SetLossy(id(i), true)
		b.say(i, request(i, wire.ClassDemand, 0))
	}
	sent := map[wire.PeerID]int{}
	for _, u := range b.uploads {
		sent[u.to] += u.Chunks.Len()
	}
	for i := 1; i <= peers; i++ {
		if sent[id(i)] != lossyFlights {
			t.Errorf("peer %d has %d chunks in flight, want %d", i, sent[id(i)], lossyFlights)
		}
	}
}
