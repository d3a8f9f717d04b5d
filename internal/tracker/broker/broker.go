// Package broker is a tracker's part in getting through NAT.
//
// It tells each peer whether it can be dialled, and passes calls from one peer to another. It remembers nothing about
// a call, and vouches only for addresses that the tracker has observed. Package wire has the messages, in rendezvous.go.
package broker

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// These constants limit the rate of one peer's messages to the broker, which arranges connections through NAT. A chat
// that dials all its neighbours at once stays within them.
const (
	messagesPerS  = 50
	messagesBurst = 400
)

// Host is what the broker needs of the tracker's network host. A *network.Switchboard is one.
type Host interface {
	ID() wire.PeerID
	CanDial(ctx context.Context, id wire.PeerID, addr netip.AddrPort) bool
	SetRoute(route func(to wire.PeerID) (send func(wire.Message)))
	TakeReply(*wire.Reply)
	TakeSpareCircuit(asker netip.Addr) bool
}

// A Source says which peer a session belongs to, and where its packets come from. A network.Conn is one.
type Source interface {
	Remote() wire.PeerID
	Observed() netip.AddrPort
	OverUDP() bool
}

// A Broker tests whether peers can be dialled, and forwards calls between them. It is safe for concurrent use.
type Broker struct {
	host      Host
	dialBacks chan struct{}
	// besideSeed means that a seed shares the tracker's link, or did so.
	besideSeed atomic.Bool

	mu       sync.Mutex
	members  map[wire.PeerID]*Member
	dialable []*Member
}

// A Member is a peer that has a session with the tracker.
type Member struct {
	broker  *Broker
	id      wire.PeerID
	from    netip.AddrPort
	overUDP bool
	send    func(wire.Message)

	allowance *rate.Limiter
	// heardNs is when the member last sent anything, in nanoseconds after it joined.
	heardNs atomic.Int64
	joined  time.Time

	// The broker's lock guards the fields below.
	registered wire.Register
	stopTest   context.CancelFunc
	// slot is the member's place in the broker's list of those that can be dialled, or -1.
	slot int
}

// New returns a Broker, and has the host send its own calls to peers through it.
func New(host Host) *Broker {
	b := &Broker{host: host, dialBacks: make(chan struct{}, maxDialBacks), members: make(map[wire.PeerID]*Member)}
	host.SetRoute(func(to wire.PeerID) func(wire.Message) {
		if m := b.find(to); m != nil {
			return m.send
		}
		return nil
	})
	return b
}

// LeaveLinkToSeed makes the broker decline all circuits that only add speed, from now on. A seed on the tracker's link could send
// any byte for what relaying it costs. That holds while the seed is away too, since a circuit would outlast that.
func (b *Broker) LeaveLinkToSeed() { b.besideSeed.Store(true) }

// Takes reports whether a message from a peer is for the broker.
func Takes(m wire.Message) bool {
	switch m.(type) {
	case *wire.Register, *wire.Call, *wire.Reply, *wire.KeepAlive:
		return true
	}
	return false
}

