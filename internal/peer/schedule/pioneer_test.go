package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// seedOf returns a seed that has measured an uplink of this many chunks a second.
func seedOf(t *testing.T, uplink float64) *bench {
	b := newBench(t, wire.Seed).holdAll()
	b.connect(1, 2)
	b.up.peak, b.up.chatted, b.chunkBytes = uplink, b.now, 100
	return b
}

// chatAsks has a peer with a downlink of this many chunks a second ask for a slice.
func (b *bench) chatAsks(peer, i int, downlink int64) {
	r := request(i, wire.ClassDemand, 0)
	r.DownBytesPerS = 100 * downlink
	b.say(peer, r)
}

func TestWhoIsThePioneer(t *testing.T) {
	const first, other = 1, 2
	for _, c := range []struct {
		name                 string
		otherSlice           int
		uplink, own, theirs  float64
		wantFirst, wantOther bool
	}{
		{"a faster chat that has caught up", 20, 1000, 100, 300, false, true},
		{"not one that is behind", 1, 1000, 100, 300, true, false},
		{"nor one that is no faster", 20, 1000, 100, 105, true, false},
		{"nobody, if all are slow", 20, 1000, 10, 10, false, false},
		{"nobody, if the seed is the bottleneck", 20, 100, 400, 400, false, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := seedOf(t, c.uplink)
			b.byID[id(first)].sent = firstWindow
			for i := range 6 {
				b.chatAsks(first, 10+i, int64(c.own))
				b.wait(600 * time.Millisecond)
			}
			b.byID[id(other)].sent = firstWindow
			b.chatAsks(other, c.otherSlice, int64(c.theirs))
			p := b.models[benchModel].pioneer.neighbour
			if gotFirst, gotOther := p == b.byID[id(first)], p == b.byID[id(other)]; gotFirst != c.wantFirst || gotOther != c.wantOther {
				t.Errorf("the first leads: %v, the other: %v", gotFirst, gotOther)
			}
		})
	}
}

func TestAPioneerAsksOnlyTheSeedUntilItsLeadLapses(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.connect(1)
	b.want(0, holder(1))
	b.connect(seedID)
	b.say(1, &wire.Lead{Model: benchModel})
	if b.asked(1, 0).Empty() {
		t.Fatal("a peer that is no seed was believed")
	}
	b.say(seedID, &wire.Lead{Model: benchModel})
	if !b.asked(1, 0).Empty() || b.asked(seedID, 0).Empty() {
		t.Fatalf("the peer is asked for %v, and the seed for %v", b.asked(1, 0), b.asked(seedID, 0))
	}
	if b.wait(2 * time.Second); b.asked(1, 0).Empty() {
		t.Error("with the seed silent, the peer is still not asked")
	}
}

func TestSlowReceiversDoNotFillASeedsWindow(t *testing.T) {
	const peers, uplink, downlink = 40, 100, 2
	b := seedOf(t, uplink)
	for i := 3; i < 3+peers; i++ {
		b.connect(i)
		r := request(i%benchSlices, wire.ClassPrefetch, 0)
		r.DownBytesPerS = 100 * downlink
		b.say(i, r)
	}
	served := map[wire.PeerID]manifest.ChunkSet{}
	for _, u := range b.uploads {
		served[u.to] = served[u.to].Union(u.Chunks)
	}
	if len(served) != peers {
		t.Errorf("%d of %d peers are served, though together they cannot fill the uplink", len(served), peers)
	}
}

func TestOthersWaitWhileThePioneerIsCrowdedOut(t *testing.T) {
	const uplink, downlink = 400, 200
	b := seedOf(t, uplink)
	b.chatAsks(1, 0, downlink)
	b.chatAsks(1, 2, downlink)
	b.division.others.add(b.now, momentS, uplink*momentS)
	sent := len(b.uploads)
	if b.say(2, request(1, wire.ClassPrefetch, 0)); len(b.uploads) != sent {
		t.Fatal("another peer was served, though the others have had more than their share")
	}
	if b.wait(500 * time.Millisecond); b.uploads[len(b.uploads)-1].to != id(2) {
		t.Error("it is still not served half a second later")
	}
}

