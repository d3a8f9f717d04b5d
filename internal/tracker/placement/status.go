package placement

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Doubted is a set of counted donors whose copies are left out of a model's status.
type Doubted map[*index.Peer]bool

// copies returns how many copies of s count, without those of the doubted donors.
func (d Doubted) copies(x *index.Index, s *index.Slice) (n int) {
	if len(d) == 0 || !slices.ContainsFunc(s.Donors(), func(p *index.Peer) bool { return d[p] }) {
		return x.Copies(s)
	}
	inNetwork := make(map[netip.Prefix]int)
	for _, p := range s.Donors() {
		addsACopy := inNetwork[p.Network] < index.PerNetwork || x.Counted().Networks() < index.SpreadNetworks
		if p.Counted() && !d[p] && addsACopy {
			inNetwork[p.Network]++
			n++
		}
	}
	return n
}

// Count returns how many copies the slices of m have.
func (d Doubted) Count(x *index.Index, m *index.Model) wire.ModelStatus {
	status := wire.ModelStatus{Slices: len(m.Slices), Bytes: m.Bytes}
	for i := range m.Slices {
		copies := d.copies(x, &m.Slices[i])
		if i == 0 || copies < status.MinCopies {
			status.MinCopies = copies
		}
		if claimed := copies + x.Uncounted().Copies(&m.Slices[i]); i == 0 || claimed < status.MinClaimed {
			status.MinClaimed = claimed
		}
		for copies = min(copies, wire.MaxCopiesKept); len(status.ByCopies) <= copies; {
			status.ByCopies = append(status.ByCopies, 0)
		}
		status.ByCopies[copies]++
	}
	return status
}

// MissingBytes returns how much must be copied for every slice of m to have its promised three copies.
func MissingBytes(x *index.Index, m *index.Model) (bytes int64) {
	for i := range m.Slices {
		s := &m.Slices[i]
		bytes += int64(max(wire.Floor-x.Copies(s), 0)) * s.Bytes()
	}
	return bytes
}

// Diagnose is like Count, and also says which slices have fewer copies than promised, and why.
func (d Doubted) Diagnose(x *index.Index, m *index.Model) wire.ModelStatus {
	status := d.Count(x, m)
	status.ByCause = make([]int, wire.Causes)
	counted := d.roomiestFirst(x)
	late := make(map[*index.Slice]bool)
	for _, p := range counted {
		for _, t := range p.Tasks() {
			late[t.Slice] = late[t.Slice] || (t.Overdue && !t.Evict)
		}
	}

	var worst [wire.Floor][]wire.Risk
	for i := range m.Slices {
		s := &m.Slices[i]
		copies := d.copies(x, s)
		if copies >= wire.Floor {
			continue
		}
		cause := causeOf(x, s, counted, late)
		status.AtRisk++
		status.ByCause[cause]++
		if len(worst[copies]) < wire.MaxRisks {
			worst[copies] = append(worst[copies], wire.Risk{Index: uint32(i), Copies: copies, Cause: cause})
		}
	}
	status.Risks = slices.Concat(worst[:]...)
	status.Risks = status.Risks[:min(len(status.Risks), wire.MaxRisks)]
	return status
}

// roomiestFirst returns the counted donors that are not in doubt, those with the most free space first.
func (d Doubted) roomiestFirst(x *index.Index) []*index.Peer {
	counted := slices.DeleteFunc(slices.Clone(x.Donors()), func(p *index.Peer) bool { return !p.Counted() || d[p] })
	slices.SortFunc(counted, func(a, b *index.Peer) int { return cmp.Compare(b.FreeBytes, a.FreeBytes) })
	return counted
}

// Diagnose is Doubted.Diagnose with no donor in doubt.
func Diagnose(x *index.Index, m *index.Model) wire.ModelStatus { return Doubted{}.Diagnose(x, m) }

// causeOf says why s has fewer copies than promised. The donors must be sorted with the most free space first, and late
// holds the slices that one of them is late in fetching.
func causeOf(x *index.Index, s *index.Slice, donors []*index.Peer, late map[*index.Slice]bool) wire.Cause {
	switch {
	case !x.HasSource(s):
		return wire.CauseNoSource
	case x.Counted().Incoming(s) > 0, late[s]:
		return wire.CauseCopying
	case countHomes(x, s, donors, 1) > 0:
		return wire.CauseQueued
	case slices.ContainsFunc(donors, func(p *index.Peer) bool { return mayHold(x.Counted(), p, s) }):
		return wire.CauseNoRoom
	}
	return wire.CauseFewDonors
}
