package network

import (
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// An address that a volunteer gives for a peer can be checked only by dialling it. So dials that have not found
// their peer are rate-limited, which bounds the traffic that a liar can aim at a victim.
const (
	unprovenMemory = time.Minute

	// maxUnprovenPerTarget and maxUnprovenPerIntroducer limit the dials that have not found their peer, among
	// those to addresses that one subnet's stand-ins gave. The first limit is for each target subnet, and the
	// second is for all together. The first is tighter, so that a few lying peers cannot use up an honest
	// stand-in's quota.
	maxUnprovenPerTarget     = 8
	maxUnprovenPerIntroducer = 64
	maxUnproven              = 8 * maxUnprovenPerIntroducer
)

// unprovenDials lists, oldest first, the recent dials to addresses that a
// volunteer gave and at which the peer has not yet been found.
type unprovenDials []unprovenDial

type unprovenDial struct {
	introducer, target netip.Prefix
	peer               wire.PeerID
	at                 time.Time
}

// add records a dial to a peer in the target subnet and reports true, unless the dial would exceed the quotas.
func (dials *unprovenDials) add(introducer netip.Prefix, peer wire.PeerID, target netip.Prefix, now time.Time) bool {
	*dials = slices.DeleteFunc(*dials, func(d unprovenDial) bool { return now.Sub(d.at) >= unprovenMemory })
	byIntroducer := 0
	toTarget := 0
	for _, d := range *dials {
		if d.introducer != introducer {
			continue
		}
		byIntroducer++
		if d.target == target {
			toTarget++
		}
	}
	overQuota := len(*dials) >= maxUnproven || byIntroducer >= maxUnprovenPerIntroducer || toTarget >= maxUnprovenPerTarget
	if overQuota {
		return false
	}
	*dials = append(*dials, unprovenDial{introducer: introducer, target: target, peer: peer, at: now})
	return true
}

// prove forgets the dials to a peer that has turned out to be in the subnet that they went to.
func (dials *unprovenDials) prove(peer wire.PeerID, subnet netip.Prefix) {
	*dials = slices.DeleteFunc(*dials, func(d unprovenDial) bool { return d.peer == peer && d.target == subnet })
}
