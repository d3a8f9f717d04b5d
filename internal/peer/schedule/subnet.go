package schedule

import (
	"maps"
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Requesters are ranked on their own word, and identities are free. So a subnet that has
// had over heavyShare of the uplink in the last chargeSpanS is not served while another
// waits that has had less, whatever either claims. Five subnets cannot starve a sixth.
//
// A subnet is charged for the time that its chunks spend in the window, and not for the
// chunks, so that one that acknowledges nothing pays for the room that it takes.
const (
	heavyShare  = 1.0 / 6
	chargeSpanS = 10.0
)

// subnet is the account of all the neighbours in one network.SubnetOf. It outlasts a redial.
type subnet struct {
	charged meter
	members int // neighbours
}

// SetSubnet says which subnet a new neighbour is in. Until then it has one to itself.
func (s *Scheduler) SetSubnet(id wire.PeerID, prefix netip.Prefix) {
	n := s.byID[id]
	if n == nil {
		return
	}
	if s.subnets[prefix] == nil {
		s.subnets[prefix] = n.subnet
	}
	n.subnet.members--
	n.subnet = s.subnets[prefix]
	n.subnet.members++
}

// forgetSubnets drops the accounts that have no members, and nothing left on them.
func (s *Scheduler) forgetSubnets() {
	maps.DeleteFunc(s.subnets, func(_ netip.Prefix, net *subnet) bool {
		return net.members == 0 && s.since(net.charged.at) > 5*chargeSpanS
	})
}

// charge books a flight that leaves the window.
func (u *uplink) charge(now instant, f *flight) {
	if f.payer == nil {
		return
	}
	cost := f.weight * now.since(f.at)
	f.payer.charged.add(now, chargeSpanS, cost)
	u.charged.add(now, chargeSpanS, cost)
}

// leads reports whether an ask is within the share of a seed's pioneer. That is not
// charged, or four subnets could stay under heavyShare and leave nothing of the rest.
func (s *Scheduler) leads(n *neighbour, a wire.Ask) bool {
	return s.rations() && s.pioneerBonusS(n, a) > 0
}

// heavy reports whether a requester's subnet has had more than heavyShare.
func (s *Scheduler) heavy(n *neighbour) bool {
	if s.leads(n, n.queue[0].Ask) {
		return false
	}
	return n.subnet.charged.rate(s.now, chargeSpanS) > heavyShare*s.up.charged.rate(s.now, chargeSpanS)
}

// displacesHeavy reports whether a requester may keep the heavy ones waiting.
func (s *Scheduler) displacesHeavy(n *neighbour) bool {
	return s.pressing(n.queue[0].Ask) && !s.backedUp(n) && !s.heavy(n)
}

// pressing reports whether an ask must not be starved.
func (s *Scheduler) pressing(a wire.Ask) bool {
	switch a.Class {
	case wire.ClassDemand:
		return !a.Common
	case wire.ClassPrefetch: // it blocks the chat's later asks; but a seed turns it away in time
		return !s.rations()
	case wire.ClassRepair:
		return s.repairsBelow(seedRepairShare)
	default:
		return false
	}
}
