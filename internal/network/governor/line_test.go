package governor

import (
	"fmt"
	"net/netip"
	"testing"
	"time"
)

// thinHome returns a home that uploads to six peers, over connections whose transport reports acknowledgements from the start.
func (w *world) thinHome(upMbit float64, buffer time.Duration) (*node, []*end) {
	home := w.node(Polite, 16, upMbit)
	home.up.buffer = buffer
	ends := w.peers(home, 6, 200, 200)
	for _, e := range ends {
		home.Acknowledged(0, e.Peer, 0, 2*(home.delay+e.other.node.delay))
	}
	upload(ends)
	return home, ends
}

func TestAThinUplinkIsUsedButNotFlooded(t *testing.T) {
	for _, upMbit := range []float64{0.256, 0.5, 1} {
		t.Run(fmt.Sprint(upMbit), func(t *testing.T) {
			w := newWorld(t)
			home, ends := w.thinHome(upMbit, s)
			w.run(40 * s)
			w.run(20 * s)
			got := mbitTo(others(ends), 20*s)
			packetMs := 1e3 * packetBytes / (upMbit * mbit)
			t.Logf("%.2f Mbit/s, with a queue of %.0f ms at p50 and %.0f at p95", got, home.up.waitMs(0.5), home.up.waitMs(0.95))
			if got < 0.7*upMbit || home.up.waitMs(0.5) > 3*packetMs || home.up.drops > 0 {
				t.Errorf("a packet takes %.0f ms, and %d were dropped", packetMs, home.up.drops)
			}
		})
	}
}

func TestAnUplinkThatHasBecomeThinIsNotFlooded(t *testing.T) {
	w := newWorld(t)
	home, _ := w.thinHome(20, 600*ms)
	w.run(5 * s)
	home.up.mbit = 0.5
	w.run(30 * s)
	w.run(20 * s)
	if queueMs := home.up.waitMs(0.5); queueMs > 100 {
		t.Errorf("the queue is %.0f ms", queueMs)
	}
}

func TestASlowDownlinkIsMeasuredAtOnceThoughItsBufferShowsNoQueue(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 8, 8)
	home.down.buffer = 3 * ms
	download(w.peers(home, 4, 200, 200))
	w.run(s)
	if got := home.State().DownCapacityBytesPerS / mbit; got < 4 || got > 10 {
		t.Errorf("it takes 8 Mbit/s for %.1f", got)
	}
}

func TestAThinUplinkIsMeasuredThoughItsBufferHoldsNoPacket(t *testing.T) {
	w := newWorld(t)
	home, _ := w.thinHome(1, 5*ms)
	w.run(20 * s)
	if got := home.State().UpCapacityBytesPerS / mbit; got == 0 || got > 2 {
		t.Errorf("it takes 1 Mbit/s for %.2f", got)
	}
}

func TestAThinUplinkGivesWayToAHousemate(t *testing.T) {
	w := newWorld(t)
	home, _ := w.thinHome(1, 500*ms)
	w.run(20 * s)
	housemate := w.tcpUpload(home)
	w.run(10 * s)
	if got := housemate.mbitIn(20 * s); got < 0.6 {
		t.Errorf("the housemate gets %.2f Mbit/s of 1", got)
	}
}

func TestAFirstUploadGrowsOnlyAsItIsAcknowledged(t *testing.T) {
	w := newWorld(t)
	g := w.node(Polite, 1, 1)
	p := g.Add(nil, netip.Prefix{})
	g.Acknowledged(0, p, 0, 60*ms)
	g.Hear(0, p, Probe{Allowance: 100 * mbit})
	p.SetInFlight(50e3)
	if !g.windowIsFull(p) {
		t.Error("a link that has delivered nothing may have over 50 kB in flight")
	}
	g.Acknowledged(60*ms, p, 20e3, 60*ms)
	g.Tick(60 * ms)
	if g.windowIsFull(p) {
		t.Error("the window has not grown")
	}
}

func TestADownlinkThatWasMisjudgedIsNotBelievedSlowForEver(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 20, 20)
	ends := w.peers(home, 4, 200, 200)
	download(ends)
	w.run(5 * s)
	home.down.mbit = 4
	w.run(2 * s)
	home.down.mbit = 20
	for _, e := range others(ends) {
		e.backlog = 0
		e.burst = 0
	}
	for range 4 {
		home.Wake(w.now)
		w.run(s)
	}
	if got := home.State().DownCapacityBytesPerS / mbit; got < 10 {
		t.Errorf("it still takes 20 Mbit/s for %.1f", got)
	}
}

func TestPeersThatWereFirstProbedBehindAQueueDoNotHideIt(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 100, 20)
	home.up.buffer = s
	w.peers(home, 1, 200, 200)
	w.run(s)
	home.up.held = 500 * ms
	w.run(s)
	upload(w.peers(home, 12, 200, 200))
	w.run(4 * s)
	if queue := home.Governor.up.queue; queue < 400*ms {
		t.Errorf("it sees %v of a queue of 500 ms", queue)
	}
}
