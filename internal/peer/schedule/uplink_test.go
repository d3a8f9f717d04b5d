package schedule

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const holderBytesPerS = holderChunksPerS * loneChunkBytes

// pacedLink is a Transport whose writers share a link equally, and whose receivers all allow the same rate.
type pacedLink struct {
	*lone
	bytesPerS, allowance float64
	// liar allows any rate, and reads nothing.
	liar   wire.PeerID
	places map[wire.PeerID]float64
	// doneBytes is how much of each writer's batch has crossed the link, and carriedBytes is all that ever has.
	doneBytes    map[*neighbour]float64
	carriedBytes float64
	mostWriters  int
}

// newPacedLink returns a holder whose link really carries some share of the rate that its governor reports.
func newPacedLink(trueShare, allowedShare float64) *pacedLink {
	p := &pacedLink{
		lone: newHolder(), bytesPerS: trueShare * holderBytesPerS, allowance: allowedShare * holderBytesPerS,
		places: map[wire.PeerID]float64{}, doneBytes: map[*neighbour]float64{},
	}
	p.Transport = p
	p.MinShare = 1e-9 // So that no batch is owed to its network.
	return p
}

func (p *pacedLink) RateTo(id wire.PeerID) float64 {
	if id == p.liar {
		return 1e12
	}
	return p.allowance
}

func (p *pacedLink) Order(id wire.PeerID, place float64) { p.places[id] = place }
func (*pacedLink) Expect(wire.PeerID, float64, float64)  {}

// run keeps some requesters asking, and carries their batches.
func (p *pacedLink) run(span time.Duration, urgencies map[*neighbour]time.Duration) {
	const step = time.Millisecond
	for range span / step {
		for n, urgency := range urgencies {
			if len(n.queue) == 0 {
				p.request(n, urgency, wire.Ask{Chunks: manifest.ChunkRange(0, loneChunks)})
			}
			n.reported = n.sent
			n.dropAcked()
		}
		p.pass(step)
		writers := slices.DeleteFunc(slices.Clone(p.upload.link.writers), func(n *neighbour) bool { return n.peer.ID == p.liar })
		p.mostWriters = max(p.mostWriters, len(writers))
		for _, n := range writers {
			bytes := min(p.allowance, p.bytesPerS/float64(len(writers))) * step.Seconds()
			p.carriedBytes += bytes
			if p.doneBytes[n] += bytes; p.doneBytes[n] >= n.unwritten[0].bytes {
				p.doneBytes[n] -= n.unwritten[0].bytes
				p.Written(n.peer.ID)
			}
		}
	}
}

func (p *pacedLink) addCrowd() map[*neighbour]time.Duration {
	crowd := map[*neighbour]time.Duration{}
	for number := range byte(40) {
		crowd[p.addVolunteer(2+number, 1, 0)] = time.Second
	}
	return crowd
}

func TestAnUplinkIsFullWithFewWritersThoughItsRateIsWrong(t *testing.T) {
	const span = 10 * time.Second
	for _, trueShare := range []float64{0.8, 0.95, 1} {
		p := newPacedLink(trueShare, 0.25)
		p.run(span, p.addCrowd())
		if used := p.carriedBytes / p.bytesPerS / span.Seconds(); used < 0.99 || p.mostWriters > 4 {
			t.Errorf("at %v of the reported rate, %.3f of the link is used, by up to %d writers", trueShare, used, p.mostWriters)
		}
	}
}

func TestSlowReceiversLeaveNoUplinkIdle(t *testing.T) {
	p := newPacedLink(1, 0.04)
	p.run(time.Second, p.addCrowd())
	if used := p.carriedBytes / p.bytesPerS; used < 0.99 {
		t.Errorf("%.3f of the link is used", used)
	}
}

func TestAFalseAllowanceIdlesTheUplinkForOnlyAFewBatches(t *testing.T) {
	p := newPacedLink(1, 0.25)
	crowd := p.addCrowd()
	liar := p.addVolunteer(100, 1, 0)
	p.liar = liar.peer.ID
	crowd[liar] = 20 * time.Second
	p.run(time.Second, crowd)
	batchS := float64(maxBatchChunks) / holderChunksPerS
	if idleS := 1 - p.carriedBytes/p.bytesPerS; liar.sent == 0 || idleS > (lapseRatio+1)*batchS {
		t.Errorf("the liar was sent %d chunks, and the link idled for %.2f s", liar.sent, idleS)
	}
}

func TestOnlyAMuchLaterMissOvertakesAChatsBatch(t *testing.T) {
	for name, c := range map[string]struct {
		begun     wire.Class
		isMiss    bool
		urgency   time.Duration
		overtakes bool
	}{
		"a much later miss":           {wire.ClassDemand, true, time.Minute, true},
		"a miss that is hardly later": {wire.ClassDemand, true, time.Second, false},
		"much later bulk":             {wire.ClassDemand, false, time.Minute, false},
		"bulk behind an extra copy":   {wire.ClassExtra, false, 0, true},
	} {
		p := newPacedLink(1, 1)
		chunk := manifest.ChunkRange(0, 1)
		first, second := p.addVolunteer(2, 1, 0), p.addVolunteer(3, 1, 0)
		p.request(first, 0, wire.Ask{Chunks: chunk, Class: c.begun})
		p.pass(time.Millisecond)
		p.request(second, c.urgency, wire.Ask{Chunks: chunk, Relay: c.isMiss})
		p.pass(time.Millisecond)
		goesFirst := p.places[second.peer.ID] < p.places[first.peer.ID]
		if overtakes := second.sent > 0; overtakes != c.overtakes || goesFirst != (c.overtakes && c.isMiss) {
			t.Errorf("%s is released: %v, and the places are %v", name, overtakes, p.places)
		}
	}
}

func TestASecondBatchIsQueuedOnlyOnAFastConnection(t *testing.T) {
	for allowedShare, want := range map[float64]int{1: 2, 0.1: 1} {
		p := newPacedLink(1, allowedShare)
		n := p.addVolunteer(2, 1, 0)
		for range 3 {
			p.request(n, 0, wire.Ask{Chunks: manifest.ChunkRange(0, loneChunks)})
			p.pass(time.Millisecond)
		}
		if len(n.unwritten) != want {
			t.Errorf("at %v of the link's rate, %d batches wait in the transport", allowedShare, len(n.unwritten))
		}
	}
}

func TestNoReleasedBatchOfBulkWaitsForAnother(t *testing.T) {
	p := newPacedLink(1, 0.25)
	p.run(time.Second, p.addCrowd())
	if places := slices.Compact(slices.Sorted(maps.Values(p.places))); len(places) != 1 || len(p.places) < 2 {
		t.Errorf("%d connections had the places %v", len(p.places), places)
	}
}
