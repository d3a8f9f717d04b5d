//go:build linux

package main

import (
	"github.com/kestrel-commons/kestrel/lab/plan"
)

// A trial is one home, the peers that it trades with, and what is expected of it.
// The round trip between the home and a peer is 60 ms.
type trial struct {
	name       string
	home, peer plan.Link
	// senders is how many peers the home downloads from.
	senders int
	// receivers is how many peers download from the home.
	receivers int

	// meshed means that the senders are connected to each other too, so that they can tell the home's queue from their own.
	meshed bool

	// oneSlice means that the home downloads one slice of 20 MB, and not as much as it can.
	oneSlice bool
	// punched means that the home and its peers are behind cone NATs, and connect by hole punching.
	punched bool
	// relayed means that the home and its peers are behind symmetric NATs, and connect through the tracker's relay.
	relayed bool
	// noUDP means that the home's firewall drops UDP packets that are sent to the node.
	noUDP bool
	// seed means that the home's node is a seed.
	seed bool
	// bursty means that each chunk is requested from a peer drawn at random.
	bursty bool
	// call means that somebody at home is on a video call.
	call bool
	// rival means that somebody at home runs a competing upload over TCP.
	rival bool
	// laterRate multiplies the rates of the home's link from a quarter of the way through the trial. Zero leaves them alone.
	laterRate float64

	bars []bar
}

// A bar is a figure, and the limit on it if there is one.
type bar struct {
	name        string
	measure     func(*outcome) float64
	least, most float64
	// describe, if it is not nil, returns details to print after the figure.
	describe func(*outcome) string
}

func (b bar) atLeast(v float64) bar { b.least = v; return b }
func (b bar) atMost(v float64) bar  { b.most = v; return b }

func link(downMbit, upMbit, lossPercent, bufferMs float64) plan.Link {
	return plan.Link{DownMbit: downMbit, UpMbit: upMbit, DelayMs: 15, LossPercent: lossPercent, BufferMs: bufferMs}
}

