package trackerclient

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Donors and seeds report to every tracker, so that any one can find and repair every slice. Chatters are most
// of the peers, so in a swarm with many trackers each keeps to a few, and more trackers hold more chatters.
const (
	// fewTrackers is the most that a chatter uses all of.
	fewTrackers = 3
	// keptTrackers is how many it uses beyond that: one to ask, and one for when that is late.
	keptTrackers = 2

	// A chatter that has lost one tracker and still has another turns to a spare within
	// spareWithin, at random, so that the spares are not met by all the handshakes at once.
	spareWithin = 90 * time.Second
)

// An outage lasts from when a link fails until its tracker is back and has caught up.
type outage struct {
	replaced bool // a spare stands in for it
}

// keepsToFew reports whether a node of that role uses only some of so many trackers.
func keepsToFew(role wire.Role, trackers int) bool {
	return role == wire.Chatter && trackers > fewTrackers
}

// preferred returns the trackers in the order that a node prefers. That is the catalogue's, unless
// it keeps to a few. Then it is by a hash of both ids, so that adding or removing a tracker moves
// only the chatters that it must (rendezvous hashing).
func preferred(self wire.Peer, trackers []wire.Peer) []wire.Peer {
	if !keepsToFew(self.Role, len(trackers)) {
		return trackers
	}
	rank := func(t wire.Peer) []byte {
		sum := sha256.Sum256(slices.Concat(self.ID[:], t.ID[:]))
		return sum[:]
	}
	return slices.SortedFunc(slices.Values(trackers), func(a, b wire.Peer) int { return bytes.Compare(rank(a), rank(b)) })
}

// chosen returns the trackers to keep in touch with. It includes those that have
// been replaced, so that the node goes back to them.
func (c *Client) chosen() []wire.Peer {
	if !keepsToFew(c.role, len(c.trackers)) {
		return c.trackers
	}
	kept := 0
	for i, tracker := range c.trackers {
		if l := c.linkTo(tracker.ID); l == nil || l.outage == nil || !l.outage.replaced {
			kept++
		}
		if kept == keptTrackers {
			return c.trackers[:i+1]
		}
	}
	return c.trackers
}

// noteOutage is called when a dial or a session has failed.
func (c *Client) noteOutage(l *link) {
	if !keepsToFew(c.role, len(c.trackers)) {
		return
	}
	if l.outage == nil {
		o := new(outage)
		l.outage = o
		time.AfterFunc(rand.N(spareWithin), func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.replace(o)
		})
	}
	if !slices.ContainsFunc(c.links, func(l *link) bool { return l.outage == nil }) {
		for _, l := range c.links {
			c.replace(l.outage)
		}
	}
}

func (c *Client) replace(o *outage) {
	if !o.replaced {
		o.replaced = true
		poke(c.rechoose)
	}
}

func (c *Client) endOutage(l *link) {
	if l.outage != nil {
		l.outage = nil
		poke(c.rechoose)
	}
}

// poke leaves a signal in c, unless one is there already.
func poke(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
