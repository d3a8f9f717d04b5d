package catalog

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Fork returns the newest ancestor that two catalogues share, or zero if they name none.
func (c Catalog) Fork(other Catalog) Stamp {
	for _, stamp := range slices.Backward(c.Ancestors) {
		if slices.Contains(other.Ancestors, stamp) {
			return stamp
		}
	}
	return Stamp{}
}

// RetiredBy returns the released versions that a conflicting catalogue has replaced or withdrawn since base, at which the two parted.
// If base is not known, it is zero.
func (c Catalog) RetiredBy(rival, base Catalog) (retired []manifest.ModelID) {
	for _, m := range c.Models {
		_, isRetired := rival.RetiredVersion(m.Manifest)
		if _, wasRetired := base.RetiredVersion(m.Manifest); isRetired && !wasRetired {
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
	c.RevokedDonors = slices.Concat(c.RevokedDonors, rival.RevokedDonors)
	return c
}

// beyond returns the items of a list that are not among the others.
func beyond[T comparable](list, others []T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(item T) bool { return slices.Contains(others, item) })
}
