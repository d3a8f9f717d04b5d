package governor

import "time"

// An allowance is a rate, and a new one takes a round trip to have any effect. So a sender also keeps it as a number of bytes in
// flight. A queue in the receiver's downlink then slows its senders at once, since it delays their acknowledgements.

const (
	// windowSlack is the part of a round trip that is allowed for the receiver's queue, and for its delay in acknowledging.
	windowSlack = 15 * time.Millisecond
	// maxPeerUpQueue bounds the queue that a peer may claim for the way that its acknowledgements take.
	maxPeerUpQueue = 200 * time.Millisecond
	minWindowBytes = 8 * packetBytes
	// provenGain is how many times the highest rate that a home's uplink has delivered one connection may keep in flight. So a new
	// node's first upload grows only as it is acknowledged, and cannot flood a thin link before any probe has shown the queue.
	provenGain = 4
	// catchUp is how many times its allowance a sender with a window may send at, to make up for the time that this was closed.
	catchUp = 1.15

	// A node that delays its acknowledgements sends one for every AckEveryPackets, or after AckDelay. It does so while it uploads,
	// and downloads ackRatio times as much. See journal/thin-uplinks.md.
	AckEveryPackets = 24
	AckDelay        = 25 * time.Millisecond
	ackRatio        = 2
)

// A window holds what a connection's limit on the bytes in flight is worked out from.
type window struct {
	// inFlightBytes stays zero if the transport does not count them.
	inFlightBytes int
	// peerUpQueue is the queueing delay that the peer reports for its uplink.
	peerUpQueue    time.Duration
	peerDelaysAcks bool
}

// SetInFlight records how many bytes have been sent to the peer, and are neither acknowledged nor lost.
func (p *Peer) SetInFlight(bytes int) { p.window.inFlightBytes = bytes }

// windowIsFull reports whether all that a peer's allowance covers is in flight.
func (g *Governor) windowIsFull(p *Peer) bool {
	roundTrip := p.acks.base.min + g.up.queue + p.window.peerUpQueue + windowSlack
	covered := p.allowed * roundTrip.Seconds()
	if p.window.peerDelaysAcks {
		covered += min(p.allowed*AckDelay.Seconds(), AckEveryPackets*packetBytes)
	}
	if g.manner == Polite {
		covered = min(covered, provenGain*g.up.line.burstPeak*(roundTrip-g.up.queue+AckDelay).Seconds())
	}
	return float64(p.window.inFlightBytes) > max(covered, minWindowBytes)
}

// DelaysAcks reports whether the transport is to acknowledge weights only every AckDelay or AckEveryPackets.
func (g *Governor) DelaysAcks() bool { return g.delaysAcks }

// acksCompete reports whether acknowledgements take a noticeable share of an uplink that weights could use. Otherwise
// they are not worth delaying, since a lost packet is then sent again later.
func (g *Governor) acksCompete(now time.Duration) bool {
	sending := g.up.rateOver(time.Second, now)
	return sending > g.up.rate/2 && g.down.rateOver(time.Second, now) > ackRatio*sending
}

// allowedRate returns the highest rate at which a peer's allowance lets this node send.
func (p *Peer) allowedRate() float64 {
	if p.window.inFlightBytes > minWindowBytes {
		return catchUp * p.allowed
	}
	return p.allowed
}
