package schedule

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (b *bench) putInSubnet(subnet int, peers ...int) {
	for _, i := range peers {
		b.SetSubnet(id(i), netip.PrefixFrom(netip.AddrFrom4([4]byte{198, 18, byte(subnet), 0}), 24))
	}
}

func TestFourSubnetsOfLiarsLeaveAChatItsShare(t *testing.T) {
	const honest, liars, chunks = 1, 40, 3000
	for _, role := range []wire.Role{wire.Donor, wire.Seed} {
		b := newBench(t, role).holdAll()
		for i := honest; i <= honest+liars; i++ {
			b.connect(i)
			if i != honest {
				b.putInSubnet(i%4, i)
			}
		}
		b.up.peak, b.up.trial, b.up.chatted = 100, 0, b.now
		received := map[wire.PeerID]uint64{}
		for chunk := range chunks { // the uplink carries a hundred a second, in order
			for i := honest; i <= honest+liars; i++ {
				r := request((chunk+i)%benchSlices, wire.ClassDemand, min(i-honest, 1)*120)
				r.Batch, r.Received = 1, received[id(i)]
				if len(b.byID[id(i)].queue) > 0 {
					r.Asks = nil
				}
				b.say(i, r)
			}
			b.wait(time.Second / 100)
			received[b.uploads[chunk].to]++
		}
		if got := received[id(honest)]; got < chunks/8 {
			t.Errorf("at a %s the chat got %d of %d chunks", role, got, chunks)
		}
	}
}

func TestABusySeedBuysOnlySoMuchTime(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.connect(seedID)
	b.want(0, holder(seedID))
	began := b.clock
	for range 2 * int(mostBusyS) {
		b.wait(time.Second)
		b.say(seedID, &wire.Refuse{Ref: ref(0), Chunks: whole, Busy: true})
	}
	if boughtS := b.Progress(ref(0)).Sub(began).Seconds(); boughtS < mostBusyS-5 || boughtS > mostBusyS+5 {
		t.Errorf("being busy bought %.0f s, want %.0f", boughtS, mostBusyS)
	}
}

func TestUnverifiedChunksEarnOnlyAReceipt(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.connect(1)
	b.want(0, holder(1))
	n, asked := b.byID[id(1)], b.asked(1, 0)
	n.doubted = true
	b.wait(trip)
	before := b.rate(n)
	b.Arrived(id(1), ref(1), asked, 0, false)
	if b.rate(n) > before || n.received > 0 || !n.doubted || n.traffic.sum > 0 {
		t.Errorf("rate %.0f, from %.0f; proved %d; doubted %v; worth %.0f", b.rate(n), before, n.received, n.doubted, n.traffic.sum)
	}
	b.Act()
	if got := b.requests[id(1)].Received; got != uint64(asked.Len()) {
		t.Errorf("%d of %d chunks were acknowledged", got, asked.Len())
	}
}
