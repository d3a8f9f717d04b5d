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
	// smallBytes is the largest packet that is sent at once, without waiting for the next step, if nothing is queued ahead of it.
	smallBytes = 1500
	// heldRetry is how often a packet that a cut or a pause holds up is offered again.
	heldRetry = 50 * time.Millisecond
)

// socket is one end of a connection, and all that it has sent which has yet to arrive.
// Packets arrive whole and in order, so a message waits for the chunks ahead of it.
type socket struct {
	owner *process
	far   *socket
	// receive is called in the owner's process with each payload that arrives.
	receive func(payload any)
	// written is called in the owner's process whenever the transport has taken a batch.
	written func()
	// caller means that this end dialled the connection.
	caller bool
	made   time.Duration
	closed bool
	// relay is the tracker that relays the connection, or nil if the connection is direct.
	relay *host

	// up and down are the owner's uplink and the far end's downlink.
	up, down *port
	delay    time.Duration
	// loss is the share of packets that are lost on the way to the far end.
	loss    float64
	packets []packet
	// head is the index of the first packet that has not yet arrived at the far end.
	head int
	// sent is the index of the first packet that has not yet been sent. packets[head:sent] are in flight.
	sent int
	// queued is how many bytes have been written to the socket and not yet sent.
	queued float64
	// free is the earliest time at which the socket can send its next byte.
	free time.Duration
	// sending means that the socket is listed in links.sending.
	sending bool
	// warmBytes is how many bytes the socket has sent since it was last idle for long. It stands in for the congestion window.
	warmBytes float64

	// batches queues the writes of weights, which go one at a time. The writer is blocked until the first has nearly been sent.
	batches []packet
}

type packet struct {
	payload any
	bytes   float64
	// left is how many of the packet's bytes have yet to be sent.
	left float64
	// at is when the packet was written or, once it has been sent, when it will arrive.
	at time.Duration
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

// write sends a payload, which takes up the given number of bytes on the links.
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
		s.owner.fire(s.written)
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

// depart puts the next packet in flight, now that its last byte has been sent at bytesPerS.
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

// held reports whether a paused process or a network partition keeps the connection from delivering anything.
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

// send takes the given number of bytes off the queue. They leave at bytesPerS, and no later than now.
func (s *socket) send(bytes, bytesPerS float64, now time.Duration) {
	const epsilon = 1e-3 // Rounding may leave this fraction of a byte unsent.
	s.queued -= bytes
	s.warmBytes += bytes
	for s.sent < len(s.packets) {
		p := &s.packets[s.sent]
		if p.left > bytes+epsilon {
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
	// calibrated adds the queues and losses of real links. It is nil if the links are ideal.
	calibrated *calibrated
	// sending lists the sockets that have bytes waiting to be sent.
	sending []*socket
	sharer  sharer
	claims  []claim
	// owners holds the socket that made each entry of claims.
	owners []*socket
}

// carry divides the links' capacity for the step that ends now among the sockets, and sends their bytes.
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