func trials() []trial {
	var (
		up       = bar{name: "up Mbit/s", measure: (*outcome).upMbit}
		down     = bar{name: "down Mbit/s", measure: (*outcome).downMbit}
		rival    = bar{name: "rival Mbit/s", measure: (*outcome).rivalMbit}
		slice    = bar{name: "slice s", measure: (*outcome).sliceS}
		cores    = bar{name: "cores", measure: (*outcome).cores}
		callLost = bar{name: "call lost %", measure: (*outcome).callLostPercent}
		p50      = bar{name: "added ms p50", measure: func(o *outcome) float64 { return o.addedMs(0.5) }}
		p95      = bar{name: "p95", measure: func(o *outcome) float64 { return o.addedMs(0.95) }}

		cable   = link(300, 20, 0, 250)
		lossy   = link(300, 20, 0.5, 250)
		shallow = link(100, 20, 0, 10)
		fibre   = link(500, 100, 0, 250)
		server  = link(1000, 1000, 0, 100)
	)
	polite := func(others ...bar) []bar { return append(others, p50.atMost(25), p95.atMost(80)) }
	return []trial{
		{name: "slice", home: link(300, 20, 2, 250), peer: fibre, senders: 1, oneSlice: true, bars: []bar{slice.atMost(3)}},
		{name: "slice-punched", home: link(300, 20, 2, 250), peer: fibre, senders: 1, oneSlice: true, punched: true, bars: []bar{slice.atMost(3)}},
		{name: "slice-relayed", home: link(300, 20, 2, 250), peer: fibre, senders: 1, oneSlice: true, relayed: true, bars: []bar{slice}},

		{name: "up-idle", home: cable, peer: fibre, receivers: 8, bars: []bar{up.atLeast(18)}},
		{name: "up-idle-lossy", home: lossy, peer: fibre, receivers: 8, bursty: true, bars: []bar{up.atLeast(18)}},
		{name: "up-idle-fast", home: link(500, 500, 0.5, 250), peer: fibre, receivers: 4, bursty: true, bars: []bar{up.atLeast(450)}},
		{name: "up-idle-shallow", home: shallow, peer: fibre, receivers: 8, bars: []bar{up.atLeast(18)}},
		{name: "up-call", home: cable, peer: fibre, receivers: 8, call: true, bars: polite(up)},
		{name: "up-call-one", home: lossy, peer: fibre, receivers: 1, call: true, bars: polite(up)},
		{name: "up-call-no-udp", home: cable, peer: fibre, receivers: 4, call: true, noUDP: true, bars: polite(up)},
		{name: "up-call-halved", home: cable, peer: fibre, receivers: 4, call: true, laterRate: 0.5, bars: polite(up)},
		{name: "up-call-tripled", home: cable, peer: fibre, receivers: 4, call: true, laterRate: 3, bars: polite(up)},
		{name: "up-call-shallow", home: shallow, peer: fibre, receivers: 8, call: true, bars: []bar{up, callLost.atMost(2)}},
		{name: "up-rival", home: cable, peer: fibre, receivers: 8, rival: true, bars: []bar{up, rival.atLeast(16)}},
		{name: "up-rival-shallow", home: shallow, peer: fibre, receivers: 8, rival: true, bars: []bar{up, rival.atLeast(16)}},
		{name: "up-call-shallow-no-udp", home: shallow, peer: fibre, receivers: 4, call: true, noUDP: true, bars: []bar{up, callLost.atMost(2)}},
		{name: "up-call-lossy-no-udp", home: lossy, peer: lossy, receivers: 2, call: true, noUDP: true, bars: polite(up)},
		{name: "up-rival-no-udp", home: cable, peer: fibre, receivers: 4, rival: true, noUDP: true, bars: []bar{up, rival.atLeast(16)}},
		{name: "up-rival-shallow-no-udp", home: shallow, peer: fibre, receivers: 4, rival: true, noUDP: true, bars: []bar{up, rival}},
		{name: "rival-alone-shallow", home: shallow, rival: true, bars: []bar{rival}},
		{name: "up-seed", home: link(200, 200, 0, 100), peer: lossy, receivers: 8, seed: true, bursty: true, bars: []bar{up}},
		{name: "up-seed-rival", home: link(200, 200, 0, 100), peer: lossy, receivers: 8, seed: true, rival: true, bars: []bar{up, rival}},

		{name: "down-call", home: lossy, peer: fibre, senders: 8, call: true, bars: polite(down)},
		{name: "down-call-bursty", home: link(100, 10, 0.5, 250), peer: link(500, 500, 0.5, 250), senders: 6, call: true, bursty: true, bars: polite(down)},
		{name: "down-call-one", home: link(100, 10, 0.5, 250), peer: server, senders: 1, call: true, bars: polite(down)},
		{name: "down-call-no-udp", home: link(100, 10, 0, 250), peer: fibre, senders: 4, call: true, noUDP: true, bars: polite(down)},
		{name: "down-call-shallow", home: shallow, peer: fibre, senders: 4, call: true, bars: []bar{down, callLost.atMost(2)}},
		{name: "down-call-shallow-no-udp", home: shallow, peer: fibre, senders: 4, call: true, noUDP: true, bars: []bar{down, callLost.atMost(2)}},
		{name: "down-lossy-no-udp", home: lossy, peer: lossy, senders: 10, noUDP: true, bars: []bar{down}},
		{name: "down-slow-peers", home: lossy, peer: lossy, senders: 10, bars: []bar{down.atLeast(180)}},

		{name: "both", home: link(300, 10, 0, 250), peer: fibre, senders: 6, receivers: 4, bars: []bar{down.atLeast(260), up.atLeast(2)}},
		{name: "both-call", home: link(300, 10, 0.5, 250), peer: fibre, senders: 6, receivers: 4, call: true, bars: polite(down, up)},
		{name: "gigabit-down", home: server, peer: server, senders: 4, bars: []bar{down.atLeast(900), cores.atMost(2)}},
		{name: "gigabit-up", home: server, peer: server, receivers: 4, bars: []bar{up.atLeast(900), cores.atMost(2)}},
	}
}
