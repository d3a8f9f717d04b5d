package schedule

import "github.com/kestrel-commons/kestrel/internal/wire"

// A chatter behind symmetric NAT can be served only by dialable nodes, and the
// others by nearly anybody. So where dialable uplinks are scarce it goes first at
// them. Where they are not, that would only make the others late. A node judges
// which it is by the share of its requesters that are so walled in.
const (
	walledShare  = 0.35
	walledBonusS = 30.0
)

func (n *neighbour) walled() bool {
	return n.peer.Reach == wire.ReachSymmetric && n.peer.Role == wire.Chatter
}

// walledBonus returns what is added to the score of a requester that is walled in.
func (s *Scheduler) walledBonus() float64 {
	const fewest = 8 // requesters that make a fair sample
	walled := 0
	for _, n := range s.requesters {
		if n.walled() {
			walled++
		}
	}
	if float64(walled) < walledShare*float64(max(len(s.requesters), fewest)) {
		return 0
	}
	return walledBonusS
}
