//go:build linux

package member

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// Stopwatch is an engine's Weights that times its waits, one ask at a time.
type Stopwatch struct {
	engine.Weights

	mu      sync.Mutex
	asked   time.Time
	waiting map[int]bool
	lone    bool
	lap     Lap
}

// Acquire implements engine.Weights.
func (s *Stopwatch) Acquire(ctx context.Context, ask []int) (release func(), err error) {
	s.mark(&s.lap.FirstAsk)
	defer s.mark(&s.lap.FirstAnswer)
	if s.Ready(ask) {
		return s.Weights.Acquire(ctx, ask)
	}
	asked := time.Now()
	waiting := map[int]bool{}
	for i, slice := range ask {
		if !s.Ready(ask[i : i+1]) {
			waiting[slice] = true
		}
	}
	s.mu.Lock()
	s.asked = asked
	s.waiting = waiting
	s.lone = len(waiting) == 1
	s.mu.Unlock()

	release, err = s.Weights.Acquire(ctx, ask)
	s.Arrived(ask...)
	return release, err
}

// Arrived says that slices are verified on disk. Without it, a slice's wait
// lasts as long as that of its whole ask.
func (s *Stopwatch) Arrived(indexes ...int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, slice := range indexes {
		if s.waiting[slice] {
			delete(s.waiting, slice)
			s.lap.Misses = append(s.lap.Misses, Miss{Slice: slice, WaitS: float32(time.Since(s.asked).Seconds()), Lone: s.lone})
		}
	}
}

// Wrote says that the engine has written a token.
func (s *Stopwatch) Wrote() { s.mark(&s.lap.FirstToken) }

// mark sets one of the lap's instants, unless it is set.
func (s *Stopwatch) mark(at *Instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if *at == 0 {
		*at = Now()
	}
}

// Lap returns what has been timed since the last call.
func (s *Stopwatch) Lap() Lap {
	s.mu.Lock()
	defer s.mu.Unlock()
	lap := s.lap
	s.lap = Lap{}
	return lap
}
