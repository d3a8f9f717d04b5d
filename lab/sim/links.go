package sim

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/lab/calibration"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

const (
	// step is how often the links are shared out. Within a step, the moment at which a
	// packet leaves is worked out exactly.
	step = 10 * time.Millisecond
	// minPortsPerCore is how many ports must be in use in a step for each core that is woken to move their bytes.
	minPortsPerCore = 128
)

// links moves the bytes of all connections.
type links struct {
	// calibrated means that the links have the overheads, queues and losses of real ones.
	calibrated bool
	sharer     sharer
	// claimCounts holds how many claims each running host has in this step, and firstBids where they are among the sharer's bids.
	claimCounts []int32
	firstBids   []int
}

// claim is what one connection asks of the links, for one step.
type claim struct {
	socket *socket
	// want and yielded are as in a bid.
	want, yielded float64
	// topBytesPerS is the rate that the connection would reach if it had both ports to itself.
	topBytesPerS float64
	// down and relay repeat the socket's, which has left the processor's cache by the time that they are needed.
	down  int32
	relay *host
}

// claimLinks lists what the host's sockets ask of the links, in the step that ends at end.
func (h *host) claimLinks(end time.Duration) {
	h.claims = h.claims[:0]
	sending := h.sending[:0]
	for _, s := range h.sending {
		if s.owner.dead || s.far.owner.buried {
			s.drop()
		}
		if len(s.packets) == 0 {
			s.sending = false
			continue
		}
		sending = append(sending, s)
		if s.held() {
			s.free = end
		}
		if s.free < end {
			top := min(min(s.up.bytesPerS, s.down.bytesPerS), s.rampBytesPerS())
			most := top * min(end-s.free, step).Seconds()
			h.claims = append(h.claims, claim{socket: s, relay: s.relay, down: s.down.id, want: min(s.queued, most), topBytesPerS: top})
			if s.relay != nil {
				s.relay.busyCircuits.Add(1)
			}
		}
	}
	clear(h.sending[len(sending):])
	h.sending = sending
	if h.Role != scenario.Tracker && len(h.claims) > 1 {
		h.takeTurns()
	}
	h.w.links.claimCounts[h.up.id/2] = int32(len(h.claims))
}

// rampBytesPerS is the most that a socket's congestion window lets it send.
func (s *socket) rampBytesPerS() float64 {
	if !s.w.links.calibrated {
		return math.Inf(1)
	}
	return calibration.TopBytesPerS(s.warmBytes, 2*s.delay)
}

// carry divides the links' capacity for the step that ends now among the sockets, and sends their bytes.
func (w *world) carry() {
	l := &w.links
	s := &l.sharer
	bids := 0
	for _, id := range w.running {
		l.firstBids[id] = bids
		bids += int(l.claimCounts[id])
	}
	s.bids = slices.Grow(s.bids[:0], bids)[:bids]
	w.inParallel(len(w.running), minPortsPerCore, func(i int) {
		if id := w.running[i]; l.claimCounts[id] > 0 {
			w.hosts[id].bid(s.bids[l.firstBids[id]:])
		}
	})
	for _, h := range w.trackers {
		h.busyCircuits.Store(0)
	}
	s.share()
	w.inParallel(len(s.used), minPortsPerCore, func(i int) {
		id := s.used[i]
		w.port(id).account(s.tallies[id], w.now)
		if isUplink := id%2 == 0; isUplink {
			w.hosts[id/2].transmit(s.bids[l.firstBids[id/2]:])
		}
	})
	if l.calibrated {
		w.inParallel(len(w.hosts), minPortsPerCore, func(id int) { w.hosts[id].calibrate() })
	}
}

// bid copies the host's claims to the start of some bids. A relayed one is cut to an equal share of its tracker's uplink.
func (h *host) bid(bids []bid) {
	for i := range h.claims {
		c := &h.claims[i]
		bids[i] = bid{up: h.up.id, down: c.down, want: c.want, yielded: c.yielded}
		if c.relay != nil {
			c.topBytesPerS = min(c.topBytesPerS, c.relay.up.bytesPerS/float64(c.relay.busyCircuits.Load()))
			bids[i].want = min(c.want, c.topBytesPerS*step.Seconds())
			bids[i].yielded = 0
		}
	}
}

// transmit sends the bytes that the host's claims have got, by the first of some bids.
func (h *host) transmit(bids []bid) {
	for i := range h.claims {
		c := &h.claims[i]
		b := &bids[i]
		got := min(b.want, b.level) + b.leftover
		bytesPerS := min(b.level/step.Seconds(), c.topBytesPerS)
		if b.leftover > 0 {
			bytesPerS = got / step.Seconds()
		} else if b.want == 0 && c.yielded > 0 {
			c.socket.free = h.w.now
			continue
		}
		c.socket.send(got, bytesPerS, h.w.now)
		c.socket.admit(bytesPerS * calibration.SendBuffer.Seconds())
	}
}
