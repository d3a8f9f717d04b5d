package network

import (
	"runtime/metrics"
	"time"

	"golang.org/x/time/rate"
)

const (
	// manyConns is how many connections a Host must have before it refuses handshakes because its CPU is busy.
	manyConns = 2000

	// handshakesPerCoreS limits handshakes even while the CPU is idle, because much
	// of a new peer's cost comes after it is admitted.
	handshakesPerCoreS = 400
	// minHandshakesPerS is how many handshakes a second are accepted however busy the Host is. A brief load then
	// refuses none of the usual few, and a waiting crowd always shrinks.
	minHandshakesPerS  = 8
	minHandshakesBurst = 25
	// reservedHandshakes more may be saved up. They are kept from subnets that have fewConns connections or more,
	// or else one such subnet could take them all.
	reservedHandshakes = 10
	fewConns           = 8

	// maxRunnable is how many goroutines may wait for each core before the Host counts as busy. Counting handshakes
	// in progress instead would let a few addresses shut everybody out by stalling theirs.
	maxRunnable = 25
	// maxBacklog is how long requests may wait in the socket before the Host counts as
	// busy. It allows for those that gather while a tracker plans.
	maxBacklog = 50 * time.Millisecond
	// overloadedBacklog is how long requests must have been queueing in the socket for the
	// Host to count as overloaded. No normal burst lasts so long.
	overloadedBacklog = time.Second
	// runnableLasts is how long a count of runnable goroutines is reused, since counting them is expensive.
	runnableLasts = time.Millisecond
)

// A loadShedder refuses new handshakes when there is no CPU to spare, so that they do not delay
// the peers that are already connected. Its owner's lock guards it.
type loadShedder struct {
	// assured is the rate of handshakes that is allowed under any load, and further
	// is the extra rate allowed while the load is light.
	assured, further *rate.Limiter
	// shed counts the handshakes that have been refused.
	shed int

	// backlog returns for how long the socket's receive queue has not been empty.
	backlog func() time.Duration

	countRunnablePerCore func() int
	runnablePerCore      int
	counted              time.Time
}

func newLoadShedder(cores int) *loadShedder {
	perS := handshakesPerCoreS * cores
	return &loadShedder{
		assured: rate.NewLimiter(minHandshakesPerS, minHandshakesBurst+reservedHandshakes),
		further: rate.NewLimiter(rate.Limit(perS), perS/10),
		backlog: func() time.Duration { return 0 },
		countRunnablePerCore: func() int {
			sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
			metrics.Read(sample)
			return int(sample[0].Value.Uint64()) / cores
		},
	}
}

// allows reports whether one more handshake may begin now, from a subnet that has some connections, and counts it.
func (s *loadShedder) allows(now time.Time, subnetConns int) bool {
	// A few handshakes a second are allowed under any load. That allowance is used last, so that steady traffic
	// leaves some of it for a busy moment.
	hasSpareCapacity := !s.busy(now) && s.further.AllowN(now, 1)
	isReserved := subnetConns >= fewConns && s.assured.TokensAt(now) < reservedHandshakes+1
	if hasSpareCapacity || (!isReserved && s.assured.AllowN(now, 1)) {
		return true
	}
	s.shed++
	return false
}

// overloaded reports whether requests have long been coming faster than they can be read.
func (s *loadShedder) overloaded() bool { return s.backlog() > overloadedBacklog }

func (s *loadShedder) busy(now time.Time) bool {
	if now.Sub(s.counted) >= runnableLasts {
		s.runnablePerCore = s.countRunnablePerCore()
		s.counted = now
	}
	return s.runnablePerCore > maxRunnable || s.backlog() > maxBacklog
}
