package transport

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/apernet/quic-go/monotime"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

// A Pacer runs a node's governor: it gives it the time, and carries its probes.
type Pacer struct {
	epoch time.Time // on a beat, so that the governor's beats are the sockets'

	mu       sync.Mutex
	governor *governor.Governor
	flows    map[*flow]struct{}
	byAddr   map[probeAddr]*flow
	turns    map[netip.Prefix]*subnetTurn
	timer    *time.Timer // for the next tick; nil until there has been one
	ticking  bool
}

// A subnetTurn is held by the one flow of a subnet that is waiting for the uplink.
// So opening more connections wins no more of it.
type subnetTurn struct {
	sync.Mutex
	subnet netip.Prefix
	flows  int // under the pacer's lock
}

// A probeAddr says which flow a probe over UDP is for. Both ends of one may have the same Pacer.
type probeAddr struct {
	sockets *Sockets
	token   probeToken
}

// NewPacer returns a Pacer. It runs only while weights are moving, and needs no closing.
func NewPacer(manner governor.Manner) *Pacer {
	return &Pacer{
		epoch:    time.Now().Add(untilNext(governor.TickEvery) - governor.TickEvery),
		governor: governor.New(manner, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
		flows:    make(map[*flow]struct{}),
		turns:    make(map[netip.Prefix]*subnetTurn),
		byAddr:   make(map[probeAddr]*flow),
	}
}

// Attach lets the Pacer pace the streams of s. All Sockets on one link should have the same Pacer.
func (pc *Pacer) Attach(s *Sockets) { s.pacer.Store(pc) }

// State returns what the governor believes of the link. It is zero until weights have been paced.
func (pc *Pacer) State() governor.State {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	if pc.timer == nil {
		return governor.State{}
	}
	return pc.governor.State()
}

// now is called with the lock held, so that the governor's time never goes back.
func (pc *Pacer) now() time.Duration { return time.Since(pc.epoch) }

// Pace returns a stream to use in place of p, whose writes take turns with those to other subnets.
// Both ends must agree on probes. Without them, the governor learns nothing from this peer.
func (pc *Pacer) Pace(p *Stream, subnet netip.Prefix, probes bool) *Stream {
	f := &flow{Conn: p.Conn, pacer: pc, quic: p.quic, ended: make(chan struct{}), sendProbe: func(governor.Probe) {}}
	switch {
	case probes && p.quic != nil:
		f.addr = probeAddr{p.quic.sockets, p.quic.probeToken()}
		f.sendProbe = func(m governor.Probe) { f.addr.sockets.sendProbe(p.from(), f.addr.token, m) }
	case probes:
		framed := &framedConn{Conn: p.Conn, heard: func(m governor.Probe) { pc.hear(f, m) }}
		f.Conn, f.sendProbe = framed, framed.sendProbe
	}

	var handshake time.Duration // its round trip, which met no queue of this connection's making
	switch {
	case p.quic != nil:
		f.acks = &p.quic.window
		handshake = p.quic.raw.ConnectionStats().MinRTT
	case p.tcp != nil:
		f.acks = newTCPAcks(p.tcp)
		if f.acks != nil {
			_, handshake = f.acks.takeAcks()
		}
	}

	pc.mu.Lock()
	if pc.turns[subnet] == nil {
		pc.turns[subnet] = &subnetTurn{subnet: subnet}
	}
	f.peer, f.turn = pc.governor.Add(f, subnet), pc.turns[subnet]
	pc.governor.Acknowledged(pc.now(), f.peer, 0, handshake)
	f.turn.flows++
	pc.flows[f] = struct{}{}
	if f.addr.sockets != nil {
		pc.byAddr[f.addr] = f
	}
	pc.mu.Unlock()
	pc.probe(f)

	end := sync.OnceFunc(func() { pc.remove(f) })
	return &Stream{
		Conn: f, remote: p.remote, ticket: p.ticket, quic: p.quic, tcp: p.tcp, from: p.from,
		finish: func() error { end(); return p.finish() },
		abort:  func() { end(); p.abort() },
	}
}

func (pc *Pacer) remove(f *flow) {
	close(f.ended)
	pc.mu.Lock()
	defer pc.mu.Unlock()
	pc.governor.Remove(f.peer)
	delete(pc.flows, f)
	delete(pc.byAddr, f.addr)
	f.turn.flows--
	if f.turn.flows == 0 {
		delete(pc.turns, f.turn.subnet)
	}
}

// wake notes that weights are on the move. The lock must be held.
func (pc *Pacer) wake(now time.Duration) {
	pc.governor.Wake(now)
	if !pc.ticking {
		pc.ticking, pc.timer = true, time.AfterFunc(0, pc.tick)
	}
}

func (pc *Pacer) tick() {
	pc.mu.Lock()
	now := pc.now()
	for f := range pc.flows {
		f.report(now)
	}
	due := pc.governor.Tick(now)
	pc.ticking = !pc.governor.Resting(now)
	for f := range pc.flows {
		f.updateWindow(!pc.ticking)
	}
	if pc.ticking {
		pc.timer.Reset(governor.NextTick(now) - pc.now())
	}
	pc.mu.Unlock()
	for _, p := range due {
		switch owner := p.Owner.(type) {
		case *flow:
			pc.probe(owner)
		case *Download:
			owner.probeDue.Store(true)
		}
	}
}

func (pc *Pacer) probe(f *flow) {
	pc.mu.Lock()
	m := pc.governor.Probe(pc.now(), f.peer)
	pc.mu.Unlock()
	f.sendProbe(m)
}

func (pc *Pacer) hear(f *flow, m governor.Probe) {
	pc.mu.Lock()
	reply, ok := pc.governor.Hear(pc.now(), f.peer, m)
	pc.mu.Unlock()
	if ok {
		f.sendProbe(reply)
	}
}

func (pc *Pacer) hearOverUDP(addr probeAddr, m governor.Probe) {
	pc.mu.Lock()
	f := pc.byAddr[addr]
	pc.mu.Unlock()
	if f != nil {
		pc.hear(f, m)
	}
}

// untilNext returns the time until the next multiple of a step, on a clock that the whole process shares.
func untilNext(step time.Duration) time.Duration { return step - time.Duration(monotime.Now())%step }
