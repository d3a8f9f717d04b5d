package governor

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
)

const s = time.Second

// Each kind of home connection is tested uploading and downloading, at 20 Mbit/s in that direction.
func TestTheLinkIsFullAndItsQueueShort(t *testing.T) {
	type home struct {
		*node
		link *queue
		ends []*end
	}
	tests := map[string]struct {
		peers int
		// before sets up the home's conditions at the start.
		before func(home)
		// later changes the home's conditions after five seconds, which is three seconds before measuring begins.
		later   func(home)
		minMbit float64
	}{
		"one peer":     {peers: 1, minMbit: 19},
		"twelve peers": {peers: 12, minMbit: 19},
		"4% loss":      {peers: 4, before: func(h home) { h.link.loss = 0.04 }, minMbit: 18},
		"jitter":       {peers: 6, before: func(h home) { h.up.jitter, h.down.jitter = 5*ms, 5*ms }, minMbit: 18},
		"far away":     {peers: 4, before: func(h home) { h.delay = 100 * ms }, minMbit: 18},
		"half far away": {peers: 6, minMbit: 19, before: func(h home) {
			for _, e := range h.ends[:3] {
				e.other.node.delay = 150 * ms
			}
		}},
		"a call":        {peers: 4, later: func(h home) { h.link.others = 4 }, minMbit: 15},
		"a slower link": {peers: 4, later: func(h home) { h.link.mbit = 4 }, minMbit: 3.5},
		"a faster link": {peers: 4, later: func(h home) { h.link.mbit = 80 }, minMbit: 75},
		"a fast clock":  {peers: 4, before: func(h home) { h.drift = 1e-3 }, minMbit: 19},
		"a slow clock":  {peers: 4, before: func(h home) { h.drift = -1e-3 }, minMbit: 19},
		"a peer that hides the queue": {peers: 5, minMbit: 19, before: func(h home) {
			h.ends[0].other.node.lie = func(m *Probe) { m.SentAt, m.UpQueue = m.Echo, time.Second }
		}},
		"peers that invent a queue": {peers: 5, minMbit: 19, later: func(h home) {
			for _, e := range h.ends[:3] {
				e.other.node.lie = func(m *Probe) { m.Echo -= 300 * ms; m.Packets.Lost = m.Packets.Sent }
			}
		}},
	}
	for name, tt := range tests {
		for _, direction := range []string{"up", "down"} {
			t.Run(name+"/"+direction, func(t *testing.T) {
				w := newWorld(t)
				h := home{node: w.node(Polite, 100, 100)}
				h.link = h.down
				if direction == "up" {
					h.link = h.up
				}
				h.link.mbit = 20
				h.ends = w.peers(h.node, tt.peers, 200, 200)
				if tt.before != nil {
					tt.before(h)
				}
				receivers := h.ends
				if direction == "up" {
					receivers = others(h.ends)
				}
				download(receivers)
				w.run(5 * s)
				if tt.later != nil {
					tt.later(h)
				}
				w.run(3 * s)
				w.expectFullAndShort(20*s, h.link, receivers, tt.minMbit)
			})
		}
	}
}

func TestAFirstSliceIsQuick(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 300, 20)
	home.down.loss = 0.02
	ends := w.peers(home, 1, 500, 100)
	download(ends)
	w.run(2300 * ms)
	t.Log(ends[0].got)
	if ends[0].got < 20e6 {
		t.Errorf("%d bytes in 2.3 s", ends[0].got)
	}
}

func TestANewConnectionStartsAtTheNodesRate(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 100, 20)
	old := w.peers(home, 3, 200, 200)
	upload(old)
	w.run(5 * s)
	for _, e := range old {
		e.backlog = 0
		e.burst = 0
	}
	w.run(30 * s)
	fresh := w.peers(home, 1, 200, 200)
	upload(fresh)
	// Let the first packets arrive.
	w.run(40 * ms)
	w.expectFullAndShort(200*ms, home.up, others(fresh), 18)
}

func TestAShallowBufferSeldomOverflows(t *testing.T) {
	for _, direction := range []string{"up", "down"} {
		t.Run(direction, func(t *testing.T) {
			w := newWorld(t)
			home := w.node(Polite, 20, 20)
			home.up.buffer = 10 * ms
			home.down.buffer = 10 * ms
			q, receivers := home.down, w.peers(home, 4, 200, 200)
			if direction == "up" {
				q = home.up
				receivers = others(receivers)
			}
			download(receivers)
			w.run(3 * s)
			w.expectFullAndShort(20*s, q, receivers, 18)
			t.Log(q.drops, q.passed)
			if q.drops > q.passed/100 {
				t.Errorf("%d packets were dropped, and %d passed", q.drops, q.passed)
			}
		})
	}
}

