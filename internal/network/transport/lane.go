package transport

import (
	"cmp"
	"context"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

const (
	// stallMemory is how long after a lane has stalled new connections to the same peer keep to QUIC.
	stallMemory = 10 * time.Minute
	// resetMemory is how soon a second reset counts as a stall. One alone may only mean that the peer was killed.
	resetMemory = time.Minute
	// maxExtraLanes bounds a node's lanes beyond the first of each connection. Each can hold megabytes of the kernel's memory.
	maxExtraLanes = 3 * maxLanes
)

// A LaneDialer makes a TCP connection to the peer of a stream, and has the peer pass it to [Sockets.AcceptLane] with the token.
type LaneDialer func(ctx context.Context, token uint64) (*Stream, error)

// A laneKeeper connects a flow's lane to the governor and to a laneChoice. The pacer's lock guards it.
type laneKeeper struct {
	conn *lanedConn
	// stream is the QUIC stream that the lane belongs to.
	stream *Stream
	choice laneChoice
	// dial is nil at the end that was dialled. It is used once for each lane, and dialled counts those.
	dial    LaneDialer
	dialled int
	// probed means that a probe has come, so that the peer is ready to be offered lanes.
	probed bool
	// reset means that a lane has been found reset, and the stream is being aborted.
	reset bool
	// acks has a source for each lane, except on systems that do not expose TCP's acknowledgements.
	acks []ackSource
	// packets counts the lanes' packets, as of the last span.
	packets governor.Packets
}

// PaceWithLane is Pace with probes, for a stream that may move to a lane while it is fast. Both ends must use it.
// A stream over TCP gets lanes when loss holds it back (bond.go). None does whose dial is nil at the end that dialled it.
func (pc *Pacer) PaceWithLane(p *Stream, subnet netip.Prefix, dial LaneDialer) *Stream {
	if p.tcp != nil && p.version >= bondsSince {
		return pc.pace(p, subnet, true, nil, newBondKeeper(p, dial))
	}
	if p.quic == nil || p.quic.raw.ConnectionState().TLS.NegotiatedProtocol != lanedProtocol {
		return pc.Pace(p, subnet, true)
	}
	keeper := &laneKeeper{conn: &lanedConn{Conn: p.Conn}, stream: p}
	if p.quic.dialled {
		keeper.dial = dial
	}
	return pc.pace(p, subnet, true, keeper, nil)
}

// SetLaneBounds sets which of the connections that are made from now on get a lane. Only tests call it.
func (pc *Pacer) SetLaneBounds(b LaneBounds) {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	pc.laneBounds = b
}

// AcceptLane gives an incoming TCP stream to the connection that the token names. It aborts the stream if the same peer has no
// such connection, or that has this lane already. A lane's first byte is its number.
func (s *Sockets) AcceptLane(lane *Stream, token uint64) {
	addr := probeAddr{sockets: s}
	binary.BigEndian.PutUint64(addr.token[:], token)
	pc := s.pacer.Load()
	pc.mu.Lock()
	f := pc.byAddr[addr]
	pc.mu.Unlock()
	if f != nil && f.bond != nil && lane.tcp != nil {
		f.bond.accept(lane)
		return
	}
	var number [1]byte
	isExpected := f != nil && f.lane != nil && lane.tcp != nil
	if !isExpected || lane.SetReadDeadline(time.Now().Add(HandshakeTimeout)) != nil || binary.Read(lane, binary.BigEndian, &number) != nil {
		lane.Abort()
		return
	}
	f.attachLane(int(number[0]), lane)
}

func (f *flow) dialLane(number int) {
	ctx, cancel := context.WithTimeout(f.quic.raw.Context(), HandshakeTimeout)
	defer cancel()
	lane, err := f.lane.dial(ctx, binary.BigEndian.Uint64(f.addr.token[:]))
	if err != nil {
		return // The connection does without the lane, as it must where only UDP gets through.
	}
	// If the write fails, the peer never says that it has the lane.
	_, _ = lane.Write([]byte{byte(number)})
	f.attachLane(number, lane)
}

func (f *flow) attachLane(number int, lane *Stream) {
	k := f.lane
	pc := f.pacer
	extra := min(number, 1)
	pc.mu.Lock()
	// Anybody on the path can know the token, so it is the handshake that shows whose lane this is.
	allowed := lane.remote == k.stream.remote && pc.now() >= pc.noLaneUntil[lane.remote] && pc.extraLanes+extra <= maxExtraLanes
	if !allowed || !k.conn.attach(number, lane) {
		pc.mu.Unlock()
		lane.Abort()
		return
	}
	pc.extraLanes += extra
	f.quic.sockets.bondLanes.countQUICLane(+1)
	repeatSooner(lane.tcp)
	if mayBeAlone := number == 0 && k.choice.beatsQUIC(1, f.quic.raw.ConnectionStats().MinRTT); !mayBeAlone {
		leaveRateToGovernor(lane.tcp)
	}
	if acks := newTCPAcks(lane.tcp); acks != nil {
		k.acks = append(k.acks, acks)
	}
	pc.mu.Unlock()
	context.AfterFunc(f.quic.raw.Context(), func() {
		f.noteLaneResets()
		lane.Abort()
		pc.mu.Lock()
		defer pc.mu.Unlock()
		pc.extraLanes -= extra
		f.quic.sockets.bondLanes.countQUICLane(-1)
	})
	k.conn.sendMarks()
}

// steerLane moves the flow to its lane or back, as its laneChoice decides. The pacer's lock must be held.
func (f *flow) steerLane(now time.Duration) {
	k := f.lane
	pc := f.pacer
	if !k.choice.isDue(now, f.reservedBytes, f.counted) {
		return
	}
	facts := laneFacts{
		sentBytes: f.reservedBytes, receivedBytes: f.counted,
		minRoundTrip: f.quic.raw.ConnectionStats().MinRTT, allowedBytesPerS: pc.governor.RateTo(f.peer),
	}
	facts.lanes = k.conn.ready()
	var states []tcpState
	for i := range facts.lanes {
		lane := k.conn.lanes[i].Load()
		states = append(states, tcpStateOf(lane.tcp))
		facts.moved = facts.moved || lane.From().Addr() != k.stream.From().Addr()
	}
	facts.lane = together(states)
	if facts.lane.open {
		k.packets = governor.Packets{Sent: facts.lane.sentPackets, Lost: facts.lane.repeatedPackets}
	}
	k.choice.step(now, facts)

	for ; k.dial != nil && k.probed && k.dialled < k.choice.wanted; k.dialled++ {
		go f.dialLane(k.dialled)
	}
	// The stream leaves its lane at once, so that it can follow the peer to a new address while it is idle.
	wasTaken := k.conn.preferredLanes.Swap(int32(k.choice.taken)) > 0
	if wasTaken && k.choice.taken == 0 {
		go k.conn.sendMarks()
	}
	switch {
	case k.choice.stalled:
		pc.noLaneUntil.set(k.stream.remote, now, stallMemory)
		go k.stream.Abort()
	case facts.lane.reset && wasTaken:
		f.endIfLaneWasReset()
	case facts.lane.inFlight:
		// A governor that rested would not notice a stall.
		pc.governor.Wake(now)
	}
}

// noteLaneResets looks for a reset while the kernel can still tell of one, which is only until the lane's socket is closed.
// A flow that has ended has looked already, and its half-closed lanes can seem to have been reset.
func (f *flow) noteLaneResets() {
	pc := f.pacer
	pc.mu.Lock()
	defer pc.mu.Unlock()
	if _, running := pc.flows[f]; running {
		f.endIfLaneWasReset()
	}
}

// endIfLaneWasReset aborts a stream that may have lost bytes with a lane, since the peer would wait for them. Some firewalls reset
// every long TCP connection, so a peer to which that keeps happening is left to QUIC. The pacer's lock must be held.
func (f *flow) endIfLaneWasReset() {
	k := f.lane
	pc := f.pacer
	for lane := range k.conn.eachLane {
		if k.reset || !tcpStateOf(lane.tcp).reset {
			continue
		}
		k.reset = true
		now := pc.now()
		if now < pc.resetUntil[lane.remote] {
			pc.noLaneUntil.set(lane.remote, now, stallMemory)
		}
		pc.resetUntil.set(lane.remote, now, resetMemory)
		go k.stream.Abort()
	}
}

// addAcks adds what the lane's acknowledgements show to what QUIC's do.
func (k *laneKeeper) addAcks(bytes int, roundTrip time.Duration) (int, time.Duration) {
	for _, acks := range k.acks {
		laneBytes, laneRoundTrip := acks.takeAcks()
		bytes += laneBytes
		roundTrip = cmp.Or(laneRoundTrip, roundTrip)
	}
	return bytes, roundTrip
}
