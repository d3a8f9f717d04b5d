package catalog

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Credential returns the key by which a donor is enrolled, if it is. That is its id's VouchKey if the operator has vouched for it,
// and otherwise the ticket of its invite.
func (a Access) Credential(id wire.PeerID, ticket Key) Key {
	if key := id.VouchKey(); a.IsEnrolled(key) {
		return key
	}
	return ticket
}

// RevokesDonor reports whether the operator has revoked a donor's id for good. The remedy for a stolen folder revokes every key, but
// a thief gains nothing by those that stand for ids, so their donors can be enrolled again.
func (c Catalog) RevokesDonor(id wire.PeerID) bool {
	key := Key(id.VouchKey())
	return slices.Contains(c.RevokedDonors, key) || (len(c.Thefts) == 0 && slices.Contains(c.Revoked, key))
}
