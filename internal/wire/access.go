package wire

import "net/netip"

// Version numbers the protocols in this package, all together. It rises with every
// change, and OldestVersion with every change that an older peer could not live with.
// Each end of a connection learns both of the other's in the handshake.
//
// Version 7 has one session with each tracker, made of datagrams, in place of a rendezvous and a stream for reports.
const (
	Version       = 7
	OldestVersion = 7 // that this one can work with
)

// Denial says why a peer may not be in the swarm.
type Denial uint8

// The denials.
const (
	Admitted  Denial = iota
	Banned           // by its id or its network
	Uninvited        // its invite is revoked
)

// Denied is all that a tracker says to a peer that may not be in the swarm. The peer may
// still send a newer catalogue, since that could be the one which lets it back in.
type Denied struct {
	Why            Denial
	CatalogVersion uint64
}

// Kind implements Message.
func (*Denied) Kind() Kind { return KindDenied }

func (m *Denied) fields(c *codec) {
	bounded(c, &m.Why, Uninvited)
	number(c, &m.CatalogVersion)
}

// Error makes the message its own explanation, for the one who gets it.
func (m *Denied) Error() string {
	if m.Why == Uninvited {
		return "the invite that this machine uses has been revoked; ask the operator for a new one, stop any kestrel that is running here, and `kestrel join` with it"
	}
	return "the swarm's operator has banned this machine, or its network"
}

// Limits on reports of traffic, and on their sum.
const (
	MaxTraffic = 64   // networks in one Report
	MaxListed  = 1024 // networks, and again members, in one Peers
)

// Traffic is what a node has exchanged with the peers in one network since it last said.
type Traffic struct {
	Network                  netip.Prefix
	SentBytes, ReceivedBytes int64
	// WishedBytes were fetched from elsewhere on the wishes of peers in the network.
	WishedBytes int64
}

func (c *codec) traffic(t *Traffic) {
	c.prefix(&t.Network)
	number(c, &t.SentBytes)
	number(c, &t.ReceivedBytes)
	number(c, &t.WishedBytes)
}

// prefix codes a network, or the zero Prefix.
func (c *codec) prefix(v *netip.Prefix) {
	const maxBytes = 17
	raw, _ := v.MarshalBinary() // it never fails
	c.bytes(&raw, maxBytes)
	if c.decoding && (v.UnmarshalBinary(raw) != nil || *v != v.Masked()) {
		c.fail()
	}
}

// GetPeers asks a tracker who is in the swarm. The answer shows members' networks, so it is
// given only on a stream that was opened with the catalogue's signing key as its identity.
type GetPeers struct {
	Network netip.Prefix // if set, the members in it are listed too
}

// Kind implements Message.
func (*GetPeers) Kind() Kind { return KindGetPeers }

func (m *GetPeers) fields(c *codec) { c.prefix(&m.Network) }

// Peers answers GetPeers.
type Peers struct {
	Seconds  int          `json:"seconds"`  // over which the bytes were counted
	Networks []NetworkUse `json:"networks"` // those that take, give or number the most; the greatest taker first
	Members  []Member     `json:"members,omitempty"`
}

// NetworkUse is what one network has done. No peer is asked about itself: the bytes
// are what the other end of each connection has reported.
type NetworkUse struct {
	Network             netip.Prefix `json:"network"`
	Peers               int          `json:"peers"`            // in touch with the tracker now
	Suspects            int          `json:"suspects"`         // of those, the ones that have failed an audit
	FromSeedsBytes      int64        `json:"from_seeds_bytes"` // and from the tracker itself
	FromVolunteersBytes int64        `json:"from_volunteers_bytes"`
	GivenBytes          int64        `json:"given_bytes"`
	WishedBytes         int64        `json:"wished_bytes"` // that volunteers fetched on its wishes
}

// TakenBytes returns all that the network was sent, and all that others were sent for its sake.
func (u NetworkUse) TakenBytes() int64 {
	return u.FromSeedsBytes + u.FromVolunteersBytes + u.WishedBytes
}

// Member is a peer that is in touch with a tracker.
type Member struct {
	ID      PeerID       `json:"id"`
	Network netip.Prefix `json:"network"`
	Role    string       `json:"role"`
	Reach   string       `json:"reach"`
	Slices  int          `json:"slices"`  // that it claims
	Counted bool         `json:"counted"` // as copies
	Suspect bool         `json:"suspect"`
}

// Kind implements Message.
func (*Peers) Kind() Kind { return KindPeers }

func (m *Peers) fields(c *codec) {
	number(c, &m.Seconds)
	list(c, &m.Networks, MaxListed, func(c *codec, u *NetworkUse) {
		c.prefix(&u.Network)
		number(c, &u.Peers)
		number(c, &u.Suspects)
		number(c, &u.FromSeedsBytes)
		number(c, &u.FromVolunteersBytes)
		number(c, &u.GivenBytes)
		number(c, &u.WishedBytes)
	})
	list(c, &m.Members, MaxListed, func(c *codec, p *Member) {
		c.fixed(p.ID[:])
		c.prefix(&p.Network)
		c.string(&p.Role, MaxNameBytes)
		c.string(&p.Reach, MaxNameBytes)
		number(c, &p.Slices)
		c.bool(&p.Counted)
		c.bool(&p.Suspect)
	})
}