func TestOnlyAPoliteUplinkGivesWay(t *testing.T) {
	for manner, want := range map[Manner][2]float64{Polite: {0.5, 1}, Greedy: {10, 20}} {
		t.Run([]string{"polite", "greedy"}[manner], func(t *testing.T) {
			w := newWorld(t)
			home := w.node(manner, 100, 20)
			ends := w.peers(home, 4, 200, 200)
			upload(ends)
			w.run(3 * s)
			// Another upload keeps a queue, which rises and falls as TCP's does.
			for i := range 100 {
				home.up.held = 100*ms + time.Duration(i%40)*ms/4
				w.run(100 * ms)
			}
			w.run(s)
			if got := mbitTo(others(ends), s); got < want[0] || got > want[1] {
				t.Errorf("%.1f Mbit/s beside another upload, want %v", got, want)
			}
			home.up.held = 0
			w.run(4 * s)
			w.run(s)
			if got := mbitTo(others(ends), s); got < 19 {
				t.Errorf("%.1f Mbit/s after it has ended", got)
			}
		})
	}
}

func TestAHousematesUploadGetsTheLinkWhateverItsBuffer(t *testing.T) {
	for _, buffer := range []time.Duration{10 * ms, 15 * ms, 20 * ms, 30 * ms, 250 * ms} {
		t.Run(buffer.String(), func(t *testing.T) {
			w := newWorld(t)
			home := w.node(Polite, 100, 20)
			home.up.buffer = buffer
			ends := w.peers(home, 6, 200, 200)
			upload(ends)
			w.run(5 * s)
			housemate := w.tcpUpload(home)
			w.run(10 * s)
			if got := housemate.mbitIn(20 * s); got < 16 {
				t.Errorf("the housemate gets %.1f Mbit/s of 20", got)
			}
			housemate.stopped = true
			w.run(10 * s)
			w.expectFullAndShort(10*s, home.up, others(ends), 18)
		})
	}
}

func TestAHousematesUploadGrowsUnhinderedInAShallowBuffer(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 100, 20)
	home.up.buffer = 10 * ms
	upload(w.peers(home, 8, 200, 200))
	w.run(5 * s)
	housemate := w.tcpUpload(home)
	// TCP needs about ten seconds to reach the link's rate if it loses no packet on the way.
	w.run(10 * s)
	if got := housemate.mbitIn(4 * s); got < 17.5 {
		t.Errorf("after ten seconds, the housemate gets %.1f Mbit/s of 20", got)
	}
}

func TestAHousemateWhoBeginsWithTheNodeGetsTheLinkAtOnce(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 100, 20)
	home.up.buffer = 10 * ms
	upload(w.peers(home, 8, 200, 200))
	var err error
	if got := w.tcpUpload(home).mbitIn(20 * s); got < 16 {
		err = fmt.Errorf("in its first 20 s the housemate gets %.1f Mbit/s of 20", got)
	}
	knownbug.Shows(t, "9.18-housemate-behind-a-shallow-buffer", err, "in its first 20 s the housemate gets")
}

// Wi-Fi stops for a moment whenever it scans for other networks.
func TestPausesCostLittleMoreThanTheyLast(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 100, 50)
	ends := w.peers(home, 4, 200, 200)
	upload(ends)
	w.run(3 * s)
	for pause := w.now; pause < w.now+20*s; pause += s {
		w.at(pause, func() { home.up.busyUntil += 100 * ms })
	}
	w.run(20 * s)
	if got := mbitTo(others(ends), 20*s); got < 42 {
		t.Errorf("%.1f Mbit/s of the 45 that there are", got)
	}
}

func TestALongerRouteIsNotTakenForAQueue(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 100, 20)
	ends := w.peers(home, 4, 200, 200)
	upload(ends)
	w.run(3 * s)
	home.delay += 40 * ms
	w.run(12 * s)
	w.expectFullAndShort(10*s, home.up, others(ends), 18)
}

func TestSlowPeersDoNotSlowTheNode(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 100, 50)
	ends := append(w.peers(home, 3, 3, 3), w.peers(home, 2, 200, 200)...)
	upload(ends)
	w.run(5 * s)
	w.expectFullAndShort(10*s, home.up, others(ends), 47)
	if wait := ends[0].other.node.down.waitMs(0.5); wait > 25 {
		t.Errorf("a slow peer's queue is %.0f ms", wait)
	}
}

func TestABottleneckBetweenTheLinksIsNotFlooded(t *testing.T) {
	for name, buffer := range map[string]time.Duration{"deep": 500 * ms, "shallow": 8 * ms} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			home := w.node(Polite, 100, 50)
			ends := w.peers(home, 4, 200, 200)
			w.peers(ends[0].other.node, 3, 200, 200)
			middle := &queue{mbit: 5, buffer: buffer}
			ends[0].middle = middle
			upload(ends[:1])
			w.run(5 * s)
			middle.passed = 0
			middle.drops = 0
			w.run(20 * s)
			got := mbitTo(others(ends), 20*s)
			t.Log(got, middle.drops, middle.passed)
			if got < 3.5 || middle.drops > middle.passed/6 {
				t.Errorf("%.1f Mbit/s of 5, with %d packets dropped and %d passed", got, middle.drops, middle.passed)
			}
		})
	}
}

