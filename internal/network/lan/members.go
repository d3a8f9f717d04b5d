package lan

import (
	"bytes"
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// memberLife is how long a member is remembered. It allows for three lost announcements.
	memberLife = 4*announceEvery + 5*time.Second

	// maxMembers and maxPerAddress bound the members that are remembered. Ids are free, so one machine gets only a few places.
	maxMembers    = 256
	maxPerAddress = 4
	// maxDialled is how many members a node fetches from, so that a campus does not take all of its connections.
	maxDialled = 16
)

// A member is a node of this swarm that has been heard from.
type member struct {
	id   wire.PeerID
	role wire.Role
	// addr has the IP address that the member's announcement came from. Its port is zero if the member is not to be dialled.
	addr   netip.AddrPort
	onLink bool
	// named means that the member has answered at a host that the user named.
	named            bool
	firstAt, heardAt time.Time
	// redialled means that TakeRedial has returned this place since the member was last heard from there.
	redialled bool
}

// A place is a member at one of its addresses. A machine with two interfaces, or with IPv4 and IPv6, has several.
type place struct {
	id wire.PeerID
	ip netip.Addr
}

// Members is the table of the members that a Finder has found. The zero value is empty. It is safe for concurrent use.
type Members struct {
	mu      sync.Mutex
	byPlace map[place]member
	// joined is closed when a member is added. It is nil while nobody waits for that.
	joined chan struct{}
}

// Joined returns a channel that is closed when the next member is found.
func (t *Members) Joined() <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.joined == nil {
		t.joined = make(chan struct{})
	}
	return t.joined
}

// note records that a member has just been heard from. If the table is full, those that are in it keep their places.
func (t *Members) note(m member) {
	t.mu.Lock()
	defer t.mu.Unlock()
	m.heardAt = time.Now()
	t.expire()
	key := place{m.id, m.addr.Addr()}
	old, known := t.byPlace[key]
	m.firstAt = cmp.Or(old.firstAt, m.heardAt)
	if old.named && !m.named {
		m.named = true
		m.addr = old.addr
	}
	if t.byPlace == nil {
		t.byPlace = make(map[place]member)
	}
	if !known && !t.hasRoomFor(m) {
		return
	}
	t.byPlace[key] = m
	if !known && t.joined != nil {
		close(t.joined)
		t.joined = nil
	}
}

func (t *Members) hasRoomFor(m member) bool {
	atAddress := 0
	for p := range t.byPlace {
		if p.ip == m.addr.Addr() {
			atAddress++
		}
	}
	room := maxMembers
	if !m.onLink {
		room /= 2
	}
	return atAddress < maxPerAddress && (m.named || len(t.byPlace) < room)
}

func (t *Members) expire() {
	maps.DeleteFunc(t.byPlace, func(_ place, m member) bool { return time.Since(m.heardAt) > memberLife })
}

func (t *Members) clear() {
	t.mu.Lock()
	defer t.mu.Unlock()
	clear(t.byPlace)
}

// matching returns some members, the best first: those that the user named, then those on the link, then those known longest.
func (t *Members) matching(match func(member) bool) (found []member) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, m := range t.byPlace {
		if match(m) && time.Since(m.heardAt) <= memberLife {
			found = append(found, m)
		}
	}
	slices.SortFunc(found, func(a, b member) int {
		return cmp.Or(cmp.Compare(b.rank(), a.rank()), a.firstAt.Compare(b.firstAt), bytes.Compare(a.id[:], b.id[:]))
	})
	return found
}

func (m member) rank() (rank int) {
	if m.named {
		rank += 2
	}
	if m.onLink {
		rank++
	}
	return rank
}

// Peers returns the members to fetch from. They have no addresses, so that none can be passed on; AddrsOf gives those.
func (t *Members) Peers() (peers []wire.Peer) {
	for _, m := range t.matching(func(m member) bool { return m.addr.Port() != 0 }) {
		listed := slices.ContainsFunc(peers, func(p wire.Peer) bool { return p.ID == m.id })
		if !listed && len(peers) < maxDialled {
			peers = append(peers, wire.Peer{ID: m.id, Role: m.role})
		}
	}
	return peers
}

// AddrsOf returns the addresses at which a peer has been found, as host:port.
func (t *Members) AddrsOf(id wire.PeerID) (addrs []string) {
	for _, m := range t.matching(func(m member) bool { return m.id == id && m.addr.Port() != 0 }) {
		addrs = append(addrs, m.addr.String())
	}
	return addrs[:min(len(addrs), wire.MaxAddrs)]
}

// TakeRedial returns an address on one of this machine's LANs at which to dial a peer that is connected by another way. It returns
// each only once for each announcement, since the dial may fail every time.
func (t *Members) TakeRedial(id wire.PeerID) (netip.AddrPort, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.expire()
	for key, m := range t.byPlace {
		isDialable := m.onLink && m.addr.Port() != 0
		if m.id == id && isDialable && !m.redialled {
			m.redialled = true
			t.byPlace[key] = m
			return m.addr, true
		}
	}
	return netip.AddrPort{}, false
}

// Has reports whether a peer has shown, from an address, that it has the swarm's invite, or was named by the user.
func (t *Members) Has(id wire.PeerID, ip netip.Addr) bool {
	return t.matching(func(m member) bool { return m.id == id && m.addr.Addr() == ip }) != nil
}

// IsUnnamed reports whether a peer is a member that the user has not named.
func (t *Members) IsUnnamed(id wire.PeerID) bool {
	found := t.matching(func(m member) bool { return m.id == id })
	return len(found) > 0 && !found[0].named
}

// OnLink reports whether a peer at an address is a member on one of this machine's LANs.
func (t *Members) OnLink(id wire.PeerID, ip netip.Addr) bool {
	return t.matching(func(m member) bool { return m.id == id && m.addr.Addr() == ip && m.onLink }) != nil
}

// AnyOnLinkAt reports whether some member on one of this machine's LANs has an address.
func (t *Members) AnyOnLinkAt(ip netip.Addr) bool {
	return t.matching(func(m member) bool { return m.addr.Addr() == ip && m.onLink }) != nil
}
