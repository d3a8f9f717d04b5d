package transport

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// stallMemory is how long after a lane has stalled new connections to the same peer keep to QUIC.
const stallMemory = 10 * time.Minute

// A LaneDialer makes a TCP connection to the peer of a stream, and has the peer pass it to [Sockets.AcceptLane] with the token.
type LaneDialer func(ctx context.Context, token uint64) (*Stream, error)

// A laneKeeper connects a flow's lane to the governor and to a laneChoice. The pacer's lock guards it.
type laneKeeper struct {
	conn *lanedConn
	// stream is the QUIC stream that the lane belongs to.
	stream *Stream
	choice laneChoice
	// dial is nil at the end that was dialled, and once it has been used. A connection gets only one try.
	dial LaneDialer
	// acks is nil until the lane is attached, and on systems that do not expose TCP's acknowledgements.
	acks ackSource
	// packets counts the lane's packets, as of the last span.
	packets governor.Packets
}

// PaceWithLane is Pace with probes, for a stream that may move to a lane while it is fast. Both ends must use it.
// A stream over TCP gets no lane, and neither does one whose dial is nil at the end that dialled it.
func (pc *Pacer) PaceWithLane(p *Stream, subnet netip.Prefix, dial LaneDialer) *Stream {
	if p.quic == nil || p.quic.raw.ConnectionState().TLS.NegotiatedProtocol != lanedProtocol {
		return pc.Pace(p, subnet, true)
	}
	keeper := &laneKeeper{conn: &lanedConn{Conn: p.Conn}, stream: p}
	if p.quic.dialled {
		keeper.dial = dial
	}
	return pc.pace(p, subnet, true, keeper)
}

// SetLaneBounds sets which of the connections that are made from now on get a lane. Only tests call it.
func (pc *Pacer) SetLaneBounds(b LaneBounds) {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	pc.laneBounds = b
}

// AcceptLane gives an incoming TCP stream to the connection that the token names. It aborts the stream if the same peer has no
// such connection, or that has a lane already.
func (s *Sockets) AcceptLane(lane *Stream, token uint64) {
	addr := probeAddr{sockets: s}
	binary.BigEndian.PutUint64(addr.token[:], token)
	pc := s.pacer.Load()
	pc.mu.Lock()
	f := pc.byAddr[addr]
	pc.mu.Unlock()
	if f == nil || f.lane == nil || lane.tcp == nil {
		lane.Abort()
		return
	}
	f.attachLane(lane)
}

func (f *flow) dialLane(dial LaneDialer) {
	ctx, cancel := context.WithTimeout(f.quic.raw.Context(), HandshakeTimeout)
	defer cancel()
	// If the dial fails, as it does where only UDP gets through, the connection keeps to QUIC.
	if lane, err := dial(ctx, binary.BigEndian.Uint64(f.addr.token[:])); err == nil {
		f.attachLane(lane)
	}
}

func (f *flow) attachLane(lane *Stream) {
	k := f.lane
	pc := f.pacer
	pc.mu.Lock()
	stalledLately := pc.now() < pc.noLaneUntil[lane.remote]
	pc.mu.Unlock()
	// Anybody on the path can know the token, so it is the handshake that shows whose lane this is.
	if lane.remote != k.stream.remote || stalledLately || !k.conn.attach(lane) {
		lane.Abort()
		return
	}
	context.AfterFunc(f.quic.raw.Context(), lane.Abort)
	pc.mu.Lock()
	k.acks = newTCPAcks(lane.tcp)
	pc.mu.Unlock()
	k.conn.sendMarks()
}

// steerLane moves the flow to its lane or back, as its laneChoice decides. The pacer's lock must be held.
func (f *flow) steerLane(now time.Duration) {
	k := f.lane
	pc := f.pacer
	if !k.choice.isDue(now) {
		return
	}
	facts := laneFacts{
		sentBytes: f.reservedBytes, receivedBytes: f.counted,
		minRoundTrip: f.quic.raw.ConnectionStats().MinRTT, allowedBytesPerS: pc.governor.RateTo(f.peer),
	}
	if k.conn.isReady() {
		lane := k.conn.lane.Load()
		facts.lane = tcpStateOf(lane.tcp)
		facts.moved = lane.From().Addr() != k.stream.From().Addr()
	}
	if facts.lane.open {
		k.packets = governor.Packets{Sent: facts.lane.sentPackets, Lost: facts.lane.repeatedPackets}
	}
	k.choice.step(now, facts)

	if k.choice.wanted && k.dial != nil {
		go f.dialLane(k.dial)
		k.dial = nil
	}
	// The stream leaves its lane at once, so that it can follow the peer to a new address while it is idle.
	if wasTaken := k.conn.prefersLane.Swap(k.choice.taken); wasTaken && !k.choice.taken {
		go k.conn.sendMarks()
	}
	switch {
	case k.choice.stalled:
		maps.DeleteFunc(pc.noLaneUntil, func(_ wire.PeerID, until time.Duration) bool { return until <= now })
		pc.noLaneUntil[k.stream.remote] = now + stallMemory
		go k.stream.Abort()
	case facts.lane.inFlight:
		// A governor that rested would not notice a stall.
		pc.governor.Wake(now)
	}
}

// addAcks adds what the lane's acknowledgements show to what QUIC's do.
func (k *laneKeeper) addAcks(bytes int, roundTrip time.Duration) (int, time.Duration) {
	if k.acks == nil {
		return bytes, roundTrip
	}
	laneBytes, laneRoundTrip := k.acks.takeAcks()
	return bytes + laneBytes, cmp.Or(laneRoundTrip, roundTrip)
}
