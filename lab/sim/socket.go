package sim

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/lab/calibration"
)

const (
	// step is how often the links are shared out. Within a step, the moment at which a
	// packet leaves is worked out exactly.
	step = 10 * time.Millisecond
	// smallBytes is the size up to which a packet with none ahead of it leaves at once.
	smallBytes = 1500
	// heldRetry is how often a packet that a cut or a pause holds up is offered again.
	heldRetry = 50 * time.Millisecond
)

// socket is one end of a connection, and all that it has sent which has yet to arrive.
// Packets arrive whole and in order, so a message waits for the chunks ahead of it.
type socket struct {
	owner   *process
	far     *socket
	receive func(payload any) // called in the owner's process
	caller  bool              // this end dialled
	made    time.Duration
	closed  bool
	relay   *host // the tracker that carries the circuit, if it is one

	up, down  *port // the owner's uplink, and the far end's downlink
	delay     time.Duration
	loss      float64 // the share of packets lost on the way
	packets   []packet
	head      int           // packets before this have arrived
	sent      int           // packets from head up to this are crossing the delay
	queued    float64       // bytes of the rest that have yet to leave
	free      time.Duration // nothing leaves before this
	sending   bool          // it is in links.sending
	warmBytes float64       // sent since it last had a long pause

	// Batches are written one at a time. The writer is blocked until the first of these has nearly left.
	batches []packet
}

type packet struct {
	payload any
	bytes   float64
	left    float64       // of those, the ones yet to leave
	at      time.Duration // when it was written; once sent, when it arrives
}

// hangUp is the payload that ends a connection.
type hangUp struct{}

// connect returns the caller's end of a new connection.
func connect(caller, callee *process) *socket {
	a := &socket{owner: caller, caller: true, up: &caller.up, down: &callee.down}
	b := &socket{owner: callee, far: a, up: &callee.up, down: &caller.down}
	a.far = b
	a.delay = caller.delay + callee.delay
	b.delay = caller.delay + callee.delay
	a.loss = calibration.PathLoss(caller.Link.LossPercent/100, callee.Link.LossPercent/100)
	b.loss = a.loss
	a.made = caller.w.now
	b.made = caller.w.now
	return a
}

// write sends a payload that takes so many bytes of the links.
func (s *socket) write(payload any, bytes int) {
	w := s.owner.w
	if s.closed || s.far.owner.dead {
		return
	}
	idle := s.sent == len(s.packets)
	cost := float64(bytes) * calibration.SentPerDelivered(s.loss)
	s.packets = append(s.packets, packet{payload, cost, cost, w.now})
	if idle && bytes <= smallBytes && len(s.batches) == 0 || idle && w.settling {
		s.up.debtBytes += cost
		s.down.debtBytes += cost
		s.depart(w.now, s.up.bytesPerS)
		return
	}
	if idle {
		if w.now-s.free > calibration.ColdAfter {
			s.warmBytes = 0
		}
		s.free = w.now
	}
	s.queued += cost
	if !s.sending {
		s.sending = true
		w.links.sending = append(w.links.sending, s)
	}
}

// writeBatch writes weights as soon as the batches before them have been taken. Messages that are written meanwhile go first.
func (s *socket) writeBatch(f *frame, bytes int) {
	s.batches = append(s.batches, packet{payload: f, bytes: float64(bytes), at: s.owner.w.now})
	if len(s.batches) == 1 {
		s.write(f, bytes)
	}
}

// admit lets the blocked write of a batch return, if no more than limitBytes are still queued.
func (s *socket) admit(limitBytes float64) {
	for len(s.batches) > 0 && s.queued <= limitBytes {
		s.batches = slices.Delete(s.batches, 0, 1)
		s.owner.fire(func() { s.owner.node.written(s) })
		if len(s.batches) > 0 {
			next := s.batches[0]
			f := next.payload.(*frame)
			f.heldMs += int((s.owner.w.now - next.at).Milliseconds())
			s.write(f, int(next.bytes))
		}
	}
}

// close drops what has not left, and tells the far end.
func (s *socket) close() {
	if !s.closed {
		s.drop()
		s.write(hangUp{}, 0)
		s.closed = true
	}
}

func (s *socket) drop() {
	s.packets = s.packets[:s.sent]
	s.queued = 0
	s.batches = nil
}

