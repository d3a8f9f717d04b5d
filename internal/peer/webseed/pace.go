package webseed

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/httprange"
)

// These constants pace the requests to a web server. A server answers each request in one burst, so only small requests at a steady
// pace keep the router's queue short.
const (
	// requestSpan sets the size of a paced request to a web server: each asks for as many bytes as the allowed rate carries in this
	// time.
	requestSpan = 20 * time.Millisecond
	// maxSaved is how much of the allowed rate, measured in time, may be saved up while all connections to a web server are busy,
	// and spent on larger requests. That lets a distant or slow server still fill the link.
	maxSaved = 200 * time.Millisecond
	// probeDelay is how long after a request the round trip is probed, so that the probe sees the standing queue and little of that request's burst.
	probeDelay = requestSpan * 3 / 4
)

// A Pacer is the part of the node's governor that a Session uses. transport.Download describes the methods.
type Pacer interface {
	BytesPerS() float64
	Received(bytes int)
	ProbeIsDue() bool
	Timed(sent time.Time)
}

// pace spaces requests out. The zero value sets no limit.
type pace struct {
	bytesPerS float64
	// next is the earliest time for the next request, when the allowed rate will have covered all earlier ones.
	next time.Time
}

// allows returns how large a request may be now. If that is zero, it also returns how long to wait.
func (p *pace) allows(now time.Time) (bytes int64, wait time.Duration) {
	if p.bytesPerS == 0 {
		return maxRequestBytes, 0
	}
	if wait := p.next.Sub(now); wait > 0 {
		return 0, wait
	}
	p.saveAtMost(maxSaved, now)
	span := max(requestSpan, now.Sub(p.next))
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

// rate returns how many bytes a second to request from the web server, or zero for no limit. A server that has answered "busy" is
// not paced, because it probably limits requests, and many small ones would then be slower than a plain download.
func (s *Session) rate() float64 {
	if s.server.files[0].RequestLimit() < httprange.MaxRequests {
		s.server.rateLimited.Store(true)
	}
	if s.pacer == nil || s.server.rateLimited.Load() {
		return 0
	}
	return s.pacer.BytesPerS()
}

// probe times one round trip for the governor. It asks for the same byte each time, so that any cache on the way can answer at once.
func (s *Session) probe(ctx context.Context) {
	defer s.probing.Store(false)
	time.Sleep(probeDelay)
	if answer, err := s.server.Ping(ctx); err == nil {
		s.pacer.Timed(answer.SentAt)
	}
}
