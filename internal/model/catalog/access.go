package catalog

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Limits on an Access.
const (
	MaxBans    = 1024 // of peers, and again of networks
	MaxInvites = 1024 // good and revoked together

	// No one attacker has a wider network, and a slip could shut out the world.
	widestBanIPv4 = 8
	widestBanIPv6 = 16
)

// Access says who may be in the swarm. The zero value admits everyone.
type Access struct {
	BannedPeers    []wire.PeerID  `json:"banned_peers,omitempty"`
	BannedNetworks []netip.Prefix `json:"banned_networks,omitempty"`

	// Invites and Revoked are the public halves of the tickets in named invites.
	Invites []Key `json:"invites,omitempty"`
	Revoked []Key `json:"revoked,omitempty"`
	// Closed says that the public invite, which has no ticket, is revoked.
	Closed bool `json:"closed,omitempty"`

	// Enrolled lists the named invites whose donors the operator vouches for. A revoked invite stays
	// on the list, so that revoking the last one does not make strangers' copies count again.
	Enrolled []Key `json:"enrolled,omitempty"`
}

// bans reports whether a peer is banned, by its id or by its address.
func (a Access) bans(id wire.PeerID, addr netip.Addr) bool {
	return slices.Contains(a.BannedPeers, id) ||
		slices.ContainsFunc(a.BannedNetworks, func(n netip.Prefix) bool { return n.Contains(addr) })
}

// Honours reports whether an invite is good, given the public half of its
// ticket, or zero for the public invite.
func (a Access) Honours(ticket Key) bool {
	if a.Closed {
		return slices.Contains(a.Invites, ticket)
	}
	return !slices.Contains(a.Revoked, ticket)
}

// Enrols reports whether only enrolled donors count toward the floor and witness deletions.
func (a Access) Enrols() bool { return len(a.Enrolled) > 0 }

// IsEnrolled reports whether the invite with this ticket is enrolled, and has not been revoked.
func (a Access) IsEnrolled(ticket Key) bool {
	return slices.Contains(a.Enrolled, ticket) && a.Honours(ticket)
}

// MayWitness reports whether a donor with this ticket may witness another's deletion of a slice.
func (a Access) MayWitness(ticket Key) bool { return !a.Enrols() || a.IsEnrolled(ticket) }

// EnrolledInvites returns how many enrolled invites have not been revoked.
func (a Access) EnrolledInvites() (n int) {
	for _, ticket := range a.Enrolled {
		if a.Honours(ticket) {
			n++
		}
	}
	return n
}

// Denies says why a peer may not be in the swarm, if it may not. The operator's own nodes, and
// the holder of its signing key, always may, so that no ban can cut the operator off.
func (c Catalog) Denies(id wire.PeerID, addr netip.Addr, ticket Key) wire.Denial {
	switch {
	case c.IsOperator(id):
		return wire.Admitted
	case c.bans(id, addr):
		return wire.Banned
	case !c.Honours(ticket):
		return wire.Uninvited
	}
	return wire.Admitted
}

// IsOperator reports whether id is a tracker's, a seed's, or the signing key.
func (c Catalog) IsOperator(id wire.PeerID) bool {
	return Key(id) == c.Key || slices.Contains(c.Seeds, id) ||
		slices.ContainsFunc(c.Trackers, func(t wire.Peer) bool { return t.ID == id })
}

func (a Access) check() error {
	switch {
	case len(a.BannedPeers) > MaxBans || len(a.BannedNetworks) > MaxBans:
		return fmt.Errorf("at most %d peers and as many networks can be banned; lift some bans, or ban a wider network", MaxBans)
	case len(a.Invites)+len(a.Revoked) > MaxInvites || len(a.Enrolled) > MaxInvites:
		return fmt.Errorf("a swarm has at most %d named invites", MaxInvites)
	case slices.Contains(slices.Concat(a.Invites, a.Revoked, a.Enrolled), Key{}):
		return errors.New("an invite has no ticket")
	}
	for _, n := range a.BannedNetworks {
		widest := widestBanIPv6
		if n.Addr().Is4() {
			widest = widestBanIPv4
		}
		if n.Bits() < widest {
			return fmt.Errorf("%v is too wide to ban: the limit is a /%d", n, widest)
		}
	}
	return nil
}
