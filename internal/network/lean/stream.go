package lean

import (
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

// A Stream is a reliable stream of bytes in each direction. It implements [net.Conn], and its
// Link's lock guards it.
type Stream struct {
	link   *Link
	number uint32

	out      sender
	in       receiver
	resend   alarm // for what out has in flight
	lateAck  alarm // for what in has yet to acknowledge
	finished bool  // the end has been written
	err      error

	readDeadline, writeDeadline time.Time
	deadline                    alarm
	changed                     sync.Cond
	resume                      func() // of a reader that is parked
}

func newStream(l *Link, number uint32) *Stream {
	s := &Stream{link: l, number: number, out: sender{limit: window}, in: receiver{advertised: window}}
	s.changed.L = &l.mu
	s.resend = alarm{link: l, ring: s.flushLate}
	s.lateAck = s.resend
	s.deadline = alarm{link: l, ring: s.wake}
	return s
}

// Link returns the Link that s is part of.
func (s *Stream) Link() *Link { return s.link }

// Read returns what arrived before the stream broke, and only then the error.
func (s *Stream) Read(b []byte) (int, error) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	for s.readWouldBlock() {
		s.wait(s.readDeadline)
	}
	now := time.Now()
	switch {
	case passed(s.readDeadline, now):
		return 0, os.ErrDeadlineExceeded
	case !s.in.readable():
		return 0, s.err
	}
	n := s.in.read(b, now)
	s.flush(now)
	if n == 0 && len(b) > 0 {
		return 0, io.EOF
	}
	return n, nil
}

func (s *Stream) readWouldBlock() bool {
	return !s.in.readable() && s.err == nil && !passed(s.readDeadline, time.Now())
}

// Park lets a reader wait without a goroutine. If Read would block, it reports true, and
// calls resume in a new goroutine once Read would return.
func (s *Stream) Park(resume func()) bool {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	if !s.readWouldBlock() {
		return false
	}
	s.resume = resume
	s.deadline.set(s.readDeadline)
	return true
}

// Write returns once all of b is queued.
func (s *Stream) Write(b []byte) (written int, err error) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	for written < len(b) {
		now := time.Now()
		switch {
		case s.err != nil:
			return written, s.err
		case s.finished:
			return written, net.ErrClosed
		case passed(s.writeDeadline, now):
			return written, os.ErrDeadlineExceeded
		case s.out.full():
			s.wait(s.writeDeadline)
			continue
		}
		data := b[written:min(written+maxSegmentBytes, len(b))]
		written += len(data)
		s.out.push(slices.Clone(data))
		s.flush(now)
	}
	return written, nil
}

// CloseWrite tells the other end that no more will come. It does not block.
func (s *Stream) CloseWrite() error {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	if s.err == nil && !s.finished {
		s.finished = true
		s.out.push(nil)
		s.flush(time.Now())
	}
	return s.err
}

// Close drops the stream at once, with whatever has yet to arrive at the other end.
func (s *Stream) Close() error {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	if s.err == nil {
		s.link.send(&frame{kind: resetFrame, stream: s.number})
	}
	s.in = receiver{}
	s.fail(net.ErrClosed)
	s.link.removeStream(s)
	return nil
}

// LocalAddr implements [net.Conn].
func (s *Stream) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(s.link.local) }

// RemoteAddr implements [net.Conn].
func (s *Stream) RemoteAddr() net.Addr { return net.UDPAddrFromAddrPort(s.link.remote) }

// SetDeadline implements [net.Conn].
func (s *Stream) SetDeadline(t time.Time) error {
	s.setDeadline(&s.readDeadline, t)
	s.setDeadline(&s.writeDeadline, t)
	return nil
}

// SetReadDeadline implements [net.Conn].
func (s *Stream) SetReadDeadline(t time.Time) error {
	s.setDeadline(&s.readDeadline, t)
	return nil
}

// SetWriteDeadline implements [net.Conn].
func (s *Stream) SetWriteDeadline(t time.Time) error {
	s.setDeadline(&s.writeDeadline, t)
	return nil
}

func (s *Stream) setDeadline(deadline *time.Time, t time.Time) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	*deadline = t
	s.wake()
}

// wait returns when something may have changed, or at the deadline.
func (s *Stream) wait(deadline time.Time) {
	s.deadline.set(deadline)
	s.changed.Wait()
}

// wake has those who wait look again.
func (s *Stream) wake() {
	s.changed.Broadcast()
	switch {
	case s.resume == nil:
	case s.readWouldBlock():
		s.deadline.set(s.readDeadline)
	default:
		go s.resume()
		s.resume = nil
	}
}

func (s *Stream) receive(f *frame, now time.Time) {
	if f.kind == resetFrame {
		s.fail(errReset)
	}
	if s.err != nil {
		return
	}
	s.out.acknowledge(&f.ack, now, &s.link.roundTrip)
	if f.kind == dataFrame {
		s.in.add(f.seq, f.data, now)
	}
	s.flush(now)
	s.wake()
}

// flush sends what is due, and sets the alarm for the rest.
func (s *Stream) flush(now time.Time) {
	if s.err != nil {
		return
	}
	for {
		seq, data, ok := s.out.next(now, &s.link.roundTrip)
		if !ok {
			break
		}
		s.link.send(&frame{kind: dataFrame, stream: s.number, ack: s.in.acknowledge(), seq: seq, data: data})
	}
	if passed(s.in.due, now) {
		s.link.send(&frame{kind: ackFrame, stream: s.number, ack: s.in.acknowledge()})
	}
	s.lateAck.set(s.in.due)
	s.resend.set(s.out.due)
}

func (s *Stream) fail(err error) {
	if s.err == nil {
		s.err, s.out = err, sender{}
	}
	s.resend.stop()
	s.lateAck.stop()
	s.deadline.stop()
	s.wake()
}

func (s *Stream) flushLate() {
	now := time.Now()
	s.out.expire(now)
	s.flush(now)
}
