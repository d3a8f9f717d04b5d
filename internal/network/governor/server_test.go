package governor

import (
	"cmp"
	"fmt"
	"testing"
	"time"
)

// webDownload has a home download from a web server, asking for 20 ms of data at a time. The server takes the time
// thinks, on average, to answer a probe. It returns the end that counts what arrives.
func (w *world) webDownload(home *node, thinks time.Duration) *end {
	server := w.node(Greedy, 10_000, 10_000)
	near, far := &end{node: home}, &end{node: server}
	near.other = far
	far.other = near
	near.Peer = home.AddServer(near, server.subnet)
	home.ends = append(home.ends, near)

	probing := false
	probe := func() {
		sent, lost := w.now, func() { probing = false }
		answer := func() { w.carry(far, 80, func() { home.Timed(w.now, near.Peer, sent); probing = false }, lost) }
		w.carry(near, 80, func() { w.at(w.now+seconds(w.random.ExpFloat64()*thinks.Seconds()), answer) }, lost)
	}
	arrived := func() { near.got += packetBytes; home.Wake(w.now); home.Received(near.Peer, packetBytes) }
	var request func()
	request = func() {
		if !probing && home.RateFrom(w.now, near.Peer) > 0 {
			probing = true
			w.at(w.now+15*ms, probe)
		}
		// With no limit from the governor, TCP would run at the link's full rate.
		rate := cmp.Or(home.RateFrom(w.now, near.Peer), home.down.mbit*mbit)
		packets := max(1, int(rate*0.02/packetBytes))
		w.carry(near, 80, func() {
			for range packets {
				w.carry(far, packetBytes, arrived, func() {})
			}
		}, func() {})
		w.at(w.now+seconds(float64(packets*packetBytes)/rate), request)
	}
	probe()
	request()
	return near
}

func TestAWebServerAloneFillsTheLinkAndKeepsItsQueueShort(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 100, 20)
	web := []*end{w.webDownload(home, 0)}
	w.run(3 * s)
	w.expectFullAndShort(10*s, home.down, web, 95)
	home.down.mbit = 20
	// The governor may once mistake such a drop in speed for an erratic server, so allow time for that.
	w.run(10 * s)
	w.expectFullAndShort(10*s, home.down, web, 19)
}

// The governor's initial rate is higher than these links can carry.
func TestAQueueThatRisesAndFallsIsNotTakenForAnUnevenServer(t *testing.T) {
	for _, downMbit := range []float64{10, 15, 25, 35} {
		t.Run(fmt.Sprint(downMbit), func(t *testing.T) {
			w := newWorld(t)
			home := w.node(Polite, downMbit, 5)
			home.down.buffer = 100 * ms
			web := w.webDownload(home, 0)
			w.run(10 * s)
			if web.server.erraticFor > 0 {
				t.Error("the download went unpaced")
			}
		})
	}
}

func TestAServerThatAnswersUnevenlyIsNotTakenForAQueue(t *testing.T) {
	for _, thinks := range []time.Duration{3 * ms, 6 * ms, 9 * ms, 12 * ms, 15 * ms, 20 * ms, 50 * ms, 200 * ms} {
		t.Run(thinks.String(), func(t *testing.T) {
			w := newWorld(t)
			home := w.node(Polite, 200, 20)
			web := []*end{w.webDownload(home, thinks)}
			w.run(40 * s)
			got := mbitTo(web, 40*s)
			if t.Log(got); got < 180 {
				t.Errorf("%.0f Mbit/s of 200", got)
			}
		})
	}
}

func TestAWebServerGetsWhatPeersLeave(t *testing.T) {
	for name, tt := range map[string]struct {
		theirPeers int
		jitter     time.Duration
		minMbit    float64
	}{
		"they know their own links": {theirPeers: 3, minMbit: 36},
		"jitter":                    {theirPeers: 3, jitter: 5 * ms, minMbit: 36},
		"they have no other peer":   {minMbit: 16},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			home := w.node(Polite, 100, 20)
			home.up.jitter = tt.jitter
			home.down.jitter = tt.jitter
			peers := w.peers(home, 4, 100, 10)
			for _, e := range others(peers) {
				w.peers(e.node, tt.theirPeers, 200, 200)
			}
			download(peers)
			all := append(peers, w.webDownload(home, 0))
			w.run(5 * s)
			w.expectFullAndShort(10*s, home.down, all, 90)
			if got := mbitTo(peers, 10*s); got < tt.minMbit {
				t.Errorf("the peers sent %.1f Mbit/s of their 40", got)
			}
		})
	}
}

func TestAWebServerDoesNotHideTheUplinksQueue(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 100, 20)
	peers := w.peers(home, 1, 200, 200)
	upload(peers)
	w.webDownload(home, 0)
	w.run(5 * s)
	w.expectFullAndShort(10*s, home.up, others(peers), 18)
}
