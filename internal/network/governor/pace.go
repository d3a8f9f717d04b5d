package governor

import "time"

const (
	// ControlBytes is the longest write that is taken for a control message, and does not wait its turn.
	ControlBytes = 4 << 10

	// A subnet's control messages go first only up to controlRate, with a store of controlStore of
	// that. Otherwise weights could pass for control messages, by being written in small pieces.
	controlRate  = 32e3 // bytes a second
	controlStore = 500 * time.Millisecond

	// A burst is the bytes that go at once. A short one is shortBurstTime of the uplink, and at most twice that of the peer's rate.
	shortBurstTime  = 2 * time.Millisecond
	leastBurstBytes = 2 * packetBytes
	mostBurstBytes  = 46 * packetBytes
	packetBytes     = 1400 // of payload, in a full one

	// mostCredit is how late a writer may wake, and still make up for it.
	mostCredit = 5 * time.Millisecond
)

// PassControl reports whether a short write may go at once. If so it has been counted.
func (g *Governor) PassControl(now time.Duration, p *Peer, bytes int) bool {
	if bytes > ControlBytes || p.shared.controlUntil > now+controlStore {
		return false
	}
	p.shared.controlUntil = max(p.shared.controlUntil, now) + seconds(float64(bytes)/controlRate)
	g.charge(now, p, bytes)
	return true
}

// Reserve books the next burst of a write. It returns how many of the bytes may go, and
// when. If that is none, the caller is to ask again at that time. A caller that books one
// burst at a time takes turns with the others.
func (g *Governor) Reserve(now time.Duration, p *Peer, bytes int) (burst int, at time.Duration) {
	burst, step := g.burstTo(now, p)
	if peerFree := p.nextSend.Round(step); peerFree > now {
		return 0, peerFree
	}
	burst = min(burst, bytes)
	at = g.nextSend.Round(step)
	g.charge(now, p, burst)
	return burst, at
}

// burstTo returns the size of a burst to p, and the step to which its time is rounded, or zero.
//
// Waking up costs more than a burst does, so a connection sends a whole beat's bytes on the beat. Shorter
// bursts are for a buffer that has no room for that, and for a rate at which even those are large.
func (g *Governor) burstTo(now time.Duration, p *Peer) (bytes int, step time.Duration) {
	beatBytes := int(g.RateTo(p) * Beat.Seconds())
	shallow := g.uplinkMayBeShallow(now) || p.shallowDownlink
	if !shallow && beatBytes <= mostBurstBytes {
		return max(beatBytes, leastBurstBytes), Beat
	}
	packets := int(min(g.up.rate, 2*p.limit())*shortBurstTime.Seconds()) / packetBytes
	return clamp(packets*packetBytes, leastBurstBytes, mostBurstBytes), 0
}

func (g *Governor) charge(now time.Duration, p *Peer, bytes int) {
	g.nextSend = max(g.nextSend, now-mostCredit) + seconds(float64(bytes)/(g.up.rate*g.dips.share(now)))
	p.nextSend = max(p.nextSend, now-mostCredit) + seconds(float64(bytes)/p.limit())
	p.out.pending += bytes
}

func (p *Peer) limit() float64 { return min(p.allowed, p.path.rate, p.hiddenLimit.bytesPerS()) }

// RateTo returns the most bytes a second that may go to p.
func (g *Governor) RateTo(p *Peer) float64 { return min(g.up.rate, p.limit()) }