// Join adds a member, in place of any with the same id. Send must not block, and may drop messages.
func (b *Broker) Join(source Source, send func(wire.Message)) *Member {
	m := &Member{
		broker: b, id: source.Remote(), from: source.Observed(), overUDP: source.OverUDP(), send: send, joined: time.Now(),
		allowance: rate.NewLimiter(messagesPerS, messagesBurst), stopTest: func() {}, slot: -1,
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if old := b.members[m.id]; old != nil {
		b.setDialable(old, false)
	}
	b.members[m.id] = m
	return m
}

// Leave removes a peer from the broker, and cancels any test of whether it can be dialled.
func (m *Member) Leave() {
	b := m.broker
	b.mu.Lock()
	defer b.mu.Unlock()
	m.stopTest()
	b.setDialable(m, false)
	if b.members[m.id] == m {
		delete(b.members, m.id)
	}
}

// NoteAlive records that the member has sent a message of any kind. Calls to a silent member are declined at once.
func (m *Member) NoteAlive(now time.Time) { m.heardNs.Store(int64(now.Sub(m.joined))) }

func (m *Member) inTouch() bool {
	return time.Since(m.joined)-time.Duration(m.heardNs.Load()) < wire.Silence
}

// Hear handles a member's message, which must be one for which Takes is true. It does not block.
func (m *Member) Hear(message wire.Message) {
	if _, isPing := message.(*wire.KeepAlive); !m.allowance.Allow() && !isPing {
		return
	}
	switch message := message.(type) {
	case *wire.KeepAlive:
		m.send(message)
	case *wire.Register:
		m.broker.register(m, message)
	case *wire.Call:
		m.broker.passCall(m, message)
	case *wire.Reply:
		m.broker.passReply(m, message)
	}
}

// find returns the member with the given id, or nil if there is none or it has gone silent.
func (b *Broker) find(id wire.PeerID) *Member {
	b.mu.Lock()
	defer b.mu.Unlock()
	if m := b.members[id]; m != nil && m.inTouch() {
		return m
	}
	return nil
}

// setDialable adds m to the list of members that can be dialled, or removes it. The lock must be held.
func (b *Broker) setDialable(m *Member, dialable bool) {
	mayBeAdded := m.slot < 0 && b.members[m.id] == m
	switch {
	case dialable && mayBeAdded:
		m.slot = len(b.dialable)
		b.dialable = append(b.dialable, m)
	case !dialable && m.slot >= 0:
		end := len(b.dialable) - 1
		last := b.dialable[end]
		last.slot = m.slot
		b.dialable[m.slot] = last
		b.dialable = slices.Delete(b.dialable, end, end+1)
		m.slot = -1
	}
}

// dialAddr returns the address at which m expects to accept dials. The lock must be held.
func (m *Member) dialAddr() netip.AddrPort {
	return netip.AddrPortFrom(m.from.Addr(), m.registered.Port)
}

func (b *Broker) passCall(from *Member, call *wire.Call) {
	if asksForRelay := call.Peer == (wire.PeerID{}); asksForRelay {
		from.send(&wire.Reply{Token: call.Token, Accepted: !b.besideSeed.Load() && b.host.TakeSpareCircuit(from.from.Addr())})
		return
	}
	to := b.find(call.Peer)
	punch := call.Way == wire.WayPunch
	known := to != nil && to != from
	canForward := known && (!punch || (from.overUDP && to.overUDP))
	if !canForward {
		from.send(&wire.Reply{Token: call.Token, Peer: call.Peer})
		return
	}
	addr := from.from
	if !punch {
		b.mu.Lock()
		addr = from.dialAddr()
		b.mu.Unlock()
	}
	to.send(&wire.Call{Token: call.Token, Peer: from.id, Way: call.Way, Addr: addr, IPv6: call.IPv6, BirthdayReach: call.BirthdayReach})
}

func (b *Broker) passReply(from *Member, r *wire.Reply) {
	passed := &wire.Reply{Token: r.Token, Peer: from.id, Accepted: r.Accepted, Addr: from.from, IPv6: r.IPv6, Birthday: r.Birthday}
	if r.Peer == b.host.ID() {
		b.host.TakeReply(passed)
	} else if to := b.find(r.Peer); to != nil {
		to.send(passed)
	}
}

// observers picks a few random members that can be dialled over UDP, and so can
// tell a peer its public address. The lock must be held.
func (b *Broker) observers() []wire.Peer {
	const maxLooks = 32
	var peers []wire.Peer
	n := len(b.dialable)
	start := rand.IntN(max(n, 1))
	for i := 0; i < min(n, maxLooks) && len(peers) < wire.MaxObservers; i++ {
		if m := b.dialable[(start+i)%n]; m.overUDP && m.inTouch() {
			addrs := []string{m.dialAddr().String()}
			peers = append(peers, wire.Peer{ID: m.id, Role: m.registered.Role, Reach: wire.ReachDialable, Addrs: addrs})
		}
	}
	return peers
}
