package network

import (
	"math/rand/v2"
	"runtime/metrics"
	"time"

	"golang.org/x/time/rate"
)

const (
	// manyConns is how many connections a Host has before it rations newcomers by its CPU.
	manyConns = 2000

	// Most of what a newcomer costs comes after it is let in, so there is a pace even while cores are idle.
	newcomersPerCoreS = 400
	// So many get in however busy the Host is. A moment's load then turns away nobody from
	// the usual trickle, and a crowd always shrinks.
	leastNewcomersPerS = 100

	// These are goroutines that wait for each core. Counting handshakes in progress instead would let a
	// few addresses that stall theirs shut everybody out. One who was invited should seldom be refused.
	mostRunnableToInvite = 8
	mostRunnableToAdmit  = 50
	runnableLasts        = time.Millisecond // counting them is not cheap
)

// A door lets newcomers in as fast as there is CPU to spare. Any faster, and their handshakes would
// delay the heartbeats of those who are in, who would then redial too. Its owner's lock guards it.
type door struct {
	pace                        *rate.Limiter
	leastAdmitted, leastInvited *rate.Limiter
	shed                        int // newcomers who have been turned away, or told to wait

	countRunnable func() int // for each core
	runnable      int
	counted       time.Time
}

func newDoor(cores int) *door {
	perS := newcomersPerCoreS * cores
	return &door{
		pace:          rate.NewLimiter(rate.Limit(perS), perS/4),
		leastAdmitted: rate.NewLimiter(leastNewcomersPerS, leastNewcomersPerS/4),
		leastInvited:  rate.NewLimiter(leastNewcomersPerS, leastNewcomersPerS/4),
		countRunnable: func() int {
			sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
			metrics.Read(sample)
			return int(sample[0].Value.Uint64()) / cores
		},
	}
}

// admit reports whether a newcomer may begin its handshake.
func (d *door) admit(now time.Time) bool {
	return d.note(d.leastAdmitted.AllowN(now, 1) || (d.load(now) <= mostRunnableToAdmit && d.pace.AllowN(now, 1)))
}

// invite reports whether one who has asked should dial now. That takes nothing from
// the pace, or forged questions could use it all up.
func (d *door) invite(now time.Time) bool {
	return d.note(d.leastInvited.AllowN(now, 1) || (d.load(now) <= mostRunnableToInvite && d.hasSpare(now)))
}

func (d *door) note(welcome bool) bool {
	if !welcome {
		d.shed++
	}
	return welcome
}

// hasSpare says yes ever less often as the second half of a burst is used up. Those who are
// invited take a round trip to arrive, and a sharp limit would bring them in waves.
func (d *door) hasSpare(now time.Time) bool {
	return d.pace.TokensAt(now) > rand.Float64()*float64(d.pace.Burst())/2
}

func (d *door) load(now time.Time) (runnablePerCore int) {
	if now.Sub(d.counted) >= runnableLasts {
		d.runnable, d.counted = d.countRunnable(), now
	}
	return d.runnable
}
