package wire

import (
	"encoding/hex"
	"fmt"
)

// PeerID is a node's Ed25519 public key.
type PeerID [32]byte

// String returns enough of the id to tell peers apart in a log.
func (id PeerID) String() string { return hex.EncodeToString(id[:6]) }

// MarshalText writes the whole id in hexadecimal.
func (id PeerID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (id *PeerID) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(id)) {
		return fmt.Errorf("a peer id must have %d hexadecimal digits, but this one has %d", hex.EncodedLen(len(id)), len(text))
	}
	_, err := hex.Decode(id[:], text)
	return err
}

// Role is what a node does in the swarm.
type Role uint8

// These are the roles that a node can have.
const (
	Chatter Role = iota
	Donor
	Seed
	Tracker
)

func (r Role) String() string { return [...]string{"chatter", "donor", "seed", "tracker"}[r] }

// Reach says whether a node can be dialled, and if not, what kind of NAT it is behind.
type Reach uint8

// These are the kinds of reachability that a node can have.
const (
	// ReachUnknown means that no tracker has yet tested whether the node can be dialled.
	ReachUnknown Reach = iota
	// ReachDialable means that any peer can dial the node.
	ReachDialable
	// ReachCone means that the node is behind a cone NAT, which hole punching may get through.
	ReachCone
	// ReachSymmetric means that the node is behind a NAT that only a birthday punch from a cone NAT gets through.
	ReachSymmetric
)

func (r Reach) String() string { return [...]string{"unknown", "dialable", "cone", "symmetric"}[r] }

// Meets reports whether a node with reach r and one with reach other may be able to connect without a relay.
// It leaves out birthday punches, which are too few to count on.
func (r Reach) Meets(other Reach) bool {
	return r == ReachDialable || other == ReachDialable || (r != ReachSymmetric && other != ReachSymmetric)
}

// These constants limit the number and the length of the addresses in a Peer.
const (
	MaxAddrs     = 8
	MaxAddrBytes = 256
)

// Peer holds what a node needs to know to contact another: its id, role, reachability and addresses.
type Peer struct {
	ID    PeerID `json:"id"`
	Role  Role   `json:"role"`
	Reach Reach  `json:"reach"`
	// Addrs lists the node's addresses as host:port. Each serves for both TCP and QUIC.
	Addrs []string `json:"addrs"`
}

func (c *codec) peer(p *Peer) {
	c.fixed(p.ID[:])
	bounded(c, &p.Role, Tracker)
	bounded(c, &p.Reach, ReachSymmetric)
	list(c, &p.Addrs, MaxAddrs, func(c *codec, addr *string) { c.string(addr, MaxAddrBytes) })
}

// Source is a peer that is said to have a slice, or some of it.
type Source struct {
	Peer
	Whole bool
	// UpBytesPerS is the peer's own measurement of its upload speed, or zero if it has none yet.
	UpBytesPerS int64
	// Load is the fraction of the peer's upload speed that is in use.
	Load float64
}

func (c *codec) source(s *Source) {
	c.peer(&s.Peer)
	c.bool(&s.Whole)
	number(c, &s.UpBytesPerS)
	c.share(&s.Load)
}
