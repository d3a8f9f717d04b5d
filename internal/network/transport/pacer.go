package transport

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

// A Pacer runs a node's governor: it gives it the time, and carries its probes.
type Pacer struct {
	sockets *Sockets
	epoch   time.Time

	mu       sync.Mutex
	governor *governor.Governor
	flows    map[*flow]struct{}
	byToken  map[probeToken]*flow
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

// NewPacer returns a Pacer, which works until its Sockets close.
func NewPacer(s *Sockets, manner governor.Manner) *Pacer {
	pc := &Pacer{
		sockets: s, epoch: time.Now(),
		governor: governor.New(manner, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
		flows:    make(map[*flow]struct{}),
		turns:    make(map[netip.Prefix]*subnetTurn),
		byToken:  make(map[probeToken]*flow),
	}
	s.loops.Go(pc.listen)
	return pc
}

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
	case probes && p.OverUDP():
		f.token = p.quic.probeToken()
		f.sendProbe = func(m governor.Probe) { pc.sockets.sendProbe(p.from(), f.token, m) }
	case probes:
		framed := &framedConn{Conn: p.Conn, heard: func(m governor.Probe) { pc.hear(f, m) }}
		f.Conn, f.sendProbe = framed, framed.sendProbe
	}

	pc.mu.Lock()
	if pc.turns[subnet] == nil {
		pc.turns[subnet] = &subnetTurn{subnet: subnet}
	}
	f.peer, f.turn = pc.governor.Add(f, subnet), pc.turns[subnet]
	f.turn.flows++
	pc.flows[f] = struct{}{}
	if f.token != (probeToken{}) {
		pc.byToken[f.token] = f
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
	delete(pc.byToken, f.token)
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
	for f := range pc.flows {
		pc.governor.Received(f.peer, f.newlyReceived())
	}
	now := pc.now()
	due := pc.governor.Tick(now)
	pc.ticking = !pc.governor.Resting(now) && pc.sockets.ctx.Err() == nil
	if pc.ticking {
		pc.timer.Reset(governor.TickEvery)
	}
	pc.mu.Unlock()
	for _, p := range due {
		pc.probe(p.Owner.(*flow))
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

// listen takes the probes that come over UDP, until the sockets close.
func (pc *Pacer) listen() {
	for {
		token, m, err := pc.sockets.readProbe()
		if err != nil {
			return
		}
		pc.mu.Lock()
		f := pc.byToken[token]
		pc.mu.Unlock()
		if f != nil {
			pc.hear(f, m)
		}
	}
}
