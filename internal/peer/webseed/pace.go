package webseed

import (
	"context"
	"time"
)

// A server answers each request in one burst, so only small requests at a steady pace keep the router's queue short.
const (
	// grainTime of the allowed rate is asked for at once.
	grainTime = 20 * time.Millisecond
	// While all connections are in use, up to mostSaved of the rate is saved for larger requests. So a
	// distant or slow server can still fill the link.
	mostSaved = 200 * time.Millisecond
	// A probe follows a request by probeDelay, so that it sees the queue that stands and little of that request's burst.
	probeDelay = grainTime * 3 / 4
)

// A Pacer is the node's governor, as a Session sees it. transport.Download describes the methods.
type Pacer interface {
	BytesPerS() float64
	Received(bytes int)
	ProbeIsDue() bool
	Timed(sent time.Time)
}

// pace spaces requests out. The zero value sets no limit.
type pace struct {
	bytesPerS float64
	next      time.Time // when the bytes that have been asked for are paid for
}

// allows returns how large a request may be now. If that is zero, it also returns how long to wait.
func (p *pace) allows(now time.Time) (bytes int64, wait time.Duration) {
	if p.bytesPerS == 0 {
		return maxRequestBytes, 0
	}
	if wait := p.next.Sub(now); wait > 0 {
		return 0, wait
	}
	p.saveAtMost(mostSaved, now)
	span := max(grainTime, now.Sub(p.next))
	return max(1, min(int64(p.bytesPerS*span.Seconds()), maxRequestBytes)), 0
}

func (p *pace) saveAtMost(span time.Duration, now time.Time) {
	if now.Sub(p.next) > span {
		p.next = now.Add(-span)
	}
}

func (p *pace) charge(bytes int64) {
	if p.bytesPerS > 0 {
		p.next = p.next.Add(time.Duration(float64(bytes) / p.bytesPerS * float64(time.Second)))
	}
}

// rate returns how fast to ask, or zero for no limit. A server that has said that it is busy
// probably counts requests, and would be slower with many small ones than a plain download is.
func (s *Session) rate() float64 {
	if s.pacer == nil || s.server.countsRequests.Load() {
		return 0
	}
	return s.pacer.BytesPerS()
}

// probe times a request for the governor. It asks for the same byte each time, which any cache on the way then has at hand.
func (s *Session) probe(ctx context.Context) {
	defer s.probing.Store(false)
	time.Sleep(probeDelay)
	if answer, err := s.server.Ping(ctx); err == nil {
		s.pacer.Timed(answer.SentAt)
	}
}
