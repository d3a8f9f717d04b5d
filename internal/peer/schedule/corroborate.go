package schedule

import (
	"cmp"
	"net/netip"
	"slices"
)

// Only a few networks can be throttled at once. If more than those claim to be late, throttling protects no calmer chat, because the
// uplink goes to the next of them. It only holds back the busiest, which in an honest crowd are the fastest downlinks.
// So a lateness that more networks claim than could be throttled is believed. journal/carrier-nat.md says what that is worth.

// corroboratedS returns the highest urgency that more than HeavyNetworks networks claim for their own chats, or zero if there is none.
// Only those count that are waiting here, or have just been served.
func (s *shares) corroboratedS() float64 {
	var claimants []*neighbour
	for _, n := range s.neighbours {
		if n.awaits() || s.now.since(n.waitingSince) < recentS {
			claimants = append(claimants, n)
		}
	}
	slices.SortFunc(claimants, func(a, b *neighbour) int { return cmp.Compare(b.ownClaimS(), a.ownClaimS()) })
	var networks []netip.Prefix
	for _, n := range claimants {
		if !slices.Contains(networks, n.network) {
			networks = append(networks, n.network)
		}
		if len(networks) > s.HeavyNetworks {
			return n.ownClaimS()
		}
	}
	return 0
}

// believedS returns how late a chat may say that it is, without being doubted because a calmer one is waiting. A whole crowd may be
// minutes late, and then every newcomer would make it look like liars. This node's own chat can show that it is, and so can many networks.
func (s *shares) believedS() float64 { return max(s.witnessed.atS(s.now), s.CrowdSpread*s.crowdS) }
