package network

import (
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// RollCall is the protocol by which donors count each other's copies while no tracker answers.
const RollCall Protocol = 17

// Publish is the protocol by which a publisher asks a seed to sign a change.
const Publish Protocol = 18

// RetiredCopy is the protocol by which one trusted donor gives another its slices of a withdrawn or replaced version.
const RetiredCopy Protocol = 19

// ManifestCopy is the protocol by which a volunteer gives a manifest to one that is waiting in a tracker's line for it.
const ManifestCopy Protocol = 20

// PermitHearsay reports whether a Host may dial addr, at which the volunteer at from says that a peer is, and counts the dial if so.
// The rules and the quotas are those for an address that an [Introducer] has given.
func PermitHearsay(h *Host, from netip.AddrPort, id wire.PeerID, addr netip.AddrPort) bool {
	volunteer := Introducer{host: h, addr: unmapped(from)}
	return volunteer.permitDial(id, addr)
}
