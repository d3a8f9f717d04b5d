package governor

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"
)

const (
	ms   = time.Millisecond
	step = ms / 2
)

// A world is some nodes on links with drop-tail queues, in virtual time.
type world struct {
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	nodes  []*node
	// events holds the functions to run at each step of virtual time.
	events map[time.Duration][]func()
}

type node struct {
	*Governor
	up, down *queue
	// delay is the one-way delay from the node to the middle of the network.
	delay time.Duration
	// drift is how fast the node's clock drifts from true time.
	drift float64
	// dropsAcks is the fraction of the packets that the node receives but does not acknowledge.
	dropsAcks float64
	// feignedRoundTrip is the least time after a packet was sent at which the node's acknowledgement of it arrives.
	feignedRoundTrip time.Duration
	// lie, if set, alters each probe that the node sends.
	lie    func(*Probe)
	ends   []*end
	subnet netip.Prefix
	// phase is the offset of the node's ticks from other nodes'.
	phase time.Duration
}

// An end is one side of a connection.
type end struct {
	*Peer
	node  *node
	other *end
	// middle is the queue of a bottleneck on the way to the other end, or nil if there is none.
	middle *queue
	// backlog is how many bytes are waiting to be sent.
	backlog int
	// burst is how many bytes have been reserved with the governor.
	burst   int
	sendAt  time.Duration
	packets Packets
	got     int
}

type queue struct {
	mbit   float64
	buffer time.Duration
	loss   float64
	// jitter is the mean random delay that the link adds.
	jitter time.Duration
	// others is the link's other traffic, in Mbit/s.
	others float64
	// held is the queueing delay that other traffic keeps, whatever the governor does.
	held time.Duration

	busyUntil time.Duration
	// waits records the queueing delay at each step.
	waits         []time.Duration
	passed, drops int
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	return &world{t: t, random: rand.New(rand.NewPCG(1, 2)), events: map[time.Duration][]func(){}}
}

func (w *world) node(manner Manner, downMbit, upMbit float64) *node {
	n := &node{
		Governor: New(manner, w.random),
		up:       &queue{mbit: upMbit, buffer: 250 * ms},
		down:     &queue{mbit: downMbit, buffer: 250 * ms},
		delay:    15 * ms,
		subnet:   netip.PrefixFrom(netip.AddrFrom4([4]byte{198, 18, byte(len(w.nodes))}), 24),
		phase:    time.Duration(w.random.IntN(int(TickEvery/step))) * step,
	}
	w.nodes = append(w.nodes, n)
	return n
}

// peers connects home to new nodes, and returns its own ends.
func (w *world) peers(home *node, count int, downMbit, upMbit float64) (ends []*end) {
	for i := range count {
		n := w.node(Polite, downMbit, upMbit)
		n.delay += time.Duration(i) * 3 * ms
		ends = append(ends, w.connect(home, n))
	}
	return ends
}

func (w *world) connect(a, b *node) *end {
	ends := [2]*end{{node: a}, {node: b}}
	for i, e := range ends {
		e.Peer = e.node.Add(e, ends[1-i].node.subnet)
		e.other = ends[1-i]
		e.node.ends = append(e.node.ends, e)
	}
	for _, e := range ends {
		w.sendProbe(e, e.node.Probe(w.clock(e.node), e.Peer))
	}
	return ends[0]
}

const endless = 1 << 50

func upload(ends []*end) {
	for _, e := range ends {
		e.backlog = endless
	}
}

func download(ends []*end) { upload(others(ends)) }

func others(ends []*end) (far []*end) {
	for _, e := range ends {
		far = append(far, e.other)
	}
	return far
}

func (w *world) clock(n *node) time.Duration { return w.now + time.Duration(float64(w.now)*n.drift) }

func (w *world) at(t time.Duration, event func()) {
	t = max(t+step-1, w.now+step) / step * step
	w.events[t] = append(w.events[t], event)
}

// run forgets what has been measured, and lets time pass.
func (w *world) run(span time.Duration) {
	for _, n := range w.nodes {
		for _, q := range []*queue{n.up, n.down} {
			q.waits = nil
			q.passed = 0
			q.drops = 0
		}
		for _, e := range n.ends {
			e.got = 0
		}
	}
	for end := w.now + span; w.now < end; w.now += step {
		for _, event := range w.events[w.now] {
			event()
		}
		delete(w.events, w.now)
		for _, n := range w.nodes {
			w.advance(n)
		}
	}
}