func TestControlMessagesDoNotWaitButCannotCarryWeights(t *testing.T) {
	g := New(Polite, nil)
	for range 50 {
		g.Reserve(0, g.Add(nil, netip.Prefix{}), 1<<20)
	}
	p, passed := g.Add(nil, netip.Prefix{}), 0
	for g.PassControl(0, p, 1000) {
		passed++
	}
	if passed < 10 || passed > 20 {
		t.Errorf("%d kB passed a full queue", passed)
	}
}

func TestAFloodOfProbesGetsFewReplies(t *testing.T) {
	g := New(Polite, nil)
	p, replies := g.Add(nil, netip.Prefix{}), 0
	for now := time.Duration(0); now < s; now += 10 * time.Microsecond {
		if _, ok := g.Hear(now, p, Probe{}); ok {
			replies++
		}
	}
	if replies < 100 || replies > 250 {
		t.Errorf("%d replies in a second", replies)
	}
}

// FuzzProbes checks that nothing that one peer says can break the governor's arithmetic.
func FuzzProbes(f *testing.F) {
	honest := Probe{Reply: true, SentAt: 5 * s, Echo: ms, Allowance: 1e6}.Encode()
	f.Add(append(honest[:], make([]byte, ProbeBytes)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		g := newWorld(t).node(Polite, 1, 1)
		p := g.Add(nil, netip.Prefix{})
		for now := TickEvery; len(data) >= ProbeBytes; now, data = now+TickEvery, data[ProbeBytes:] {
			g.Hear(now, p, DecodeProbe([ProbeBytes]byte(data)))
			g.Reserve(now, p, 1<<20)
			g.Tick(now)
			if rate := g.RateTo(p); !(rate >= minFloor && rate < 1e12) {
				t.Fatalf("the rate is %v", rate)
			}
		}
	})
}

func TestAFastPeerGetsWhatSlowOnesLeave(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 150, 20)
	ends := append(w.peers(home, 6, 100, 10), w.peers(home, 1, 200, 200)...)
	download(ends)
	w.run(5 * s)
	w.expectFullAndShort(10*s, home.down, ends, 143)
}

// Uploaders answer when they choose, so in a swarm several often begin at once.
func TestBurstsFromManyPeersSeldomOverflowADownlink(t *testing.T) {
	const burstBytes, span = 2 << 20, 60 * s
	w := newWorld(t)
	home := w.node(Polite, 50, 10)
	home.down.buffer = 100 * ms
	ends := append(w.peers(home, 5, 200, 200), w.peers(home, 7, 100, 25)...)
	// Each sender has other peers too, so that it can measure its own uplink.
	for _, e := range others(ends) {
		w.peers(e.node, 3, 200, 200)
		e.node.Governor.up.capacity = e.node.up.mbit * mbit
	}
	random := rand.New(rand.NewPCG(3, 4))
	for at := time.Duration(0); at < span; at += seconds(random.ExpFloat64() * burstBytes / (40 * mbit)) {
		e := ends[random.IntN(len(ends))].other
		w.at(at, func() { e.backlog += burstBytes })
	}
	w.run(span)
	q := home.down
	if got := mbitTo(ends, span); got < 35 || q.waitMs(0.95) > 90 || q.drops > q.passed/50 {
		t.Errorf("%.1f Mbit/s, a queue of %.0f ms at p95, %d packets dropped and %d passed", got, q.waitMs(0.95), q.drops, q.passed)
	}
}

// In a swarm, slow peers send a chunk now and then, and each chunk is a new burst.
func TestAFastPeerGetsWhatSlowOnesBurstsLeave(t *testing.T) {
	const chunkBytes, span = 256 << 10, 15 * s
	w := newWorld(t)
	home := w.node(Polite, 300, 25)
	ends := append(w.peers(home, 1, 500, 500), w.peers(home, 16, 300, 25)...)
	// Each sender has other peers too, so that it can measure its own uplink.
	for _, e := range others(ends) {
		w.peers(e.node, 3, 200, 200)
		e.node.Governor.up.capacity = e.node.up.mbit * mbit
	}
	download(ends[:1])
	random := rand.New(rand.NewPCG(3, 4))
	for at := time.Duration(0); at < span; at += seconds(random.ExpFloat64() * chunkBytes / (60 * mbit)) {
		e := ends[1+random.IntN(len(ends)-1)].other
		w.at(at, func() { e.backlog += chunkBytes })
	}
	w.run(5 * s)
	w.expectFullAndShort(span-5*s, home.down, ends, 270)
}

func TestAnIdlePeerIsHeldBackOnlyForOthersThatExist(t *testing.T) {
	g := New(Polite, nil)
	first := g.Add(nil, netip.Prefix{})
	if got := g.Probe(0, first).Allowance; got != firstDownRate {
		t.Errorf("a lone peer may begin at %.0f Mbit/s", got/mbit)
	}
	for range 5 {
		g.Add(nil, netip.Prefix{})
	}
	if !g.AllowanceIsStale(first) || g.Probe(0, first).Allowance > firstDownRate/2 {
		t.Error("beside five others, it may still begin as fast")
	}
}
