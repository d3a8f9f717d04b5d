package governor

import (
	"testing"
	"time"
)

// webDownload has a home ask a web server for 20 ms of its rate at a time. It returns the end that counts what arrives.
func (w *world) webDownload(home *node) *end {
	server := w.node(Greedy, 10_000, 10_000)
	near, far := &end{node: home}, &end{node: server}
	near.other, far.other = far, near
	near.Peer = home.AddServer(near, server.subnet)
	home.ends = append(home.ends, near)

	probing := false
	answered := func(sent time.Duration) func() {
		return func() { home.Timed(w.now, near.Peer, sent); probing = false }
	}
	arrived := func() { near.got += packetBytes; home.Wake(w.now); home.Received(near.Peer, packetBytes) }
	var request func()
	request = func() {
		if !probing {
			probing = true
			done := answered(w.now)
			w.carry(near, 80, func() { w.carry(far, 80, done, func() { probing = false }) }, func() { probing = false })
		}
		packets := max(1, int(home.RateFrom(near.Peer)*0.02/packetBytes))
		w.carry(near, 80, func() {
			for range packets {
				w.carry(far, packetBytes, arrived, func() {})
			}
		}, func() {})
		w.at(w.now+seconds(float64(packets*packetBytes)/home.RateFrom(near.Peer)), request)
	}
	request()
	return near
}

func TestAWebServerAloneFillsTheLinkAndKeepsItsQueueShort(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 100, 20)
	web := []*end{w.webDownload(home)}
	w.run(3 * s)
	w.expectFullAndShort(10*s, home.down, web, 95)
	home.down.mbit = 20
	w.run(5 * s)
	w.expectFullAndShort(10*s, home.down, web, 19)
}

func TestAWebServerGetsWhatPeersLeave(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 100, 20)
	peers := w.peers(home, 4, 100, 10)
	for _, e := range others(peers) { // one that had no other peer would take our queue for its own
		w.peers(e.node, 3, 200, 200)
	}
	download(peers)
	all := append(peers, w.webDownload(home))
	w.run(5 * s)
	w.expectFullAndShort(10*s, home.down, all, 95)
	if got := mbitTo(peers, 10*s); got < 36 {
		t.Errorf("the peers sent %.1f Mbit/s of their 40", got)
	}
}

func TestAWebServerDoesNotHideTheUplinksQueue(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 100, 20)
	peers := w.peers(home, 1, 200, 200)
	upload(peers)
	w.webDownload(home)
	w.run(5 * s)
	w.expectFullAndShort(10*s, home.up, others(peers), 18)
}