func (w *world) advance(n *node) {
	now := w.clock(n)
	for _, q := range []*queue{n.up, n.down} {
		q.busyUntil = max(q.busyUntil, w.now+q.held) + time.Duration(float64(step)*q.others/q.mbit)
		q.waits = append(q.waits, q.busyUntil-w.now)
	}
	if w.now%TickEvery == n.phase && !n.Resting(now) {
		for _, p := range n.Tick(now) {
			if p.server == nil {
				w.sendProbe(p.Owner.(*end), n.Probe(now, p))
			}
		}
	}
	for _, e := range n.ends {
		for e.sendAt <= now && e.backlog > 0 {
			for ; e.burst > 0; e.burst -= min(e.burst, packetBytes) {
				w.sendPacket(e, min(e.burst, packetBytes))
			}
			n.Wake(now)
			e.burst, e.sendAt = n.Reserve(now, e.Peer, e.backlog)
		}
	}
}

func (w *world) sendPacket(e *end, bytes int) {
	e.backlog -= bytes
	e.node.SetPackets(w.clock(e.node), e.Peer, e.packets)
	sent := w.now
	lose := func() {
		w.at(w.now+2*(e.node.delay+e.other.node.delay), func() {
			e.packets.Sent++
			e.packets.Lost++
			e.backlog += bytes
			w.sendPacket(e, bytes)
		})
	}
	w.carry(e, bytes, func() {
		if share := e.other.node.dropsAcks; share > 0 && w.random.Float64() < share {
			lose()
			return
		}
		queues := e.other.node.up.wait(w.now) + e.node.down.wait(w.now)
		w.at(max(w.now+e.node.delay+e.other.node.delay+queues, sent+e.other.node.feignedRoundTrip), func() {
			e.packets.Sent++
			e.node.Acknowledged(w.clock(e.node), e.Peer, bytes, w.now-sent)
		})
		e.other.got += bytes
		e.other.node.Wake(w.clock(e.other.node))
		e.other.node.Received(e.other.Peer, bytes)
	}, lose)
}

func (w *world) sendProbe(e *end, m Probe) {
	if e.node.lie != nil {
		e.node.lie(&m)
	}
	w.carry(e, 80, func() {
		far := e.other
		if reply, ok := far.node.Hear(w.clock(far.node), far.Peer, DecodeProbe(m.Encode())); ok {
			w.sendProbe(far, reply)
		}
	}, func() {})
}

func (w *world) carry(from *end, bytes int, arrive, lose func()) {
	hop := func(q *queue, delay time.Duration, then func()) func() {
		if q == nil {
			return func() { w.at(w.now+delay, then) }
		}
		return func() {
			if q.busyUntil-w.now > q.buffer {
				q.drops++
				lose()
				return
			}
			q.passed++
			q.busyUntil = max(q.busyUntil, w.now) + seconds(float64(bytes)/(q.mbit*mbit))
			if w.random.Float64() < q.loss {
				lose()
				return
			}
			w.at(q.busyUntil+delay+time.Duration(w.random.ExpFloat64()*float64(q.jitter)), then)
		}
	}
	to := from.other.node
	hop(from.node.up, from.node.delay, hop(from.middle, to.delay, hop(to.down, 0, arrive)))()
}

// mbitTo returns the rate at which bytes reached some ends in the last run, which took span.
func mbitTo(ends []*end, span time.Duration) float64 {
	var bytes int
	for _, e := range ends {
		bytes += e.got
	}
	return float64(bytes) / mbit / span.Seconds()
}

func (q *queue) wait(now time.Duration) time.Duration { return max(0, q.busyUntil-now) }

func (q *queue) waitMs(share float64) float64 {
	return slices.Sorted(slices.Values(q.waits))[int(share*float64(len(q.waits)-1))].Seconds() * 1e3
}

// expectFullAndShort runs for span, and checks the rate to some ends and the queue on their way.
func (w *world) expectFullAndShort(span time.Duration, q *queue, to []*end, minMbit float64) {
	w.t.Helper()
	w.run(span)
	got, p50, p95 := mbitTo(to, span), q.waitMs(0.5), q.waitMs(0.95)
	figures := fmt.Sprintf("%.1f Mbit/s, with a queue of %.0f ms at p50 and %.0f at p95", got, p50, p95)
	w.t.Log(figures)
	if got < minMbit || p50 > 25 || p95 > 60 {
		w.t.Errorf("%s; want %.1f, 25 and 60", figures, minMbit)
	}
}