// depart sends the next packet across the delay. Its bytes have left at a rate.
func (s *socket) depart(at time.Duration, bytesPerS float64) {
	p := &s.packets[s.sent]
	if c := s.owner.w.links.calibrated; c != nil {
		at += c.extraDelay(s, p, bytesPerS)
	}
	p.at = (at + s.delay).Round(tick)
	if s.sent == s.head {
		s.owner.w.at(p.at, s)
	}
	s.sent++
}

// held reports whether a pause or a cut keeps the connection still.
func (s *socket) held() bool {
	a := s.owner
	b := s.far.owner
	return a.pauses+b.pauses > 0 || a.side != b.side
}

// run delivers the packets that have arrived. One such event is pending whenever any is crossing the delay.
func (s *socket) run() {
	w := s.owner.w
	far := s.far
	if s.held() && !far.owner.dead {
		w.at(w.now+heldRetry, s)
		return
	}
	for ; s.head < s.sent && s.packets[s.head].at <= w.now; s.head++ {
		payload := s.packets[s.head].payload
		s.packets[s.head].payload = nil
		if far.closed || far.owner.dead {
			continue
		}
		if _, last := payload.(hangUp); last {
			far.drop()
			far.closed = true
		}
		far.owner.wake()
		far.receive(payload)
	}
	if s.head < s.sent {
		w.at(s.packets[s.head].at, s)
	}
	if 2*s.head >= len(s.packets) {
		s.packets = s.packets[:copy(s.packets, s.packets[s.head:])]
		s.sent -= s.head
		s.head = 0
	}
}

// send moves so many bytes off the queue, at a rate, by now at the latest.
func (s *socket) send(bytes, bytesPerS float64, now time.Duration) {
	const crumb = 1e-3 // of a byte, left by rounding
	s.queued -= bytes
	s.warmBytes += bytes
	for s.sent < len(s.packets) {
		p := &s.packets[s.sent]
		if p.left > bytes+crumb {
			p.left -= bytes
			s.free = now
			return
		}
		bytes -= p.left
		s.free = min(now, max(s.free, p.at)+seconds(p.left/bytesPerS))
		s.depart(s.free, bytesPerS)
	}
	s.queued = 0
}

// links moves the bytes of all connections.
type links struct {
	calibrated *calibrated // nil if they are not
	sending    []*socket   // those with bytes that have yet to leave
	sharer     sharer
	claims     []claim
	owners     []*socket // of claims
}

// carry shares out the step that ends now.
func (l *links) carry(now time.Duration) {
	if l.calibrated != nil {
		l.calibrated.update()
	}
	l.claims = l.claims[:0]
	l.owners = l.owners[:0]
	sending := l.sending[:0]
	for _, s := range l.sending {
		if s.owner.dead || s.far.owner.dead {
			s.drop()
		}
		if s.sent == len(s.packets) {
			s.sending = false
			continue
		}
		sending = append(sending, s)
		if s.held() {
			s.free = now
		}
		if s.free < now {
			top := l.topBytesPerS(s)
			most := top * float64(min(now-s.free, step)) / float64(time.Second)
			l.claims = append(l.claims, claim{up: s.up, down: s.down, want: lower(s.queued, most), topBytesPerS: top})
			l.owners = append(l.owners, s)
		}
	}
	l.sending = sending
	l.sharer.share(l.claims)
	sendBuffer := calibration.EmulatedSendBuffer
	if l.calibrated != nil {
		sendBuffer = calibration.SendBuffer
	}
	for i, s := range l.owners {
		c := &l.claims[i]
		bytesPerS := lower(c.level/step.Seconds(), c.topBytesPerS)
		s.send(c.got, bytesPerS, now)
		s.admit(bytesPerS * sendBuffer.Seconds())
		s.up.govern(now)
		s.down.govern(now)
	}
}

// topBytesPerS is the rate that a connection would have to itself.
func (l *links) topBytesPerS(s *socket) float64 {
	top := lower(s.up.bytesPerS, s.down.bytesPerS)
	if s.relay != nil {
		top = lower(top, s.relay.circuitBytesPerS())
	}
	if l.calibrated != nil {
		top = lower(top, calibration.TopBytesPerS(s.warmBytes, 2*s.delay))
	}
	return top
}
