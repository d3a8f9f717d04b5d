package network

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A spare circuit only adds speed, for a node that could do without it. Every relayed byte costs a tracker the same, so once its relay
// or its link is full, another circuit adds nothing but handshakes. A node therefore asks first, in one datagram, which tracker has room.
const (
	// spareRelayShare is the share of a relay's rate that may be in use for it to take another spare circuit.
	spareRelayShare = 0.8
	// spareCircuitGap is the least time between two that a tracker takes. In that time its load begins to show the first.
	spareCircuitGap = 250 * time.Millisecond
	// subnetSpareGap is the least time between two of one subnet's, so that asking often does not get it them all.
	subnetSpareGap = 8 * spareCircuitGap
	// relayLoadSpan is the least time over which a relay's load is measured.
	relayLoadSpan = time.Second
)

// ErrNoSpareRelay reports that every tracker has declined a spare circuit.
var ErrNoSpareRelay = errors.New("no tracker has uplink to spare for relaying")

// DialSpareCircuit makes a connection for weights through a tracker that has uplink to spare, if there is one.
func DialSpareCircuit(ctx context.Context, h *Host, to wire.PeerID) (Conn, error) {
	if h.Paused() {
		return nil, ErrPaused
	}
	ctx, cancel := context.WithTimeout(ctx, circuitTimeout)
	defer cancel()
	cn := &h.connector
	relay, err := cn.findSpareRelay(ctx)
	if err != nil {
		return nil, err
	}
	p, err := cn.dialThrough(ctx, relay, to, cn.dialForWeights)
	if err != nil {
		return nil, fmt.Errorf("cannot connect to %s through a tracker: %w", to, err)
	}
	return h.open(p, Exchange, Relayed)
}

// findSpareRelay asks the trackers in turn, and returns the first that has room.
func (cn *connector) findSpareRelay(ctx context.Context) (wire.Peer, error) {
	h := cn.host
	ctx, cancel := context.WithTimeout(ctx, cn.withGrace(relayWait))
	defer cancel()
	h.mu.Lock()
	trackers, _ := cn.trackerChannels()
	h.mu.Unlock()
	for _, tracker := range trackers {
		c := cn.calls.place(wire.PeerID{}, 1)
		_, _, err := cn.ring(ctx, c, []channel{tracker}, &wire.Call{Peer: wire.PeerID{}, Way: wire.WayPunch})
		cn.calls.hangUp(c)
		if err == nil {
			session := tracker.(*TrackerSession)
			relay, _ := session.link.target()
			return session.locate(relay), nil
		}
	}
	return wire.Peer{}, ErrNoSpareRelay
}

// spareRoom decides whether a relay takes another spare circuit. It is safe for concurrent use.
type spareRoom struct {
	mu      sync.Mutex
	takenAt time.Time
	takers  recent[netip.Prefix]
	// bytesPerS is the relay's rate up to measuredAt, when it had relayed measuredBytes in all.
	bytesPerS     float64
	measuredBytes int64
	measuredAt    time.Time
}

func newSpareRoom() *spareRoom {
	return &spareRoom{takers: newRecent[netip.Prefix](subnetSpareGap, int(subnetSpareGap/spareCircuitGap))}
}

// take reports whether a relay that has relayed some bytes so far, and can keep up some rate, has room for a subnet. If so it counts one circuit.
func (s *spareRoom) take(asker netip.Prefix, relayedBytes int64, limitBytesPerS float64) bool {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if span := now.Sub(s.measuredAt); span >= relayLoadSpan {
		s.bytesPerS = float64(relayedBytes-s.measuredBytes) / span.Seconds()
		s.measuredBytes = relayedBytes
		s.measuredAt = now
	}
	hasRoom := s.bytesPerS < spareRelayShare*limitBytesPerS && now.Sub(s.takenAt) >= spareCircuitGap
	if !hasRoom || s.takers.has(asker) || !s.takers.add(asker) {
		return false
	}
	s.takenAt = now
	return true
}

// TakeSpareCircuit reports whether the tracker would relay one more circuit that only adds speed, for the peer at an address.
func (b *Switchboard) TakeSpareCircuit(asker netip.Addr) bool {
	r := b.host.relay
	if r == nil {
		return false
	}
	limit := float64(r.cap().limiter.Limit())
	link := b.host.Rates()
	for _, capacity := range []int64{link.UpCapacityBytesPerS, link.DownCapacityBytesPerS} {
		if capacity > 0 {
			limit = min(limit, float64(capacity))
		}
	}
	return r.spare.take(SubnetOf(asker), r.relayed.Load(), limit)
}
