package tracker

import (
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A crowd that shares a slow uplink for a long manifest gets it all at the same late moment, or gives up before that. So a
// tracker sends only as many at once as its uplink keeps moving, and the other askers wait in line.
const (
	// surePlaces is how many peers, and also how many subnets, are sent a manifest at once, however slow the uplink seems. Slow
	// readers make it seem so. It is more subnets than an attacker is assumed to have.
	surePlaces = 8
	// placeBytesPerS is how much the manifests must together be moving for each place, beyond the sure ones.
	placeBytesPerS = 16 * wire.MinBytesPerS
	// placeRateSpan is the time over which that rate is averaged.
	placeRateSpan = time.Second
)

// A manifestQueue decides when each long manifest begins to be sent. The zero value is empty. It is safe for concurrent use.
type manifestQueue struct {
	mu sync.Mutex
	// waiting lists the places that have not been granted, the oldest first.
	waiting []*manifestPlace
	sending []*manifestPlace
	// bytesPerS is the average rate of all manifests, as of ratedAt.
	bytesPerS float64
	ratedAt   time.Time
}

// A manifestPlace is one asker's place in a manifestQueue.
type manifestPlace struct {
	queue  *manifestQueue
	subnet netip.Prefix
	// granted is closed when the manifest may be sent.
	granted chan struct{}
	// movedAt is when the place was granted, or a part was last sent in it.
	movedAt time.Time
}

// join returns a new place, which the caller must leave.
func (q *manifestQueue) join(subnet netip.Prefix) *manifestPlace {
	p := &manifestPlace{queue: q, subnet: subnet, granted: make(chan struct{})}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, p)
	q.grant(time.Now())
	return p
}

func (p *manifestPlace) leave() {
	q := p.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	isThis := func(other *manifestPlace) bool { return other == p }
	q.waiting = slices.DeleteFunc(q.waiting, isThis)
	q.sending = slices.DeleteFunc(q.sending, isThis)
	q.grant(time.Now())
}

// noteSent counts a part of the manifest.
func (p *manifestPlace) noteSent(bytes int) {
	q := p.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	p.movedAt = now
	q.bytesPerS = q.rate(now) + float64(bytes)/placeRateSpan.Seconds()
	q.ratedAt = now
	q.grant(now)
}

// review gives away the places of readers that have stalled.
func (q *manifestQueue) review() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.grant(time.Now())
}

func (q *manifestQueue) rate(now time.Time) float64 {
	return q.bytesPerS * math.Exp(-now.Sub(q.ratedAt).Seconds()/placeRateSpan.Seconds())
}

// grant fills the free places, each with the oldest asker of the subnets that hold fewest. The lock must be held.
func (q *manifestQueue) grant(now time.Time) {
	if len(q.waiting) == 0 {
		return
	}
	// A reader that has stalled is still sent the rest, if it ever reads on.
	q.sending = slices.DeleteFunc(q.sending, func(p *manifestPlace) bool { return now.Sub(p.movedAt) > wire.Silence })
	held := make(map[netip.Prefix]int)
	for _, p := range q.sending {
		held[p.subnet]++
	}
	for len(q.waiting) > 0 {
		uplinkHasRoom := float64(len(q.sending)) < max(surePlaces, q.rate(now)/placeBytesPerS)
		if !uplinkHasRoom && len(held) >= surePlaces {
			return
		}
		next := slices.MinFunc(q.waiting, func(a, b *manifestPlace) int { return held[a.subnet] - held[b.subnet] })
		if !uplinkHasRoom && held[next.subnet] > 0 {
			return
		}
		q.waiting = slices.DeleteFunc(q.waiting, func(p *manifestPlace) bool { return p == next })
		q.sending = append(q.sending, next)
		held[next.subnet]++
		next.movedAt = now
		close(next.granted)
	}
}
