package httprange

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// allSlots can be divided evenly among any number of requests up to MaxRequests.
	allSlots = 720720
	// answersPerSlot is how many answers a server must give before it is sent one more request at a time.
	answersPerSlot = 8
)

// slots bounds the requests that are under way to one server, and lowers that bound for a server that refuses some of
// them. Requests get their turns in order. It is safe for concurrent use.
type slots struct {
	free *semaphore.Weighted

	mu    sync.Mutex
	limit int
	taken int
	// answers counts the server's answers since the limit last changed.
	answers int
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
	s.count(1)
	return sync.OnceFunc(func() { s.count(-1); s.free.Release(share) }), nil
}

func (s *slots) count(requests int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken += requests
}

func (s *slots) answered() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.answers++; s.answers == answersPerSlot {
		s.answers = 0
		s.limit = min(s.limit+1, MaxRequests)
	}
}

// refused notes that the server has answered "busy" to a request that holds a slot. It reports whether other requests
// are under way, in which case the server may only be limiting their number.
func (s *slots) refused() (crowded bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.taken > 1 {
		s.answers = 0
		s.limit = max(min(s.limit, s.taken)-1, 1)
	}
	return s.taken > 1
}
