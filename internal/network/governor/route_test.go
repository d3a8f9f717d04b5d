package governor

import (
	"fmt"
	"testing"
	"time"
)

func TestASlightlyLongerRouteIsNotTakenForAQueue(t *testing.T) {
	for _, peers := range []int{1, 4, 12} {
		for _, more := range []time.Duration{4 * ms, 7 * ms, 10 * ms, 14 * ms} {
			t.Run(fmt.Sprint(peers, " peers/", 2*more), func(t *testing.T) {
				w := newWorld(t)
				home := w.node(Polite, 100, 20)
				ends := w.peers(home, peers, 200, 200)
				upload(ends)
				w.run(3 * s)
				home.delay += more
				w.run(20 * s)
				w.expectFullAndShort(20*s, home.up, others(ends), 18)
			})
		}
	}
}

// A housemate's upload that its own window limits keeps a queue as steady as a route.
func TestAHousematesSteadyUploadKeepsTheLink(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 100, 20)
	upload(w.peers(home, 4, 200, 200))
	w.run(3 * s)
	housemate := w.tcpUpload(home)
	housemate.maxWindow = 140 // The path holds 107 packets, so 18 ms of them wait.
	w.run(30 * s)
	got := housemate.mbitIn(30 * s)
	t.Logf("the housemate gets %.1f Mbit/s of 20, with a queue of %.0f ms", got, home.up.waitMs(0.5))
	if got < 16 {
		t.Error("want 16")
	}
}

func TestTwoNodesInOneHomeDoNotOutbidEachOther(t *testing.T) {
	w := newWorld(t)
	first := w.node(Polite, 100, 20)
	upload(w.peers(first, 4, 200, 200))
	w.run(5 * s)
	second := w.node(Polite, 100, 20)
	second.up = first.up
	ends := w.peers(second, 4, 200, 200)
	upload(ends)
	w.run(60 * s)
	w.expectFullAndShort(10*s, first.up, append(others(ends), others(first.ends)...), 18)
}
