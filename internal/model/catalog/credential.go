package catalog

import "github.com/kestrel-commons/kestrel/internal/wire"

// Credential returns the key by which a donor is enrolled, if it is. That is its own id if the operator has vouched for that,
// and otherwise the ticket of its invite.
func (a Access) Credential(id wire.PeerID, ticket Key) Key {
	if a.IsEnrolled(Key(id)) {
		return Key(id)
	}
	return ticket
}
