package sim

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// transport implements schedule.Transport. It stands for the pacer, and for the allowances that receivers give.
type transport struct{ node *node }

func (t transport) RateTo(id wire.PeerID) float64 { return t.node.peers[hostID(id)].allowedBytesPerS() }

func (t transport) Order(id wire.PeerID, place float64) { t.node.peers[hostID(id)].place = place }

// Expect does nothing, since a simulated downlink is shared out anew at every step.
func (transport) Expect(wire.PeerID, float64, float64) {}

// allowedBytesPerS is the rate at which a socket could send if its uplink were no limit. Unless the far end's downlink has been
// idle, that is the share of it which a connection was last offered.
func (s *socket) allowedBytesPerS() float64 {
	allowed := lower(s.down.bytesPerS, s.rampBytesPerS())
	if s.owner.w.now-s.down.sharedAt < step {
		allowed = lower(allowed, max(s.down.level/step.Seconds(), minAllowedBytesPerS))
	}
	return allowed
}

// minAllowedBytesPerS is the least that a receiver allows a sender, as in package governor.
const minAllowedBytesPerS = 0.1e6 / 8

// turn is the socket's place in its uplink's queue. What the transport has already taken goes first.
func (s *socket) turn() float64 {
	if len(s.batches) == 0 {
		return math.Inf(-1)
	}
	return s.place
}

// takeTurns cuts the host's claims to what the pacer would let through. Each has what earlier turns are expected to leave.
func (h *host) takeTurns() {
	slices.SortStableFunc(h.claims, func(a, b claim) int { return cmp.Compare(a.socket.turn(), b.socket.turn()) })
	leftBytes := h.up.bytesPerS * step.Seconds()
	takenBytes := 0.0 // by the claims so far that have the same turn as this one
	for i := range h.claims {
		if i > 0 && h.claims[i].socket.turn() != h.claims[i-1].socket.turn() {
			leftBytes -= takenBytes
			takenBytes = 0
		}
		if leftBytes < 1 {
			for _, c := range h.claims[i:] {
				c.socket.free = h.w.now + h.w.window
			}
			h.claims = h.claims[:i]
			return
		}
		c := &h.claims[i]
		if c.want > leftBytes {
			c.want = leftBytes
			c.topBytesPerS = lower(c.topBytesPerS, leftBytes/step.Seconds())
		}
		takenBytes += lower(c.want, c.socket.allowedBytesPerS()*step.Seconds())
	}
}
