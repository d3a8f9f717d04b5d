package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestALateClaimDoesNotStarveAChatAtTheSeed(t *testing.T) {
	const uplink = 5 // chunks a second: so the liar always finds some that were not lately sent
	b := newBench(t, wire.Seed).holdAll()
	b.connect(1, 2)
	b.up.peak, b.up.trial, b.up.chatted = uplink, 0, b.now
	liar, honest, next := b.byID[id(1)], b.byID[id(2)], 0
	askMore := func(received uint64) {
		r := &wire.Request{UrgencyMs: 120_000, Batch: 1, Received: received, Full: true}
		for range 3 - len(liar.queue) {
			r.Asks = append(r.Asks, wire.Ask{Ref: ref(next % (benchSlices - 1)), Chunks: whole})
			next++
		}
		b.say(1, r)
	}
	askMore(0)
	for range 300 * uplink {
		r := request(benchSlices-1, wire.ClassDemand, 15)
		if r.Batch, r.Received = 1, min(honest.reported+1, honest.sent); len(honest.queue) > 0 {
			r.Asks = nil
		}
		b.say(2, r)
		b.wait(time.Second / uplink)
		askMore(min(liar.reported+1, liar.sent))
	}
	if honest.sent < liar.sent/2 {
		t.Errorf("in five minutes the chat got %d chunks, and the liar %d", honest.sent, liar.sent)
	}
}

func TestOneSlowAcknowledgerDoesNotIdleTheUplink(t *testing.T) {
	const step = 50 * time.Millisecond
	run := func(withLiar bool) uint64 {
		b := newBench(t, wire.Donor).holdAll()
		b.connect(1, 2)
		b.wait(step)
		b.up.peak, b.up.trial, b.up.chatted = 100, 0, b.now
		liar, honest := b.byID[id(1)], b.byID[id(2)]
		ask := func(peer, i, urgencyS int, received uint64) {
			r := request(i%benchSlices, wire.ClassDemand, urgencyS)
			if r.Received = received; len(b.byID[id(peer)].queue) > 8 {
				r.Asks = nil
			}
			b.say(peer, r)
		}
		for i := range int(90 * time.Second / step) {
			if withLiar {
				received := liar.reported
				for _, f := range liar.flights {
					if b.since(f.at) > 1.8 {
						received += uint64(f.chunks)
					}
				}
				ask(1, i, 120, min(received, liar.reported+1+uint64(mostBatch)))
			}
			if i >= int(30*time.Second/step) {
				ask(2, i, 15, min(honest.reported+5, honest.sent)) // 100 chunks a second
			}
			b.say(1, &wire.Ping{Reply: true})
			b.say(2, &wire.Ping{Reply: true})
			b.wait(step)
		}
		t.Logf("liar %v: it took %d, the honest chat %d; capacity %.1f", withLiar, liar.sent, honest.sent, b.up.peak)
		return honest.sent
	}
	if alone, both := run(false), run(true); both < alone/4 { // the liar takes under half the uplink
		t.Errorf("the honest chat got %d chunks, against %d without the liar", both, alone)
	}
}

func TestALoneChatGoesBeforeRepairButDoesNotStarveIt(t *testing.T) {
	for _, c := range []struct {
		name        string
		role        wire.Role
		least, most float64 // of the chunks, for the repair
	}{
		{"at a donor", wire.Donor, repairShare, 0.4},
		{"at a seed", wire.Seed, seedRepairShare / 2, 0.2},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := newBench(t, c.role).holdAll()
			b.connect(1, 2)
			b.wait(trip)
			b.up.peak, b.up.trial, b.up.chatted = 10, 0, b.now
			slicesAsked, received := map[int]int{}, map[wire.PeerID]uint64{}
			keepAsking := func(peer int, class wire.Class, urgencyS int) {
				n := b.byID[id(peer)]
				r := request((2*slicesAsked[peer]+peer)%benchSlices, class, urgencyS)
				if r.Batch, r.Received = 1, received[id(peer)]; len(n.queue) > 0 {
					r.Asks = nil
				}
				slicesAsked[peer] += len(r.Asks)
				b.say(peer, r)
			}
			for chunk := range 3000 { // the uplink carries ten chunks a second, in order
				keepAsking(1, wire.ClassDemand, 30)
				keepAsking(2, wire.ClassRepair, 0)
				b.wait(time.Second / 10)
				received[b.uploads[chunk].to]++
			}
			chat, repair := b.byID[id(1)].sent, b.byID[id(2)].sent
			if share := float64(repair) / float64(chat+repair); share < c.least || share > c.most {
				t.Errorf("the chat got %d chunks, and the repair %d", chat, repair)
			}
		})
	}
}
