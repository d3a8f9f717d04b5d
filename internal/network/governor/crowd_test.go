package governor

import (
	"net/netip"
	"testing"
	"time"
)

func TestRepliesToACrowdsProbesTakeASmallShareOfTheUplink(t *testing.T) {
	const span = 10 * s
	g := New(Greedy, nil)
	var idle []*Peer
	for range 400 {
		idle = append(idle, g.Add(nil, netip.Prefix{}))
	}
	served := g.Add(nil, netip.Prefix{})
	served.out.rate = 2 * busyRate
	replies := 0
	for now := time.Duration(0); now < span; now += 75 * ms {
		for _, p := range idle {
			if _, ok := g.Hear(now, p, Probe{}); ok {
				replies++
			}
		}
		if _, ok := g.Hear(now, served, Probe{}); !ok {
			t.Fatal("a peer that is being sent weights gets no reply")
		}
	}
	if share := float64(replies*probePacketBytes) / span.Seconds() / g.upRate(); share < 0.005 || share > 0.015 {
		t.Errorf("replies take %.3f of the uplink", share)
	}
}

func TestAServerDoesNotFloodAnUplinkOfUnderOneMegabit(t *testing.T) {
	w := newWorld(t)
	server := w.node(Greedy, 100, 0.8)
	ends := w.peers(server, 4, 200, 200)
	upload(ends)
	w.run(30 * s)
	if rate := server.upRate() / mbit; rate > 0.9 {
		t.Errorf("it sends %.2f Mbit/s", rate)
	}
}
