package placement

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
)

// A window limits the fetches that are on order from each origin, trials included. It is just large enough to keep the origin's
// uplink full, so that each slice is soon whole and can be passed on. A fetch keeps its place for as long as it takes, unless
// package index finds that its donor is the one who is slow.
//
// Strangers could stall on purpose. So the uncounted donors and those on probation get only the places that the counted ones leave,
// and the counted ones never wait for those places.
type window struct {
	x   *index.Index
	now time.Time
	// places is how many fetches an origin may have that neither finishes any quickly nor has slow ones.
	places int
	// fetching counts the fetches that are on order, by each pool's record of their origin.
	fetching map[*index.Origin]int
}

func (p Policy) newWindow(x *index.Index, now time.Time) window {
	const few = 8
	const unpaced = 512
	w := window{x: x, now: now, places: few, fetching: make(map[*index.Origin]int)}
	if p.Unpaced {
		w.places = unpaced
	}
	for _, donor := range x.Donors() {
		for _, t := range donor.Tasks() {
			if t.NeedsOrigin() {
				w.fetching[t.Origin()]++
			}
		}
	}
	return w
}

// hasPlace reports whether one of a pool's donors may be ordered to fetch s from the seeds, or from its web server.
// A web server that is failing gets one order, to find out when it is back.
func (w window) hasPlace(pool *index.Pool, s *index.Slice, web bool) bool {
	const limit = 2048
	own := pool.Origin(s, web)
	fetching := w.fetching[own]
	places := w.places + own.Pace(w.now) + own.Slow(w.now)
	if counted := w.x.Counted().Origin(s, web); counted != own {
		fetching += w.fetching[counted]
		places += counted.Pace(w.now) + counted.Slow(w.now)
	}
	switch {
	case own.Failing():
		places = 1
	case own.ProbeDue(): // The window may have shrunk below what is on order, so that a freed place would not be enough.
		places = limit
	}
	return fetching < min(places, limit)
}

// keepsBusy reports whether an origin has the fewest orders that it needs so as not to idle.
func (w window) keepsBusy(o *index.Origin) bool { return w.fetching[o] >= w.places+o.Slow(w.now) }

// take fills a place, for which hasPlace was asked with the same arguments.
func (w window) take(pool *index.Pool, s *index.Slice, web bool) { w.fetching[pool.Origin(s, web)]++ }
