package network

import (
	"runtime/metrics"
	"time"

	"golang.org/x/time/rate"
)

const (
	// manyConns is how many connections a Host has before it refuses handshakes for want of CPU.
	manyConns = 2000

	// Much of what a newcomer costs comes after it is let in, so there is a pace even while cores are idle.
	handshakesPerCoreS = 400
	// So many get in however busy the Host is. A moment's load then turns away nobody from
	// the usual trickle, and a crowd always shrinks.
	minHandshakesPerS  = 8
	minHandshakesBurst = 25

	// maxRunnable is how many goroutines may wait for each core. Counting handshakes in
	// progress instead would let a few addresses that stall theirs shut everybody out.
	maxRunnable = 25
	// maxBacklog is longer than it takes to clear what gathers in the socket while a tracker plans.
	maxBacklog = 50 * time.Millisecond
	// overloadedBacklog is longer than any burst of requests lasts.
	overloadedBacklog = time.Second
	// runnableLasts is how long a count of them is used, since counting is not cheap.
	runnableLasts = time.Millisecond
)

// A loadShedder allows handshakes as fast as there is CPU to spare. Any faster, and
// they would delay the peers that are in already. Its owner's lock guards it.
type loadShedder struct {
	// assured lets handshakes through whatever the load, and further does so while that is light.
	assured, further *rate.Limiter
	// shed counts the handshakes that have been refused.
	shed int

	// backlog is how long requests have been waiting in the socket without a break.
	backlog func() time.Duration

	countRunnablePerCore func() int
	runnablePerCore      int
	counted              time.Time
}

func newLoadShedder(cores int) *loadShedder {
	perS := handshakesPerCoreS * cores
	return &loadShedder{
		assured: rate.NewLimiter(minHandshakesPerS, minHandshakesBurst),
		further: rate.NewLimiter(rate.Limit(perS), perS/10),
		backlog: func() time.Duration { return 0 },
		countRunnablePerCore: func() int {
			sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
			metrics.Read(sample)
			return int(sample[0].Value.Uint64()) / cores
		},
	}
}

// allows reports whether one more handshake may begin now, and counts it.
func (s *loadShedder) allows(now time.Time) bool {
	if s.assured.AllowN(now, 1) || (!s.busy(now) && s.further.AllowN(now, 1)) {
		return true
	}
	s.shed++
	return false
}

// swamped reports whether requests have long been coming faster than they can be read.
func (s *loadShedder) overloaded() bool { return s.backlog() > overloadedBacklog }

func (s *loadShedder) busy(now time.Time) bool {
	if now.Sub(s.counted) >= runnableLasts {
		s.runnablePerCore = s.countRunnablePerCore()
		s.counted = now
	}
	return s.runnablePerCore > maxRunnable || s.backlog() > maxBacklog
}
