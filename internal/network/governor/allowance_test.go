package governor

import (
	"net/netip"
	"testing"
	"time"
)

// stopsAtIdleSources has a home ask six idle sources at once, again and again, and wait for the last of them each time.
// The first source owes most. It returns the share of the time that the downlink alone would have needed.
func stopsAtIdleSources(w *world, home *node) (busyShare float64) {
	const stops, chunkBytes = 20, 256 << 10
	ends := w.peers(home, 6, 125, 125)
	for _, e := range others(ends) {
		e.node.Governor.up.rate = 125 * mbit
	}
	var waits []time.Duration
	// The home first measures its downlink, which overshoots it.
	for _, e := range others(ends) {
		e.backlog = 16 * chunkBytes
	}
	w.run(10 * s)
	began, bytes := w.now, 0
	for range stops {
		for i, e := range ends {
			owed := 2 * chunkBytes
			if i == 0 {
				owed = 10 * chunkBytes
			}
			bytes += owed
			home.Expect(w.now, e.Peer, float64(owed), 125*mbit)
		}
		for _, e := range ends {
			if home.AllowanceIsStale(e.Peer) {
				w.sendProbe(e, home.Probe(w.now, e.Peer))
			}
			owed := int(e.claim.owedBytes)
			w.at(w.now+home.delay+e.other.node.delay+ms, func() { e.other.backlog += owed })
		}
		for owing := true; owing; {
			w.run(Beat)
			waits = append(waits, home.down.waits...)
			owing = false
			for _, e := range ends {
				owing = owing || e.claim.owedBytes > maxBurstBytes
			}
		}
	}
	home.down.waits = waits
	return float64(bytes) / (home.down.mbit * mbit) / (w.now - began).Seconds()
}

func TestAReplysStopsFillTheDownlinkAndDoNotFloodIt(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 50, 10)
	busyShare := stopsAtIdleSources(w, home)
	if p95, most := home.down.waitMs(0.95), home.down.waitMs(1); busyShare < 0.85 || p95 > 30 || most > 100 {
		t.Errorf("the downlink is busy for %.2f of the time, with a queue of %.0f ms at p95 and %.0f at most", busyShare, p95, most)
	}
}

func TestASourceThatSendsNothingLosesItsPart(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 50, 10)
	ends := w.peers(home, 2, 125, 125)
	download(ends[:1])
	w.run(5 * s)
	home.Expect(w.now, ends[1].Peer, 1e9, 1000*mbit)
	w.expectFullAndShort(5*s, home.down, ends, 45)
}

func TestASenderKeepsItsAllowanceAsBytesInFlight(t *testing.T) {
	const allowance, roundTrip = 40 * mbit, 60 * ms
	for name, c := range map[string]struct {
		inFlight, peerUpQueue time.Duration
		sends                 bool
	}{
		"no queue":                          {roundTrip, 0, true},
		"a queue in the receiver's link":    {roundTrip + 40*ms, 0, false},
		"a queue of acknowledgements":       {roundTrip + 40*ms, 40 * ms, true},
		"a receiver that claims a long one": {roundTrip + s, 5 * s, false},
	} {
		g := New(Greedy, nil)
		p := g.Add(nil, netip.Prefix{})
		g.Acknowledged(0, p, 0, roundTrip)
		g.Hear(0, p, Probe{Allowance: allowance, UpQueue: c.peerUpQueue})
		p.SetInFlight(int(allowance * c.inFlight.Seconds()))
		if burst, _ := g.Reserve(0, p, endless); (burst > 0) != c.sends {
			t.Errorf("with %s, it sends %d bytes", name, burst)
		}
	}
}
