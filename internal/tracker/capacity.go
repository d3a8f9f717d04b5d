package tracker

import (
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A carrier can have thousands of customers in one subnet, so a subnet may have any number of peers while the tracker has room.
// Once it is full, every subnet has an equal share, and a newcomer can displace only a peer of the subnet that has the most.
// Peer ids are free, so that is also what keeps one subnet from crowding the others out.

const (
	// DefaultMaxPeers is how many peers a tracker has room for. That many use about half of its limit on memory.
	DefaultMaxPeers = 60_000
	// idleAfter is for how long a chatter must have looked nothing up to count as idle. Joining counts as a lookup.
	idleAfter = time.Minute
	// maxCandidates is how many of a subnet's peers are compared to choose one to displace.
	maxCandidates = 1024
	// hangUpAfter is how long a peer that has no place is given to read why.
	hangUpAfter = time.Second
)

// A worth says how much the swarm loses if a peer is displaced. The least goes first.
type worth int

const (
	idlePeer worth = iota
	busyChatter
	newDonor
	establishedDonor
	operatorsSeed
)

// An occupancy holds the peers of each subnet, and finds the subnet that has the most in constant time. It does no I/O.
type occupancy[P comparable] struct {
	capacity int
	total    int
	bySubnet map[netip.Prefix]map[P]struct{}
	// bySize lists the subnets by how many peers they have, and largest is its highest key.
	bySize  map[int]map[netip.Prefix]struct{}
	largest int
}

func newOccupancy[P comparable](capacity int) occupancy[P] {
	return occupancy[P]{capacity: capacity, bySubnet: map[netip.Prefix]map[P]struct{}{}, bySize: map[int]map[netip.Prefix]struct{}{}}
}

func (o *occupancy[P]) count(subnet netip.Prefix) int { return len(o.bySubnet[subnet]) }

// admit gives a peer a place, if there is room or another peer can be displaced. It returns that other peer, or zero.
// The operator's seeds are admitted even if nobody can be displaced.
func (o *occupancy[P]) admit(peer P, subnet netip.Prefix, isSeed bool, worthOf func(P) worth) (displaced P, ok bool) {
	if o.total >= o.capacity {
		from, limit := o.overShare(subnet)
		displaced, ok = o.cheapest(from, limit, worthOf)
		if !ok && !isSeed {
			return displaced, false
		}
		o.remove(displaced, from)
	}
	insert(o.bySubnet, subnet, peer)
	o.resized(subnet, +1)
	return displaced, true
}

// overShare returns the subnet that is furthest over its share, and the most that a newcomer from another may displace there.
// If taking a place from it would leave the shares no more even, only an idle peer gives way.
func (o *occupancy[P]) overShare(newcomers netip.Prefix) (subnet netip.Prefix, limit worth) {
	own := o.count(newcomers)
	if own == o.largest {
		return newcomers, idlePeer
	}
	for subnet = range o.bySize[o.largest] {
		break
	}
	if own+1 == o.largest {
		return subnet, idlePeer
	}
	return subnet, establishedDonor
}

// cheapest returns the peer of a subnet that is worth the least, unless that is more than limit.
func (o *occupancy[P]) cheapest(subnet netip.Prefix, limit worth, worthOf func(P) worth) (cheapest P, found bool) {
	compared := 0
	for peer := range o.bySubnet[subnet] {
		if w := worthOf(peer); w <= limit {
			cheapest = peer
			found = true
			limit = w - 1
		}
		if compared++; limit < idlePeer || compared == maxCandidates {
			break
		}
	}
	return cheapest, found
}

// remove frees a peer's place, if it has one.
func (o *occupancy[P]) remove(peer P, subnet netip.Prefix) {
	if _, ok := o.bySubnet[subnet][peer]; ok {
		erase(o.bySubnet, subnet, peer)
		o.resized(subnet, -1)
	}
}

// resized notes that a subnet has just gained or lost one peer.
func (o *occupancy[P]) resized(subnet netip.Prefix, change int) {
	size := o.count(subnet)
	o.total += change
	erase(o.bySize, size-change, subnet)
	if size > 0 {
		insert(o.bySize, size, subnet)
	}
	if size > o.largest || len(o.bySize[o.largest]) == 0 {
		o.largest = size
	}
}

func insert[K, V comparable](sets map[K]map[V]struct{}, key K, value V) {
	if sets[key] == nil {
		sets[key] = make(map[V]struct{})
	}
	sets[key][value] = struct{}{}
}

func erase[K, V comparable](sets map[K]map[V]struct{}, key K, value V) {
	delete(sets[key], value)
	if len(sets[key]) == 0 {
		delete(sets, key)
	}
}

// Turnaways counts the times that a tracker has had no room for a peer.
type Turnaways struct {
	// Refused counts the newcomers that got no place, and Displaced the peers whose place went to another.
	Refused, Displaced int64
}

// Turnaways returns how often the tracker has had no room for a peer since it started.
func (t *Tracker) Turnaways() Turnaways {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.turnaways
}

// findRoom reports whether a session that has sent its first Hello gets a place. The caller holds the lock.
func (t *Tracker) findRoom(s *session, self wire.Peer) bool {
	now := s.heard
	seeds := t.cfg.Metadata.Catalog().Seeds
	worthOf := func(other *session) worth { return other.worth(seeds, now) }
	displaced, ok := t.occupancy.admit(s, s.conn.Subnet(), slices.Contains(seeds, self.ID), worthOf)
	switch {
	case !ok:
		t.turnaways.Refused++
		t.turnAway(s, now)
	case displaced != nil:
		t.turnaways.Displaced++
		t.turnAway(displaced, now)
	}
	s.lookedUpAt = now
	s.allowance.scaleTo(t.occupancy.count(s.conn.Subnet()), t.cfg.Crowding)
	return ok
}

func (s *session) worth(seeds []wire.PeerID, now time.Time) worth {
	switch {
	case slices.Contains(seeds, s.peer.ID):
		return operatorsSeed
	case s.peer.Established():
		return establishedDonor
	case s.peer.Role == wire.Donor && !s.peer.Quiet():
		return newDonor
	case now.Sub(s.lookedUpAt) < idleAfter && !s.peer.Quiet():
		return busyChatter
	}
	return idlePeer
}

// turnAway tells a peer that the tracker is full, and soon hangs up.
func (t *Tracker) turnAway(s *session, now time.Time) {
	s.turnedAway = true
	s.out.push(new(wire.Full))
	time.AfterFunc(hangUpAfter, s.cancel)
	if now.Sub(t.warnedFullAt) >= time.Minute {
		t.warnedFullAt = now
		t.cfg.Log.Warn("the tracker is full, so it turns away peers of the network that has the most; add a tracker with `kestrel trackers --add`, "+
			"or ban that network if it is not a real crowd", "peers", t.occupancy.total, "network", s.conn.Subnet(),
			"refused", t.turnaways.Refused, "displaced", t.turnaways.Displaced)
	}
}