func TestAPioneerThatNeverAcknowledgesHoldsNobodyBack(t *testing.T) {
	const uplink = 400
	b := seedOf(t, uplink)
	for i := range 8 {
		b.chatAsks(1, i, 2*uplink/3)
		b.wait(300 * time.Millisecond)
	}
	b.division.others.add(b.now, momentS, uplink*momentS)
	if !b.hasPioneer() || b.crowdedOut() != nil {
		t.Errorf("it is the pioneer: %v; others are held back for it: %v", b.hasPioneer(), b.crowdedOut() != nil)
	}
}

func TestPioneersShareOneBudget(t *testing.T) {
	const uplink = 400
	b := seedOf(t, uplink)
	b.chatAsks(1, 0, uplink/2)
	a := wire.Ask{Ref: ref(1), Chunks: whole, Class: wire.ClassDemand}
	if bonusS := b.pioneerBonusS(b.byID[id(1)], a); bonusS <= 0 {
		t.Fatalf("the only pioneer has a bonus of %g s", bonusS)
	}
	b.division.pioneers.add(b.now, gaugeSpanS, pioneerShare*uplink) // as if to another model's
	if bonusS := b.pioneerBonusS(b.byID[id(1)], a); bonusS > 0 {
		t.Errorf("with the budget spent, it has a bonus of %g s", bonusS)
	}
}

// Receipts from slow downlinks are late whatever the load, and must not pass for a full link.
func TestASeedFindsItsUplinkBehindSlowReceivers(t *testing.T) {
	for _, c := range []struct {
		name            string
		peers, downlink int
	}{
		{"a chunk takes a tenth of a second", 50, 10},
		{"half a second", 190, 2},
		{"a second", 190, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := newBench(t, wire.Seed).holdAll()
			for i := 1; i <= c.peers; i++ {
				b.connect(i)
			}
			b.feedSlowReceivers(c.peers, c.downlink, time.Minute)
			const heldS = 20
			taken := b.feedSlowReceivers(c.peers, c.downlink, heldS*time.Second)
			if rate, most := float64(taken)/heldS, float64(c.peers*c.downlink); rate < 0.8*most {
				t.Errorf("after a minute the seed sends %.0f chunks a second of %.0f, on a link without limit", rate, most)
			}
		})
	}
}

// feedSlowReceivers has the first peers keep asking, and each take in at most
// downlink chunks a second. It returns how many they took.
func (b *bench) feedSlowReceivers(peers, downlink int, d time.Duration) (taken uint64) {
	for step := range int(d.Seconds()) * downlink {
		for i := 1; i <= peers; i++ {
			n, r := b.byID[id(i)], request(step%benchSlices, wire.ClassPrefetch, 0)
			r.Received, r.DownBytesPerS = min(n.reported+1, n.sent), int64(100*downlink)
			taken += r.Received - n.reported
			if len(n.queue) > 0 {
				r.Asks = nil
			}
			b.say(i, r)
		}
		b.wait(time.Second / time.Duration(downlink))
	}
	return taken
}

// Receipts that take a second whatever the load, as from behind full modems, must not pass for a full link either.
func TestASeedFindsItsUplinkThoughEveryReceiptIsLate(t *testing.T) {
	u := newUplink(wire.Seed)
	receivers := make([]*neighbour, 50)
	for i := range receivers {
		receivers[i] = &neighbour{rttS: 0.1}
	}
	next := 0
	for now := instant(1e4); now < 1e4+60; now += 0.01 {
		for _, n := range receivers {
			for len(n.flights) > 0 && now.since(n.flights[0].at) > 1 {
				n.reported++
				u.land(now, n, false)
			}
		}
		for ; u.open(now); next++ {
			u.launch(now, receivers[next%len(receivers)], 1, 1, false)
		}
		if u.rate(now) >= 400 {
			return
		}
	}
	t.Errorf("after a minute the seed believes that it can send %.0f chunks a second, on a link without limit", u.peak)
}
