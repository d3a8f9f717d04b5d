package catalog

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A batch of invites has one entry in Access, which is valid, enrolled and revoked like a single invite's. An invite of the batch
// gets an entry of its own only when the operator revokes or unenrols that one. See wire.Endorse.

// Endorse returns a new ticket of the batch whose key is s.
func (s Signer) Endorse() Signer {
	ticket := NewSigner()
	ticket.endorsement = wire.Endorse(s.private, ticket.Key())
	return ticket
}

// Endorsement returns what a ticket's holder must show with it, or nil if the ticket is of no batch.
func (s Signer) Endorsement() []byte { return s.endorsement }

// AsBatch returns the entry that stands for the tickets which s endorses.
func (s Signer) AsBatch() Key {
	key := s.Key()
	return wire.BatchOf(wire.EndorsedName(Key{}, key[:]))
}

// EntryOf returns the key by which a ticket is judged: its batch's, if that is listed and the ticket is not, and otherwise its own.
func (a Access) EntryOf(ticket Key) Key {
	batch := Key(wire.BatchOf(ticket))
	if _, listed := a.Batches[batch]; !listed || slices.Contains(a.Invites, ticket) || slices.Contains(a.Revoked, ticket) {
		return ticket
	}
	return batch
}

// Lists reports whether an invite is listed as valid, by itself or with its batch.
func (a Access) Lists(ticket Key) bool { return slices.Contains(a.Invites, a.EntryOf(ticket)) }

// Revokes reports whether an invite is listed as revoked, by itself or with its batch.
func (a Access) Revokes(ticket Key) bool { return slices.Contains(a.Revoked, a.EntryOf(ticket)) }

// WithBatchSplit returns a with entries of their own for some invites of a batch, which are what they were. The rest is not enrolled.
func (a Access) WithBatchSplit(batch Key, tickets []Key) Access {
	if generation := a.Generations[batch.String()]; generation > 0 {
		a = a.withGeneration(generation, tickets...)
	}
	a.Invites = slices.Concat(a.Invites, tickets)
	if slices.Contains(a.Enrolled, batch) {
		a.Enrolled = slices.Concat(beyond(a.Enrolled, []Key{batch}), tickets)
		if len(a.Enrolled) == 0 { // With an empty list, every donor would count.
			a.Enrolled = []Key{NewSigner().Key()}
		}
	}
	return a
}

// Enrolment says of each enrolled key whether it still counts. It also has false for each invite that has left an enrolled batch.
func (a Access) Enrolment() map[Key]bool {
	enrolment := make(map[Key]bool, len(a.Enrolled))
	for _, key := range a.Enrolled {
		enrolment[key] = false
	}
	for _, key := range slices.Concat(a.Invites, a.Revoked) {
		if _, enrolled := enrolment[wire.BatchOf(key)]; enrolled {
			enrolment[key] = false
		}
	}
	for _, key := range a.ValidEnrolled() {
		enrolment[key] = true
	}
	return enrolment
}

// EnrolledInvites returns how many enrolled invites have not been revoked.
func (a Access) EnrolledInvites() (count int) {
	enrolment := a.Enrolment()
	for key, counts := range enrolment {
		if counts {
			count += max(1, a.Batches[key])
		}
		if enrolment[wire.BatchOf(key)] { // Its batch has counted it.
			count--
		}
	}
	return count
}
