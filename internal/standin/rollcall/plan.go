package rollcall

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// plan returns the copies that this donor should make now, the neediest first, and the rules for its room.
func (c *RollCall) plan(r *roster, now time.Time) ([]wire.Assignment, placement.Unled) {
	v := r.view(now)
	signed := c.cfg.Metadata.Catalog()
	rules := placement.Unled{Policy: placement.DefaultPolicy(), Draw: uint64(now.UnixNano() / int64(drawRounds*c.cfg.Round)), Settled: v.settled}
	rules.Policy.KeepsSurplus = !signed.Evicts()
	// If most donors have a tracker, that is repairing, and it sees the donors that this one cannot.
	othersAreLed := 2*networksOf(v.donors, func(d counted) bool { return d.HasTracker }) > networksOf(v.donors, func(d counted) bool { return !d.byInventory })
	if !v.ripe || othersAreLed {
		r.notePlan(nil, false, now)
		return nil, rules
	}

	models := c.models()
	own := &account{RollCall: c.keeper.Offer(), held: c.own.get(models, c.keeper), invite: network.Ticket(c.cfg.Metadata.Ticket())}
	self := counted{account: own, id: c.id, network: network.SubnetOf(v.ownIP()), dialable: v.visited}
	shares := make(map[wire.PeerID][]wire.Assignment)
	for _, group := range groupsOf(models) {
		x := indexOf(signed, group, append(slices.Clone(v.donors), self))
		if !self.dialable {
			shares[c.id] = append(shares[c.id], agreedShare(x, v, rules)...)
			continue
		}
		for _, o := range slices.Concat(rules.Plan(x, x.Counted()), rules.Plan(x, x.Uncounted())) {
			shares[o.Donor.ID] = append(shares[o.Donor.ID], wire.Assignment{Ref: o.Slice.Ref(), Class: o.Class})
		}
	}
	busy := false
	for id, share := range shares {
		slices.SortStableFunc(share, func(a, b wire.Assignment) int { return cmp.Compare(a.Class, b.Class) })
		shares[id] = share[:min(len(share), wire.MaxOrders)]
		busy = busy || len(share) > 0
	}
	share := shares[c.id]
	if !self.dialable {
		shares = nil
	}
	r.notePlan(shares, busy, now)
	return share, rules
}

// groupSlices bounds the index that a donor holds at one time, at about 500 bytes a slice.
const groupSlices = 50_000

// groupsOf splits models into groups of up to groupSlices slices. A larger model has a group to itself.
func groupsOf(models []*manifest.Manifest) (groups [][]*manifest.Manifest) {
	size := groupSlices
	for _, m := range models {
		if size += m.Len(); size > groupSlices {
			groups = append(groups, nil)
			size = m.Len()
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], m)
	}
	return groups
}

// indexOf returns a tracker's index of some donors. It does not depend on their order.
func indexOf(signed catalog.Catalog, models []*manifest.Manifest, donors []counted) *index.Index {
	x := index.New(rand.New(rand.NewPCG(0, 0)))
	x.SetEnrolment(index.NewEnrolment(signed.Enrolment()))
	var layouts []index.Layout
	for _, m := range models {
		layouts = append(layouts, m)
	}
	x.SetModels(layouts...)
	slices.SortFunc(donors, func(a, b counted) int { return bytes.Compare(a.id[:], b.id[:]) })
	for _, d := range donors {
		peer := wire.Peer{ID: d.id, Role: wire.Donor, Reach: wire.ReachSymmetric}
		if d.dialable {
			peer.Reach = wire.ReachDialable
		}
		// A donor's word on its room must not overflow a sum of all of them.
		const maxDiskBytes = 1 << 48
		report := &wire.Report{Vitals: wire.Vitals{Standing: d.Standing, DiskBytes: min(d.DiskBytes, maxDiskBytes), FreeBytes: min(d.FreeBytes, maxDiskBytes)}}
		report.Unwanted = d.Unwanted
		for model, indexes := range d.held {
			report.News = append(report.News, wire.News{Model: model, Held: indexes})
		}
		p := x.Join(peer, d.network)
		x.SetInvite(p, index.Invite(d.invite))
		x.Report(p, report, time.Time{})
	}
	return x
}

// agreedShare returns the copies that a donor behind NAT should make. It cannot see the other donors behind NAT, so every slice
// looks scarcer to it than it is. It takes a copy only if most networks' plans agree with what it sees itself.
func agreedShare(x *index.Index, v view, rules placement.Unled) (share []wire.Assignment) {
	type vote struct {
		wire.Assignment
		network netip.Prefix
	}
	votes := make(map[vote]bool)
	for _, d := range v.donors {
		for _, a := range d.Share {
			votes[vote{a, d.network}] = true
			votes[vote{wire.Assignment{Ref: a.Ref, Class: wire.ClassExtra}, d.network}] = true
		}
	}
	tally := make(map[wire.Assignment]int)
	for vote := range votes {
		tally[vote.Assignment]++
	}
	voters := networksOf(v.donors, func(d counted) bool { return d.Plans || len(d.Share) > 0 })
	for a, agreeing := range tally {
		s := x.Slice(a.Ref)
		if a.Class != wire.ClassExtra || 2*agreeing <= voters || s == nil || x.Copies(s) >= rules.Policy.Headroom {
			continue
		}
		repair := wire.Assignment{Ref: a.Ref, Class: wire.ClassRepair}
		if 2*tally[repair] > voters && v.settled && x.Copies(s) < wire.Floor {
			a = repair
		}
		share = append(share, a)
	}
	slices.SortFunc(share, func(a, b wire.Assignment) int { return x.Copies(x.Slice(a.Ref)) - x.Copies(x.Slice(b.Ref)) })
	return share
}

// networksOf counts the networks of the donors that match.
func networksOf(donors []counted, matches func(counted) bool) int {
	networks := make(map[netip.Prefix]bool)
	for _, d := range donors {
		if matches(d) {
			networks[d.network] = true
		}
	}
	return len(networks)
}

// ownIP returns the IP address at which most networks see this donor, or the zero address if it has met none.
func (v view) ownIP() (ip netip.Addr) {
	seen := make(map[netip.Prefix]netip.Addr)
	for _, d := range v.donors {
		if !d.byInventory {
			seen[d.network] = d.Observed.Addr().Unmap()
		}
	}
	tally := make(map[netip.Addr]int)
	for addr := range maps.Values(seen) {
		if tally[addr]++; tally[addr] > tally[ip] {
			ip = addr
		}
	}
	return ip
}
