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
	allowed := min(s.down.bytesPerS, s.rampBytesPerS())
	if s.w.now-s.down.sharedAt < step {
		allowed = min(allowed, max(s.down.level/step.Seconds(), minAllowedBytesPerS))
	}
	return allowed
}

// minAllowedBytesPerS is the least that a receiver allows a sender, as in package governor.
const minAllowedBytesPerS = 0.1e6 / 8

// turn is the socket's place in its uplink's queue. What the transport has already taken goes first, unless its batch overtook
// others and is ahead of them anyway.
func (s *socket) turn() float64 {
	if len(s.batches) == 0 && s.place >= 0 {
		return math.Inf(-1)
	}
	return s.place
}

// takeTurns cuts the host's claims to what the pacer would let through. Each has what earlier turns are expected to leave.
// If those leave more, sharer.useLeftovers hands that out.
func (h *host) takeTurns() {
	slices.SortStableFunc(h.claims, func(a, b claim) int { return cmp.Compare(a.socket.turn(), b.socket.turn()) })
	leftBytes := h.up.bytesPerS * step.Seconds()
	takenBytes := 0.0      // by the claims so far that have the same turn as this one
	mostBytes := leftBytes // that any of those may have
	for i := range h.claims {
		if i > 0 && h.claims[i].socket.turn() != h.claims[i-1].socket.turn() {
			leftBytes -= takenBytes
			takenBytes = 0
			mostBytes = leftBytes
			if overtaken := !math.IsInf(h.claims[i-1].socket.turn(), -1); overtaken {
				mostBytes = equalShare(h.claims[i:], leftBytes)
			}
		}
		c := &h.claims[i]
		if c.want > mostBytes {
			c.yielded = c.want - max(mostBytes, 0)
			c.want = max(mostBytes, 0)
			c.topBytesPerS = min(c.topBytesPerS, c.want/step.Seconds())
		}
		takenBytes += c.takes()
	}
}

// takes returns how many bytes a claim is expected to get in this step if its uplink is no limit.
func (c *claim) takes() float64 { return min(c.want, c.socket.allowedBytesPerS()*step.Seconds()) }

// equalShare returns the most that any of the first claims may have, if those that have the same turn share some bytes.
func equalShare(claims []claim, bytes float64) float64 {
	var takes []float64
	for i := 0; i < len(claims) && claims[i].socket.turn() == claims[0].socket.turn(); i++ {
		takes = append(takes, claims[i].takes())
	}
	slices.Sort(takes)
	for i, wanted := range takes[:len(takes)-1] {
		if rest := float64(len(takes) - i); wanted*rest > bytes {
			return bytes / rest
		}
		bytes -= wanted
	}
	return bytes
}
