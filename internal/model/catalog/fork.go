package catalog

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Fork returns the newest ancestor that two catalogues share, or zero if they name none.
func (c Catalog) Fork(other Catalog) Stamp {
	for _, stamp := range slices.Backward(c.Lineage()) {
		if other.DescendsFrom(stamp) {
			return stamp
		}
	}
	return Stamp{}
}

// HasDropped reports whether a version that base had staged is now neither staged nor released, as when another was staged in its place.
func (c Catalog) HasDropped(m Model, base Catalog) bool {
	_, listed := c.Model(m.ID())
	return base.IsStaged(m.ID()) && !listed
}

// HasDismissedPublisherOf reports whether a publisher has staged or released a version on the other side of a fork, since base, and c
// has revoked that publisher, or taken the name away.
func (c Catalog) HasDismissedPublisherOf(m Model, other, base Catalog) bool {
	hasToo := func(side Catalog) bool {
		return side.IsReleased(m.ID()) || (side.IsStaged(m.ID()) && other.IsStaged(m.ID()))
	}
	if m.Publisher == "" || hasToo(c) || hasToo(base) {
		return false
	}
	for _, side := range []Catalog{other, base} {
		for ticket := range side.Publishers {
			if ticket.String() == m.Publisher {
				return c.HasDismissed(ticket, m.Name, base)
			}
		}
	}
	return false
}

// HasDismissed reports whether c has revoked a publisher's invite, or has taken a name from it since base. The zero key is no publisher's.
func (c Catalog) HasDismissed(ticket Key, name string, base Catalog) bool {
	return ticket != Key{} && (c.Revokes(ticket) || (base.MayPublish(ticket, name) && !c.MayPublish(ticket, name)))
}

// RetiredBy returns the released versions that a conflicting catalogue has withdrawn, replaced or dropped since base, at which the
// two parted. If base is not known, it is zero. They include those of a publisher whom it has dismissed, and, if it declares c's key
// stolen, whatever the thief may have published.
func (c Catalog) RetiredBy(rival, base Catalog) (retired []manifest.ModelID) {
	fork := c.Fork(rival)
	for _, m := range c.Models {
		now, isRetired := rival.RetiredVersion(m.Manifest)
		_, wasRetired := base.RetiredVersion(m.Manifest)
		replaced := isRetired && !wasRetired && now.WithdrawnIn == 0
		suspect := rival.ListsTheft(c.Key) && rival.Disowns(m.Manifest, c.Key, c.Version) && !rival.IsReleased(m.ID())
		unwanted := rival.HasDropped(m, base) || rival.HasDismissedPublisherOf(m, c, base)
		if replaced || suspect || unwanted || now.WithdrawnIn > fork.Version {
			retired = append(retired, m.ID())
		}
	}
	return retired
}

// WithDenialsOf returns c as it decides who is admitted while there is a conflicting catalogue. It also shuts out whom that has revoked,
// or has banned since base, at which the two parted. If base is not known, it is zero.
func (c Catalog) WithDenialsOf(rival, base Catalog) Catalog {
	c.BannedPeers = slices.Concat(c.BannedPeers, beyond(rival.BannedPeers, base.BannedPeers))
	c.BannedNetworks = slices.Concat(c.BannedNetworks, beyond(rival.BannedNetworks, base.BannedNetworks))
	c.Closed = c.Closed || rival.Closed
	c.Invites = beyond(c.Invites, rival.Revoked)
	c.Revoked = slices.Concat(c.Revoked, rival.Revoked)
	c.Access = c.WithRevokedDonorsOf(rival.Access)
	return c
}

// UnenrolledSince returns the keys that base enrols, and c does not.
func (c Catalog) UnenrolledSince(base Catalog) []Key {
	leftABatch := slices.DeleteFunc(beyond(c.Invites, base.Invites), func(key Key) bool { return !base.IsEnrolled(key) })
	return beyond(slices.Concat(base.Enrolled, leftABatch), c.Enrolled)
}

// beyond returns the items of a list that are not among the others.
func beyond[T comparable](list, others []T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(item T) bool { return slices.Contains(others, item) })
}
