package network

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Pacing says how a Host shares its link with others.
type Pacing uint8

const (
	// PaceByRole is Greedy for a seed or a tracker, and otherwise polite: the Host keeps
	// its router's queue short, and leaves the uplink to anybody else who wants it.
	PaceByRole Pacing = iota
	// Greedy takes the whole link, as suits a rented server.
	Greedy
	// Unpaced sends weights over TCP as fast as that goes. It is for links that an Edge emulates.
	Unpaced
)

func (p Pacing) manner(role wire.Role) governor.Manner {
	if p == Greedy || role == wire.Seed || role == wire.Tracker {
		return governor.Greedy
	}
	return governor.Polite
}

// Rates are what the governor allows now, in bytes of payload a second. Each follows the
// link's capacity while the link is full, and otherwise stays where it was or leads the
// load. Both are zero until weights have crossed the link, and on a Host that is Unpaced.
type Rates struct{ UpBytesPerS, DownBytesPerS int64 }

// Rates returns the governor's present rates.
func (h *Host) Rates() Rates {
	h.pacer.mu.Lock()
	defer h.pacer.mu.Unlock()
	if h.pacer.timer == nil {
		return Rates{}
	}
	state := h.pacer.governor.State()
	return Rates{UpBytesPerS: int64(state.UpBytesPerS), DownBytesPerS: int64(state.DownBytesPerS)}
}

// paces reports whether weights for ip are to be paced: whether they cross our link.
func (h *Host) paces(ip netip.Addr) bool {
	h.mu.Lock()
	public, loopback := h.public, h.paceLoopback
	h.mu.Unlock()
	switch {
	case h.pacing == Unpaced:
		return false
	case ip.IsLoopback():
		return loopback
	case ip.IsPrivate(): // our own LAN, unless the whole swarm has such addresses
		return !public.IsValid() || isInside(public)
	case ip.Is6():
		return !slices.ContainsFunc(h.sockets.localIPs(), homeOf(ip).Contains)
	default:
		return ip != public
	}
}

// carriesWeights reports whether a pipe is for weights, and is not within one that is paced already.
func (o opening) carriesWeights() bool {
	return o.Protocol == circuitHop || o.Protocol == circuitStop || (o.Protocol == Exchange && o.Path != Relayed)
}

// begin sends o on a pipe that we asked for, and returns the pipe to use from then on.
func (h *Host) begin(p *pipe, o opening) (*pipe, error) {
	o.Probes = o.carriesWeights() && h.paces(p.from().Addr())
	if err := p.open(o); err != nil {
		return nil, err
	}
	return h.pace(p, o), nil
}

// pace puts a pipe under the governor, if either end thinks that it should be.
func (h *Host) pace(p *pipe, o opening) *pipe {
	if !o.carriesWeights() || !(o.Probes || h.paces(p.from().Addr())) {
		return p
	}
	return h.pacer.add(p, o.Probes)
}

// A pacer runs a Host's governor: it gives it the time, and carries its probes.
type pacer struct {
	ctx     context.Context
	sockets *sockets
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

func newPacer(ctx context.Context, s *sockets, manner governor.Manner) *pacer {
	return &pacer{
		ctx: ctx, sockets: s, epoch: time.Now(),
		governor: governor.New(manner, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
		flows:    make(map[*flow]struct{}),
		turns:    make(map[netip.Prefix]*subnetTurn),
		byToken:  make(map[probeToken]*flow),
	}
}

// now is called with the lock held, so that the governor's time never goes back.
func (pc *pacer) now() time.Duration { return time.Since(pc.epoch) }

// add returns a pipe like p, whose writes are paced. Without probes its rate can only be the node's.
func (pc *pacer) add(p *pipe, probes bool) *pipe {
	f := &flow{Conn: p.Conn, pacer: pc, quic: p.quic, ended: make(chan struct{}), sendProbe: func(governor.Probe) {}}
	switch {
	case probes && p.udp():
		f.token = p.quic.probeToken()
		f.sendProbe = func(m governor.Probe) { pc.sockets.sendProbe(p.from(), f.token, m) }
	case probes:
		framed := &framedConn{Conn: p.Conn, heard: func(m governor.Probe) { pc.hear(f, m) }}
		f.Conn, f.sendProbe = framed, framed.sendProbe
	}

	pc.mu.Lock()
	subnet := SubnetOf(p.from().Addr())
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
	return &pipe{
		Conn: f, remote: p.remote, ticket: p.ticket, quic: p.quic, tcp: p.tcp, from: p.from,
		finish: func() error { end(); return p.finish() },
		abort:  func() { end(); p.abort() },
	}
}

func (pc *pacer) remove(f *flow) {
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
func (pc *pacer) wake(now time.Duration) {
	pc.governor.Wake(now)
	if !pc.ticking {
		pc.ticking, pc.timer = true, time.AfterFunc(0, pc.tick)
	}
}

func (pc *pacer) tick() {
	pc.mu.Lock()
	for f := range pc.flows {
		pc.governor.Received(f.peer, f.newlyReceived())
	}
	now := pc.now()
	due := pc.governor.Tick(now)
	pc.ticking = !pc.governor.Resting(now) && pc.ctx.Err() == nil
	if pc.ticking {
		pc.timer.Reset(governor.TickEvery)
	}
	pc.mu.Unlock()
	for _, p := range due {
		pc.probe(p.Owner.(*flow))
	}
}

func (pc *pacer) probe(f *flow) {
	pc.mu.Lock()
	m := pc.governor.Probe(pc.now(), f.peer)
	pc.mu.Unlock()
	f.sendProbe(m)
}

func (pc *pacer) hear(f *flow, m governor.Probe) {
	pc.mu.Lock()
	reply, ok := pc.governor.Hear(pc.now(), f.peer, m)
	pc.mu.Unlock()
	if ok {
		f.sendProbe(reply)
	}
}

// listen takes the probes that come over UDP, until the Host closes.
func (pc *pacer) listen() {
	for {
		token, m, err := pc.sockets.readProbe(pc.ctx)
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
