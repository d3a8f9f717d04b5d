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
	// catchUp is how many times its allowance a sender with a window may send at, to make up for the time that this was closed.
	catchUp = 1.15
)

// A window holds what a connection's limit on the bytes in flight is worked out from.
type window struct {
	// inFlightBytes stays zero if the transport does not count them.
	inFlightBytes int
	// peerUpQueue is the queueing delay that the peer reports for its uplink.
	peerUpQueue time.Duration
}

// SetInFlight records how many bytes have been sent to the peer, and are neither acknowledged nor lost.
func (p *Peer) SetInFlight(bytes int) { p.window.inFlightBytes = bytes }

// windowIsFull reports whether all that a peer's allowance covers is in flight.
func (g *Governor) windowIsFull(p *Peer) bool {
	roundTrip := p.acks.base.min + g.up.queue + p.window.peerUpQueue + windowSlack
	return float64(p.window.inFlightBytes) > max(p.allowed*roundTrip.Seconds(), minWindowBytes)
}

// allowedRate returns the highest rate at which a peer's allowance lets this node send.
func (p *Peer) allowedRate() float64 {
	if p.window.inFlightBytes > minWindowBytes {
		return catchUp * p.allowed
	}
	return p.allowed
}
