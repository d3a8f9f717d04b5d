package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// These are as in package relay, which this file stands in for.
const (
	volunteersAsked = 3
	candidates      = 32
	maxErrands      = 16
	errandBudget    = 256
	askAgainAfter   = 4 * time.Second
	distrustAfter   = 10 * time.Second
	circuitAfter    = 20 * time.Second
	forgetAfter     = 30 * time.Second
)

// relay is a node's part in getting slices to those who cannot reach their holders.
type relay struct {
	searches map[manifest.Ref]*search
	errands  int // in hand
	accepted int // ever
}

// search is for a slice that has holders out of reach.
type search struct {
	holders           []wire.PeerID // those out of reach
	volunteers        []wire.PeerID // that have accepted
	began             time.Duration
	lookedUp, askedAt time.Duration
	circuit           bool // a tracker's relay may be used
}

// seekRelays asks dialable volunteers to fetch a slice whose holders are out of reach, or do not deliver.
func (n *node) seekRelays(ref manifest.Ref, class wire.Class, sources []wire.Source) {
	var beyond []wire.PeerID
	walled, now := true, n.w.now
	for _, source := range sources {
		switch {
		case !source.Whole:
		case n.reaches(source.Peer):
			walled = false
		default:
			beyond = append(beyond, source.ID)
		}
	}
	if len(beyond) == 0 || (!walled && class > wire.ClassRepair) {
		return
	}
	s := n.relay.search(ref, now)
	s.holders = beyond
	stuck := now - s.began
	if p := n.disk.file(ref).part; p != nil {
		stuck = min(stuck, now-p.grown)
	}
	s.circuit = s.circuit || stuck > circuitAfter
	if now-s.askedAt < askAgainAfter || (!walled && stuck < distrustAfter) || (len(s.volunteers) > 0 && stuck < askAgainAfter) {
		return
	}
	s.askedAt = now
	n.findNeighbours(ref.Model, candidates, func(peers []wire.Source) { n.sendErrands(s, ref, class, peers) })
}

// search returns the search for a slice that has just been looked up.
func (r *relay) search(ref manifest.Ref, now time.Duration) *search {
	if r.searches == nil {
		r.searches = map[manifest.Ref]*search{}
	}
	s := r.searches[ref]
	if s == nil || now-s.lookedUp > forgetAfter {
		s = &search{began: now, askedAt: now - askAgainAfter}
		r.searches[ref] = s
	}
	s.lookedUp = now
	return s
}

func (n *node) sendErrands(s *search, ref manifest.Ref, class wire.Class, peers []wire.Source) {
	spare := func(p wire.Source) float64 { return float64(p.UpBytesPerS) * (1 - p.Load/2) }
	slices.SortStableFunc(peers, func(a, b wire.Source) int { return cmp.Compare(spare(b), spare(a)) })
	enough := len(s.volunteers) + volunteersAsked
	for _, p := range peers {
		v := n.w.host(p.ID).process
		if len(s.volunteers) == enough || p.Reach != wire.ReachDialable || p.Role == wire.Seed ||
			slices.Contains(s.volunteers, p.ID) || !n.answers(v) || !v.node.takesErrand(ref) {
			continue
		}
		s.volunteers = append(s.volunteers, p.ID)
		v.after(5*(n.delay+v.delay), func() { v.node.runErrand(ref, class) })
	}
	s.circuit = s.circuit || len(s.volunteers) == 0
}

func (n *node) takesErrand(ref manifest.Ref) bool {
	fits := n.disk.freeBytes() >= maxErrands*int64(n.w.slice(ref).Bytes)
	return n.disk.has(ref) || (fits && n.relay.errands < maxErrands && n.relay.accepted < errandBudget)
}

func (n *node) runErrand(ref manifest.Ref, class wire.Class) {
	if n.disk.has(ref) || len(n.fetches[ref]) > 0 {
		return
	}
	n.relay.errands++
	n.relay.accepted++
	n.fetch(class, []manifest.Ref{ref}, func(bool) { n.relay.errands-- })
}

// allowsCircuit reports whether a tracker is the only way left to a slice that a peer holds.
func (n *node) allowsCircuit(id wire.PeerID) bool {
	for _, s := range n.relay.searches {
		if s.circuit && n.w.now-s.lookedUp < forgetAfter && slices.Contains(s.holders, id) {
			return true
		}
	}
	return false
}
