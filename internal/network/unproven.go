package network

import (
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Nothing can show that an address which a volunteer names is a peer's, short of dialling it. So the
// dials that have not found their peer are rationed, which bounds what a liar can aim at a victim.
const (
	unprovenMemory = time.Minute

	// The introducers of one subnet may have so many unproven dials made to any one subnet, and to all together.
	// The first is the tighter, so that a few lying members cannot use up their honest introducer's ration.
	maxUnprovenPerTarget     = 8
	maxUnprovenPerIntroducer = 64
	maxUnproven              = 8 * maxUnprovenPerIntroducer
)

// unprovenDials lists the recent dials on a volunteer's word that no connection has yet justified, oldest first.
type unprovenDials []unprovenDial

type unprovenDial struct {
	introducer, target netip.Prefix
	peer               wire.PeerID
	at                 time.Time
}

// add records a dial to a peer in the target subnet, and reports whether the ration allows it.
func (dials *unprovenDials) add(introducer netip.Prefix, peer wire.PeerID, target netip.Prefix, now time.Time) bool {
	*dials = slices.DeleteFunc(*dials, func(d unprovenDial) bool { return now.Sub(d.at) >= unprovenMemory })
	byIntroducer, toTarget := 0, 0
	for _, d := range *dials {
		if d.introducer != introducer {
			continue
		}
		byIntroducer++
		if d.target == target {
			toTarget++
		}
	}
	if len(*dials) >= maxUnproven || byIntroducer >= maxUnprovenPerIntroducer || toTarget >= maxUnprovenPerTarget {
		return false
	}
	*dials = append(*dials, unprovenDial{introducer: introducer, target: target, peer: peer, at: now})
	return true
}

// prove forgets the dials to a peer that has turned out to be in the subnet that they went to.
func (dials *unprovenDials) prove(peer wire.PeerID, subnet netip.Prefix) {
	*dials = slices.DeleteFunc(*dials, func(d unprovenDial) bool { return d.peer == peer && d.target == subnet })
}
