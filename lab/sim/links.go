package sim

import (
	"math"
	"time"

	"github.com/kestrel-commons/kestrel/lab/calibration"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

const (
	// step is how often the links are shared out. Within a step, the moment at which a
	// packet leaves is worked out exactly.
	step = 10 * time.Millisecond
	// minPortsPerCore is how many ports must be in use in a step for each core that is woken to move their bytes.
	minPortsPerCore = 256
)

// links moves the bytes of all connections.
type links struct {
	// calibrated means that the links have the overheads, queues and losses of real ones.
	calibrated bool
	sharer     sharer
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
			top := lower(lower(s.up.bytesPerS, s.down.bytesPerS), s.rampBytesPerS())
			most := top * min(end-s.free, step).Seconds()
			h.claims = append(h.claims, claim{socket: s, relay: s.relay, up: s.up, down: s.down, want: lower(s.queued, most), topBytesPerS: top})
		}
	}
	clear(h.sending[len(sending):])
	h.sending = sending
	if h.Role != scenario.Tracker && len(h.claims) > 1 {
		h.takeTurns()
	}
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
	l.sharer.reset()
	for _, h := range w.running {
		for i := range h.claims {
			l.sharer.add(&h.claims[i])
		}
	}
	l.sharer.limitRelays()
	used := l.sharer.share()
	w.inParallel(len(used), minPortsPerCore, func(i int) {
		p := l.sharer.ports[used[i].id]
		p.sharedAt = w.now
		p.govern(w.now)
		if p.sender != nil {
			p.sender.transmit()
		}
	})
	if l.calibrated {
		w.inParallel(len(w.hosts), minPortsPerCore, func(id int) { w.hosts[id].calibrate() })
	}
}

// transmit sends the bytes that the host's claims have got.
func (h *host) transmit() {
	for i := range h.claims {
		c := &h.claims[i]
		if c.want == 0 && c.yielded > 0 {
			c.socket.free = h.w.now
			continue
		}
		bytesPerS := lower(c.level/step.Seconds(), c.topBytesPerS)
		c.socket.send(lower(c.want, c.level), bytesPerS, h.w.now)
		c.socket.admit(bytesPerS * calibration.SendBuffer.Seconds())
	}
}
