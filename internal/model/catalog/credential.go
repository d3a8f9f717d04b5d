package catalog

import "github.com/kestrel-commons/kestrel/internal/wire"

// Credential returns the key by which a donor is enrolled, if it is. That is its id's VouchKey if the operator has vouched for it,
// and otherwise the ticket of its invite.
func (a Access) Credential(id wire.PeerID, ticket Key) Key {
	if key := id.VouchKey(); a.IsEnrolled(key) {
		return key
	}
	return ticket
}
