package httprange

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

const (
	// allSlots can be divided evenly among any number of requests up to MaxRequests.
	allSlots = 720720
	// answersPerSlot is how many answers a server must give before it is sent one more request at a time.
	answersPerSlot = 8
	// A server that refuses a lone request after at most maxBurst answers probably limits how often it is asked. Each such
	// refusal doubles the gap between requests, from firstGap up to maxGap. A refusal after more answers ends the gap,
	// because a server that only fails now and then does so at any pace.
	maxBurst = 3
	firstGap = time.Second / 16
	maxGap   = time.Second
	// gapAnswers is how many answers in a row end the gap, in case the server has lifted its limit.
	gapAnswers = 64
)

// slots bounds the requests that are under way to one server, and lowers that bound for a server that refuses some of
// them. Requests get their turns in order. It is safe for concurrent use.
type slots struct {
	free *semaphore.Weighted
	pace pace

	mu    sync.Mutex
	limit int
	taken int
	// answers counts the server's answers since the limit last changed.
	answers int
	// gap is the least time between the starts of two requests, and nextAt is when the next may start.
	gap    time.Duration
	nextAt time.Time
	// answeredAt is when the server last answered with a range.
	answeredAt time.Time
	// sinceRefusal counts the answers since the server last refused a lone request.
	sinceRefusal int
}

func newSlots() *slots { return &slots{free: semaphore.NewWeighted(allSlots), limit: MaxRequests} }

func (s *slots) currentLimit() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.limit
}

// take waits until another request may be sent. The caller must call release when that request has ended.
func (s *slots) take(ctx context.Context) (release func(), _ error) {
	share := int64(allSlots / s.currentLimit())
	if s.free.Acquire(ctx, share) != nil {
		return nil, context.Cause(ctx)
	}
	for wait := s.claimStart(); wait > 0; wait = s.claimStart() {
		if !ctxtime.Sleep(ctx, wait) {
			s.free.Release(share)
			return nil, context.Cause(ctx)
		}
	}
	s.count(1)
	return sync.OnceFunc(func() { s.count(-1); s.free.Release(share) }), nil
}

// claimStart returns how long a request must still wait for the gap to pass. If it need not, the next gap begins.
func (s *slots) claimStart() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := time.Until(s.nextAt)
	if wait <= 0 {
		s.nextAt = time.Now().Add(s.gap)
	}
	return wait
}

func (s *slots) count(requests int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken += requests
}

func (s *slots) answered() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answeredAt = time.Now()
	if s.sinceRefusal++; s.sinceRefusal == gapAnswers {
		s.gap = 0
	}
	if s.answers++; s.answers == answersPerSlot {
		s.answers = 0
		s.limit = min(s.limit+1, MaxRequests)
	}
}

func (s *slots) sinceAnswer() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.answeredAt)
}

// refused notes that the server has answered "busy" to a request that holds a slot. It reports whether other requests
// are under way, in which case the server may only be limiting their number.
func (s *slots) refused() (crowded bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.taken > 1:
		s.answers = 0
		s.limit = max(min(s.limit, s.taken)-1, 1)
		return true
	case s.sinceRefusal > maxBurst:
		s.gap = 0
	case s.sinceRefusal > 0:
		s.gap = min(max(2*s.gap, firstGap), maxGap)
	}
	s.sinceRefusal = 0
	return false
}
