package catalog

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// MaxBans limits the number of banned peers, and separately the number of banned networks.
	MaxBans = 1024
	// MaxInvites limits the number of entries for named invites, including those that have been revoked. A batch is one entry.
	MaxInvites = 3200

	// widestBanIPv4 and widestBanIPv6 are the shortest prefixes that can be banned. No single
	// attacker has a larger network, and a mistyped prefix could otherwise ban most of the internet.
	widestBanIPv4 = 8
	widestBanIPv6 = 16
)

// Access says who may be in the swarm. The zero value admits everyone.
type Access struct {
	BannedPeers    []wire.PeerID  `json:"banned_peers,omitempty"`
	BannedNetworks []netip.Prefix `json:"banned_networks,omitempty"`

	// Invites holds the public key of each named invite that is valid.
	Invites []Key `json:"invites,omitempty"`
	// Batches says how many invites each key stands for that is a batch's, and not a single invite's.
	Batches map[Key]int `json:"batches,omitempty"`
	// Revoked holds the public key of each named invite that has been revoked.
	Revoked []Key `json:"revoked,omitempty"`
	// RevokedDonors holds those of the revoked keys that may stand for a donor's id, and that the operator has revoked one by one.
	// Such a donor is shut out, unless it has an enrolled invite that was made since.
	RevokedDonors []Key `json:"revoked_donors,omitempty"`
	// Generations shows which invites those are. Each revocation of a donor begins a new generation, and an invite belongs to the one in
	// which it was made. Keys are named as they are printed, to save room. Invites from before the first revocation are left out.
	Generations map[string]int `json:"generations,omitempty"`
	// Closed means that the public invite has been revoked, so only holders of named invites may
	// join.
	Closed bool `json:"closed,omitempty"`

	// Enrolled lists the named invites whose donors the operator trusts. A revoked invite stays on
	// the list, because an empty list would make the copies of untrusted donors count again.
	Enrolled []Key `json:"enrolled,omitempty"`
	// Publishers gives the patterns, with spaces between them, of the names under which each invite's holder may publish.
	Publishers map[Key]string `json:"publishers,omitempty"`
	// NameTags has a keyed hash of each named invite's name, by its key as that is printed. Only the operator's folder and its backups
	// can tell which name a tag stands for.
	NameTags map[string]string `json:"name_tags,omitempty"`
	// TrustsEveryone means that the operator trusts all who can join not to lie about their copies.
	// It matters only while no invite is enrolled.
	TrustsEveryone bool `json:"trusts_everyone,omitempty"`
}

// bans reports whether a peer is banned, by its id or by its address.
func (a Access) bans(id wire.PeerID, addr netip.Addr) bool {
	return slices.Contains(a.BannedPeers, id) ||
		slices.ContainsFunc(a.BannedNetworks, func(n netip.Prefix) bool { return n.Contains(addr) })
}

// Honours reports whether an invite is still valid, given the public key of its ticket. The zero
// key stands for the public invite, which has no ticket.
func (a Access) Honours(ticket Key) bool {
	if a.Closed {
		return a.Lists(ticket)
	}
	return !a.Revokes(ticket)
}

// Enrols reports whether the swarm uses enrolment. If it does, only enrolled donors count toward a
// slice's minimum number of copies, and only they can confirm that a copy is safe to delete.
func (a Access) Enrols() bool { return len(a.Enrolled) > 0 }

// Evicts reports whether donors may delete surplus copies to make room for others. Anyone can pose
// as many donors and make real copies look like surplus, so the operator must first say whom to
// trust.
func (a Access) Evicts() bool { return a.Enrols() || a.TrustsEveryone }

// IsEnrolled reports whether the invite with this ticket is enrolled, and has not been revoked.
func (a Access) IsEnrolled(ticket Key) bool {
	return slices.Contains(a.Enrolled, a.EntryOf(ticket)) && a.Honours(ticket)
}

// Trusts reports whether the operator answers for a donor with this ticket, so that its proof of a
// slice is enough for another donor to delete its own copy. By default no donor is trusted.
func (a Access) Trusts(ticket Key) bool { return a.Evicts() && a.MayWitness(ticket) }

// MayWitness reports whether a donor with this ticket may be one of an eviction's three witnesses.
// That is never enough for a deletion, which also needs a holder that the operator answers for.
func (a Access) MayWitness(ticket Key) bool { return !a.Enrols() || a.IsEnrolled(ticket) }

// MayPublish reports whether the holder of an invite may stage, release and withdraw the model with this name.
func (a Access) MayPublish(ticket Key, name string) bool {
	return a.Lists(ticket) && slices.ContainsFunc(strings.Fields(a.Publishers[ticket]), func(pattern string) bool {
		prefix, isOpen := strings.CutSuffix(pattern, "*")
		return name == pattern || (isOpen && strings.HasPrefix(name, prefix))
	})
}

// ValidEnrolled returns the enrolled invites that have not been revoked. It does not call Honours, which searches a list for each.
func (a Access) ValidEnrolled() []Key {
	exceptions := a.Revoked
	if a.Closed {
		exceptions = a.Invites
	}
	isException := make(map[Key]bool, len(exceptions))
	for _, ticket := range exceptions {
		isException[ticket] = true
	}
	return slices.DeleteFunc(slices.Clone(a.Enrolled), func(ticket Key) bool { return isException[ticket] != a.Closed })
}

// Denies returns the reason why a peer may not be in the swarm, or wire.Admitted if there is none.
// The operator's own nodes and the holder of the signing key are always admitted, so that no ban
// can lock the operator out.
func (c Catalog) Denies(id wire.PeerID, addr netip.Addr, ticket Key) wire.Denial {
	switch {
	case c.IsOperator(id):
		return wire.Admitted
	case c.bans(id, addr):
		return wire.Banned
	case !c.Honours(ticket), c.RevokesDonor(id) && !c.readmits(ticket, id.VouchKey()):
		return wire.Uninvited
	}
	return wire.Admitted
}

// IsOperator reports whether id belongs to the operator: whether it is one of the swarm's trackers
// or seeds, or the signing key itself.
func (c Catalog) IsOperator(id wire.PeerID) bool {
	return Key(id) == c.Key || slices.Contains(c.Seeds, id) ||
		slices.ContainsFunc(c.Trackers, func(t wire.Peer) bool { return t.ID == id })
}

func (a Access) check() error {
	switch {
	case len(a.BannedPeers) > MaxBans || len(a.BannedNetworks) > MaxBans:
		return fmt.Errorf("at most %d peers and as many networks can be banned; lift some bans, or ban a wider network", MaxBans)
	case len(a.Invites)+len(a.Revoked) > MaxInvites || max(len(a.Enrolled), len(a.RevokedDonors)) > MaxInvites:
		return fmt.Errorf("a swarm lists at most %d named invites and revocations. To make room, run `kestrel invite --revoke public`, if that still works, "+
			"or revoke a whole batch by its key in `kestrel invite --list`, and enrol its donors again", MaxInvites)
	case slices.Contains(slices.Concat(a.Invites, a.Revoked, a.Enrolled), Key{}):
		return errors.New("the catalogue lists a named invite whose key is empty")
	}
	for _, n := range a.BannedNetworks {
		widest := widestBanIPv6
		if n.Addr().Is4() {
			widest = widestBanIPv4
		}
		if n.Bits() < widest {
			return fmt.Errorf("the network %v is too wide to ban; give a prefix of /%d or longer", n, widest)
		}
	}
	return nil
}
