package trackerclient

import (
	"log/slog"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// linkSet holds the node's links to the trackers. It decides which trackers to keep in touch with, which one
// a donor follows, and which one gets each query. Its methods must be called with the Client's lock held.
type linkSet struct {
	role wire.Role
	log  *slog.Logger
	// mu is the Client's lock, which the linkSet takes itself only when one of its timers fires.
	mu *sync.Mutex

	// all lists every tracker of the swarm, in the order that this node prefers.
	all []wire.Peer
	// links has a link to each tracker that the node keeps in touch with. Those are the first few in its order of preference.
	links []*link
	// leader is the session with the tracker whose orders a donor follows, or nil if no tracker is ready.
	leader *session
	// changed is closed, and replaced, when a session opens, ends or gets a new State.
	changed chan struct{}
	// rechoose is signalled when an outage begins or ends, so that the node may need other trackers.
	rechoose chan struct{}
}

func newLinkSet(role wire.Role, log *slog.Logger, mu *sync.Mutex) linkSet {
	return linkSet{role: role, log: log, mu: mu, changed: make(chan struct{}), rechoose: make(chan struct{}, 1)}
}

// linkTo returns the link to a tracker, or nil if the node does not keep in touch with that tracker.
func (set *linkSet) linkTo(id wire.PeerID) *link {
	for _, l := range set.links {
		if l.tracker == id {
			return l
		}
	}
	return nil
}

// sessions yields the open sessions, in order of preference.
func (set *linkSet) sessions(yield func(*session) bool) {
	for _, l := range set.links {
		if l.session != nil && !yield(l.session) {
			return
		}
	}
}

// notifyChanged wakes the queries that are waiting for a session, and chooses the leader, which is the first tracker that is ready.
// Nearly all donors then follow the same tracker, so a missing copy is ordered only once.
func (set *linkSet) notifyChanged() {
	close(set.changed)
	set.changed = make(chan struct{})

	was := set.leader
	set.leader = nil
	for s := range set.sessions {
		if s.state.Ready && !s.silent {
			set.leader = s
			break
		}
	}
	if set.leader != was {
		for s := range set.sessions {
			s.sendWithin(0)
		}
	}
}
