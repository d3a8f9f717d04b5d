package trackerclient

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Donors and seeds report to every tracker, so that any one tracker can find and repair every slice. Most peers are chatters,
// so in a swarm with many trackers each chatter uses only a few. Adding trackers then adds room for chatters.
const (
	// fewTrackers is the largest number of trackers at which a chatter still uses them all.
	fewTrackers = 3
	// keptTrackers is how many trackers a chatter uses when there are more than fewTrackers: one to ask, and one for when that is late.
	keptTrackers = 2

	// spareWithin is how soon a chatter that has lost one tracker, and still has another, connects to a spare.
	// The delay is random up to this, so that the spare trackers do not get all the handshakes at once.
	spareWithin = 90 * time.Second
)

// An outage lasts from when a link fails until its tracker is back and has caught up.
type outage struct {
	// replaced means that a spare tracker is being used in place of the failed one.
	replaced bool
}

// keepsToFew reports whether a node of the given role uses only some of the trackers, when the swarm has this many.
func keepsToFew(role wire.Role, trackers int) bool {
	return role == wire.Chatter && trackers > fewTrackers
}

// preferred returns the trackers in the order that a node prefers. That is the catalogue's order, unless the node uses only a few of them.
// Then it is by rendezvous hashing of both ids, so that adding or removing a tracker moves as few chatters as possible.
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

// chosen returns the trackers to keep in touch with. It includes failed ones that a spare has replaced, so that the node returns to them when they recover.
func (set *linkSet) chosen() []wire.Peer {
	if !keepsToFew(set.role, len(set.all)) {
		return set.all
	}
	kept := 0
	for i, tracker := range set.all {
		l := set.linkTo(tracker.ID)
		replaced := l != nil && l.outage != nil && l.outage.replaced
		if !replaced {
			kept++
		}
		if kept == keptTrackers {
			return set.all[:i+1]
		}
	}
	return set.all
}

// noteOutage records that a dial or a session has failed, and arranges for a spare tracker. If all links have failed, spares are used at once.
func (set *linkSet) noteOutage(l *link) {
	if !keepsToFew(set.role, len(set.all)) {
		return
	}
	if l.outage == nil {
		o := new(outage)
		l.outage = o
		time.AfterFunc(rand.N(spareWithin), func() {
			set.mu.Lock()
			defer set.mu.Unlock()
			set.replace(o)
		})
	}
	if !slices.ContainsFunc(set.links, func(l *link) bool { return l.outage == nil }) {
		for _, l := range set.links {
			set.replace(l.outage)
		}
	}
}

func (set *linkSet) replace(o *outage) {
	if !o.replaced {
		o.replaced = true
		signal(set.rechoose)
	}
}

func (set *linkSet) endOutage(l *link) {
	if l.outage != nil {
		l.outage = nil
		signal(set.rechoose)
	}
}

// signal wakes whoever waits on a channel with a buffer of one, and never blocks.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
