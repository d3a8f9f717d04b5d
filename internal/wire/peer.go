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
		return fmt.Errorf("a peer id has %d hexadecimal digits, not %d", hex.EncodedLen(len(id)), len(text))
	}
	_, err := hex.Decode(id[:], text)
	return err
}

// Role is what a node does in the swarm.
type Role uint8

// The roles.
const (
	Chatter Role = iota
	Donor
	Seed
	Tracker
)

func (r Role) String() string { return [...]string{"chatter", "donor", "seed", "tracker"}[r] }

// Reach says how a node can be reached.
type Reach uint8

// The reaches.
const (
	ReachUnknown   Reach = iota // no verdict yet
	ReachDialable               // anyone can dial it
	ReachCone                   // behind a NAT that a punch may get through
	ReachSymmetric              // behind a NAT that no punch gets through
)

func (r Reach) String() string { return [...]string{"unknown", "dialable", "cone", "symmetric"}[r] }

// Meets reports whether nodes of reaches r and other may have a direct path.
func (r Reach) Meets(other Reach) bool {
	return r == ReachDialable || other == ReachDialable || (r != ReachSymmetric && other != ReachSymmetric)
}

// Limits on a Peer.
const (
	MaxAddrs     = 8
	MaxAddrBytes = 256
)

// Peer is what one needs to know to contact a node.
type Peer struct {
	ID    PeerID   `json:"id"`
	Role  Role     `json:"role"`
	Reach Reach    `json:"reach"`
	Addrs []string `json:"addrs"` // host:port, for both TCP and QUIC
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
	Whole       bool
	UpBytesPerS int64   // its own measure of its uplink; zero if it has none yet
	Load        float64 // the share of that in use
}

func (c *codec) source(s *Source) {
	c.peer(&s.Peer)
	c.bool(&s.Whole)
	number(c, &s.UpBytesPerS)
	c.share(&s.Load)
}
