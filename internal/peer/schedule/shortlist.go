package schedule

import "slices"

// Ranking every ask at every event takes time in proportion to the square of the crowd, and a few thousand requesters would keep
// a seed from doing anything else. So a crowd is ranked only now and then, in heats, and the heats' winners compete in between.
// journal/real-peers-at-the-target.md has the measurements.
const (
	// maxRankedAlways is the most requesters whose asks are all ranked at every event.
	maxRankedAlways = 256
	heats           = 16
	// shortlistPerRequesterS, times the size of the crowd, is how long a shortlist stands. Ranking then takes the same share of a core in any crowd.
	shortlistPerRequesterS = 40e-6
)

// A shortlist holds the requesters of a crowd that may be served until it expires.
type shortlist struct {
	requesters []*neighbour
	limits     throttle
	expires    instant
	// used means that a batch has been sent since the list was made.
	used bool
}

// contenders returns the requesters that compete for the uplink now, and the throttle on them. Each has an ask.
func (u *uploader) contenders() ([]*neighbour, throttle) {
	list := &u.shortlist
	asksNothing := func(n *neighbour) bool { return len(n.queue) == 0 || n.gone }
	if u.now < list.expires {
		list.requesters = slices.DeleteFunc(list.requesters, asksNothing)
		return list.requesters, list.limits
	}
	u.requesters = slices.DeleteFunc(u.requesters, asksNothing)
	*list = shortlist{limits: u.findThrottle()}
	if len(u.requesters) <= maxRankedAlways {
		return u.requesters, list.limits
	}
	list.expires = u.now.plus(shortlistPerRequesterS * float64(len(u.requesters)))
	for heat := range slices.Chunk(u.requesters, len(u.requesters)/heats+1) {
		winner := u.next(heat, list.limits).requester
		for _, n := range heat {
			if n == winner || n.onLAN {
				list.requesters = append(list.requesters, n)
			}
		}
	}
	return list.requesters, list.limits
}

// exhausted notes that no contender can be served, and returns when others may be. If the list has been of use, that is now.
func (l *shortlist) exhausted(now instant) instant {
	switch {
	case l.expires <= now:
		return never
	case l.used:
		l.expires = now
	}
	return l.expires
}
