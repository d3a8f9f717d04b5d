package catalog

import (
	"maps"
	"math"
	"slices"
	"strings"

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
func (c Catalog) RevokesDonor(id wire.PeerID) bool { return c.RevokesDonorKey(id.VouchKey()) }

// RevokesDonorKey is like RevokesDonor, given the key that stands for the id.
func (c Catalog) RevokesDonorKey(key Key) bool {
	return slices.Contains(c.RevokedDonors, key) || (len(c.Thefts) == 0 && slices.Contains(c.Revoked, key))
}

// readmits reports whether an invite lets a revoked donor in again.
func (a Access) readmits(ticket, donor Key) bool {
	ticket = a.EntryOf(ticket)
	revokedIn, numbered := a.Generations[donor.String()]
	if !numbered { // An earlier build has left only the order of enrolment to go by.
		return a.IsEnrolled(ticket) && slices.Contains(a.enrolledAfter(donor), ticket)
	}
	return a.IsEnrolled(ticket) && max(a.Generations[ticket.String()], a.Generations[pairName(ticket, donor)]) >= revokedIn
}

// RevokedSince returns the donors whose ids have been revoked since base, whether or not for the first time.
func (a Access) RevokedSince(base Access) []Key {
	return slices.DeleteFunc(slices.Clone(a.RevokedDonors), func(donor Key) bool {
		return a.Generations[donor.String()] <= max(base.Generations[donor.String()], inheritedGeneration)
	})
}

// Readmitting returns the invites that let a revoked donor in again.
func (a Access) Readmitting(donor Key) []Key {
	return slices.DeleteFunc(slices.Clone(a.Enrolled), func(ticket Key) bool { return !a.readmits(ticket, donor) })
}

// pairName names the entry of Generations that gives an invite a later generation for one donor alone.
func pairName(ticket, donor Key) string { return ticket.String() + "/" + donor.String() }

func (a Access) enrolledAfter(key Key) []Key { return a.Enrolled[slices.Index(a.Enrolled, key)+1:] }

// inheritedGeneration is the generation of the revocations that an earlier build has made.
const inheritedGeneration = 1

func (a Access) latestGeneration() int {
	return slices.Max(slices.AppendSeq([]int{inheritedGeneration}, maps.Values(a.Generations)))
}

// ReadmitsAll reports whether an invite was made since every revocation of a donor.
func (a Access) ReadmitsAll(ticket Key) bool {
	return !slices.ContainsFunc(a.RevokedDonors, func(donor Key) bool { return !a.readmits(ticket, donor) })
}

// withGeneration returns a with some keys in a generation, unless they are in a later one.
func (a Access) withGeneration(generation int, keys ...Key) Access {
	a.Generations = maps.Collect(maps.All(a.Generations))
	for _, key := range keys {
		a.Generations[key.String()] = max(a.Generations[key.String()], generation)
	}
	return a
}

func (a Access) withRevokedDonors(donors ...Key) Access {
	a.RevokedDonors = slices.Concat(a.RevokedDonors, beyond(donors, a.RevokedDonors))
	return a
}

// WithDonorRevoked returns a with a donor's id shut out, whichever of today's invites it has.
func (a Access) WithDonorRevoked(donor Key) Access {
	return a.withRevokedDonors(donor).withGeneration(a.latestGeneration()+1, donor)
}

// WithRevocationNumbered returns a with a generation for a revoked donor that has none, so that Enrolled may change.
func (a Access) WithRevocationNumbered(donor Key) Access {
	if _, numbered := a.Generations[donor.String()]; numbered {
		return a
	}
	return a.withRevokedDonors(donor).withGeneration(inheritedGeneration, append([]Key{donor}, a.enrolledAfter(donor)...)...)
}

// WithNewInvites returns a with some invites in the latest generation, and with no generation for the keys that need none any more.
func (a Access) WithNewInvites(tickets ...Key) Access {
	if len(a.Generations) == 0 {
		return a
	}
	needed := make(map[string]bool)
	for _, key := range slices.Concat(a.Invites, a.RevokedDonors) {
		needed[key.String()] = true
	}
	a = a.withGeneration(a.latestGeneration(), tickets...)
	maps.DeleteFunc(a.Generations, func(name string, _ int) bool {
		key, _, _ := strings.Cut(name, "/")
		return !needed[key]
	})
	return a
}

// WithRevokedDonorsOf returns a with the donors that the other side of a fork has revoked. No invite of either side lets in a donor
// that only the other has revoked, since nothing shows which came first.
func (a Access) WithRevokedDonorsOf(other Access) Access {
	joined := a.withRevokedDonors(other.RevokedDonors...)
	joined.Generations = a.generationsBefore(other)
	for name, generation := range other.generationsBefore(a) {
		if own, known := joined.Generations[name]; !known || generation < own {
			joined.Generations[name] = generation
		}
	}
	for _, donor := range joined.RevokedDonors {
		if generation := max(a.Generations[donor.String()], other.Generations[donor.String()]); generation > 0 {
			joined.Generations[donor.String()] = generation
		}
	}
	return joined
}

// generationsBefore returns a's generations, lowered to before each revocation that other has and a lacks. An invite goes on
// letting in the donors that it did, as far as there is room to say so.
func (a Access) generationsBefore(other Access) map[string]int {
	limit := math.MaxInt
	for _, donor := range other.RevokedDonors {
		if generation := other.Generations[donor.String()]; generation > a.Generations[donor.String()] {
			limit = min(limit, generation-1)
		}
	}
	lowered := maps.Collect(maps.All(a.Generations))
	room := MaxBans
	for _, ticket := range a.Invites {
		generation := a.Generations[ticket.String()]
		if generation <= limit {
			continue
		}
		lowered[ticket.String()] = limit
		for _, donor := range a.RevokedDonors {
			if revokedIn := a.Generations[donor.String()]; room > 0 && limit < revokedIn && revokedIn <= generation {
				lowered[pairName(ticket, donor)] = revokedIn
				room--
			}
		}
	}
	return lowered
}
