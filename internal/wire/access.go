package wire

import "net/netip"

// Version is the one version number of all the protocols in this package. It rises with every change, and OldestVersion
// rises with every change that an older peer could not work with. Each end of a connection learns both of the other
// end's numbers in the handshake.
//
// Version 14 is what 56a64e4b speaks.
// Version 15 adds what testdata/frames-15.txt has beyond frames-14.txt, and messages that are interjected among weights.
// Version 16 adds what testdata/frames-16.txt has beyond frames-15.txt.
const (
	Version = 16
	// OldestVersion is the oldest protocol version that this one can talk to.
	OldestVersion = 14
)

// Denial says why a peer may not be in the swarm.
type Denial uint8

// These are the reasons for which a peer may be denied, and Admitted for a peer that is not.
const (
	Admitted Denial = iota
	// Banned means that the operator has banned the peer's id or its network.
	Banned
	// Uninvited means that the operator has revoked the peer's invite.
	Uninvited
)

// Denied is the only message that a tracker sends to a peer that is banned, or whose invite is revoked. The peer may
// still send another catalogue, since that could be the one which lets it back in.
type Denied struct {
	Why            Denial
	CatalogVersion uint64
	// CatalogDigest is as in State.
	CatalogDigest uint64
	// TheftNotice is the charter, as the root key signed it, if that declares a theft. The peer is not sent the catalogue,
	// but must stop trusting what the thief has published.
	TheftNotice []byte
}

// MaxTheftNoticeBytes limits Denied.TheftNotice. That is room for a charter that names some 700 versions of models as genuine.
const MaxTheftNoticeBytes = MaxPeerFieldBytes - 1<<10

// Kind implements Message.
func (*Denied) Kind() Kind { return KindDenied }

func (m *Denied) fields(c *codec) {
	bounded(c, &m.Why, Uninvited)
	number(c, &m.CatalogVersion)
	number(c, &m.CatalogDigest)
	c.bytes(&m.TheftNotice, MaxTheftNoticeBytes)
}

// Error explains the denial to the user of the peer that was denied.
func (m *Denied) Error() string {
	if m.Why == Uninvited {
		return "the invite that this machine uses has been revoked; ask the operator for a new one, stop any kestrel that is running here, and `kestrel join` with it"
	}
	return "the swarm's operator has banned this machine, or its network"
}

// These constants limit the messages that report traffic by network.
const (
	// MaxTraffic is the most networks whose traffic one Report may list.
	MaxTraffic = 64
	// MaxListed is the most networks, and the most members, that one Peers message may list.
	MaxListed = 1024
)

// Traffic is how many bytes a node has exchanged with the peers in one network since its last report.
type Traffic struct {
	Network                  netip.Prefix
	SentBytes, ReceivedBytes int64
	// WishedBytes is how much the node downloaded only because peers in the network asked it to fetch slices and pass
	// them on.
	WishedBytes int64
}

func (c *codec) traffic(t *Traffic) {
	c.prefix(&t.Network)
	number(c, &t.SentBytes)
	number(c, &t.ReceivedBytes)
	number(c, &t.WishedBytes)
}

// prefix encodes or decodes an IP prefix, which may be the zero Prefix.
func (c *codec) prefix(v *netip.Prefix) {
	const maxBytes = 17
	// Marshalling a prefix never fails.
	raw, _ := v.MarshalBinary()
	c.bytes(&raw, maxBytes)
	if !c.decoding {
		return
	}
	if v.UnmarshalBinary(raw) != nil || *v != v.Masked() {
		c.fail()
	}
}

// GetPeers asks a tracker who is in the swarm. The answer shows members' networks, so it is
// given only on a stream that was opened with the catalogue's signing key as its identity.
type GetPeers struct {
	// Network, if set, limits the answer to that network and asks for a list of its members.
	Network netip.Prefix
}

// Kind implements Message.
func (*GetPeers) Kind() Kind { return KindGetPeers }

func (m *GetPeers) fields(c *codec) { c.prefix(&m.Network) }

// Peers is a tracker's list of the busiest networks and their members, in answer to GetPeers.
type Peers struct {
	// Seconds is the length of the period over which the bytes were counted.
	Seconds int `json:"seconds"`
	// Networks lists the networks that download most, upload most or have most peers, with the biggest downloader first.
	Networks []NetworkUse `json:"networks"`
	Members  []Member     `json:"members,omitempty"`
}

// NetworkUse is one network's traffic with the swarm. The bytes are those that the other end of
// each connection has reported, so a network cannot understate its own.
type NetworkUse struct {
	Network netip.Prefix `json:"network"`
	// Peers is how many of the network's peers are connected to the tracker now.
	Peers int `json:"peers"`
	// Suspects is how many of the network's connected peers have failed an audit.
	Suspects int `json:"suspects"`
	// FromSeedsBytes is how much the network has downloaded from the seeds and from the tracker itself.
	FromSeedsBytes      int64 `json:"from_seeds_bytes"`
	FromVolunteersBytes int64 `json:"from_volunteers_bytes"`
	GivenBytes          int64 `json:"given_bytes"`
	// WishedBytes is how much volunteers have downloaded only because peers in this network asked them to fetch slices
	// and pass them on.
	WishedBytes int64 `json:"wished_bytes"`
}

// TakenBytes returns all the bytes that the network has cost the swarm: those that were sent to it, and those that
// volunteers downloaded in order to pass them on to it.
func (u NetworkUse) TakenBytes() int64 {
	return u.FromSeedsBytes + u.FromVolunteersBytes + u.WishedBytes
}

// UseMeasures returns the figures by which a network can stand out in a list of Peers.
func UseMeasures() []func(NetworkUse) int64 {
	return []func(NetworkUse) int64{
		func(u NetworkUse) int64 { return u.FromSeedsBytes },
		func(u NetworkUse) int64 { return u.FromVolunteersBytes },
		func(u NetworkUse) int64 { return u.GivenBytes },
		func(u NetworkUse) int64 { return u.WishedBytes },
		func(u NetworkUse) int64 { return int64(u.Peers) },
	}
}

// Member is a peer that is in touch with a tracker.
type Member struct {
	ID      PeerID       `json:"id"`
	Network netip.Prefix `json:"network"`
	Role    string       `json:"role"`
	Reach   string       `json:"reach"`
	// Slices is how many slices the peer says that it holds.
	Slices int `json:"slices"`
	// Counted means that the peer's slices count toward the promised number of copies.
	Counted bool `json:"counted"`
	Suspect bool `json:"suspect"`
	// Established means that the peer is a donor which has passed its trial, and is not leaving.
	Established bool `json:"-"`
	// Invite is the public key of the ticket with which the peer has joined, or zero if it has none.
	Invite [32]byte `json:"-"`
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
	for i := range m.Members {
		c.bool(&m.Members[i].Established)
		c.fixed(m.Members[i].Invite[:])
	}
}
