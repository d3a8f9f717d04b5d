package network

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// What one peer may send. A chat that opens all its neighbours at once stays within it.
	messagesPerS  = 50
	messagesBurst = 400
)

var errMoved = errors.New("the peer's NAT has moved it, so it must register afresh")

// A broker is a tracker's side of every rendezvous. It remembers nothing about
// calls: it only passes them on, with the addresses that it has seen.
type broker struct {
	host      *Host
	dialBacks chan struct{}

	mu       sync.Mutex
	members  map[wire.PeerID]*member
	dialable []*member
}

// A member is a peer that has a rendezvous with the broker.
type member struct {
	*channel
	id        wire.PeerID
	from      netip.AddrPort
	udp       bool
	allowance *rate.Limiter
	stopTest  context.CancelFunc // used only by its Listener

	// The broker's lock guards the rest.
	registered wire.Register
	slot       int // in dialable, or -1
}

func newBroker(h *Host) *broker {
	return &broker{host: h, dialBacks: make(chan struct{}, maxDialBacks), members: make(map[wire.PeerID]*member)}
}

// serve may return before the rendezvous ends.
func (b *broker) serve(c Conn, p source) {
	m := &member{
		channel: newChannel(c), id: p.Remote(), from: b.host.observe(p), udp: p.OverUDP(),
		allowance: rate.NewLimiter(messagesPerS, messagesBurst), stopTest: func() {}, slot: -1,
	}
	b.join(m)
	listener := &Listener{
		Conn: c, Reader: m.reader, Silence: longestSilence(m.udp),
		Handle: func(message wire.Message) error {
			if b.host.observe(p) != m.from {
				return errMoved
			}
			b.hear(m, message)
			return nil
		},
		Done: func(error) { b.leave(m) },
	}
	listener.Listen()
}

func (b *broker) hear(m *member, message wire.Message) {
	if _, isPing := message.(*wire.KeepAlive); !m.allowance.Allow() && !isPing {
		return
	}
	switch message := message.(type) {
	case *wire.KeepAlive:
		m.send(message)
	case *wire.Register:
		b.register(m, message)
	case *wire.Call:
		b.passCall(m, message)
	case *wire.Reply:
		b.passReply(m, message)
	}
}

// join replaces any earlier rendezvous of the same peer, which must have restarted.
func (b *broker) join(m *member) {
	b.mu.Lock()
	old := b.members[m.id]
	b.members[m.id] = m
	b.mu.Unlock()
	if old != nil {
		old.cut()
	}
}

func (b *broker) leave(m *member) {
	defer m.cut()
	m.stopTest()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.setDialable(m, false)
	if b.members[m.id] == m {
		delete(b.members, m.id)
	}
}

// setDialable is called with the lock held.
func (b *broker) setDialable(m *member, dialable bool) {
	switch {
	case dialable && m.slot < 0 && b.members[m.id] == m:
		m.slot, b.dialable = len(b.dialable), append(b.dialable, m)
	case !dialable && m.slot >= 0:
		end := len(b.dialable) - 1
		last := b.dialable[end]
		b.dialable[m.slot], last.slot = last, m.slot
		m.slot, b.dialable = -1, slices.Delete(b.dialable, end, end+1)
	}
}

// dialAddr is where m hopes to be dialled. The lock must be held.
func (m *member) dialAddr() netip.AddrPort {
	return netip.AddrPortFrom(m.from.Addr(), m.registered.Port)
}

func (b *broker) passCall(from *member, call *wire.Call) {
	b.mu.Lock()
	defer b.mu.Unlock()
	to := b.members[call.Peer]
	switch {
	case to == nil || to == from, call.Way == wire.WayPunch && !(from.udp && to.udp):
		from.send(&wire.Reply{Token: call.Token, Peer: call.Peer})
	case call.Way == wire.WayPunch:
		to.send(&wire.Call{Token: call.Token, Peer: from.id, Way: call.Way, Addr: from.from})
	default:
		to.send(&wire.Call{Token: call.Token, Peer: from.id, Way: call.Way, Addr: from.dialAddr()})
	}
}

func (b *broker) passReply(from *member, r *wire.Reply) {
	passed := &wire.Reply{Token: r.Token, Peer: from.id, Accepted: r.Accepted, Addr: from.from}
	if r.Peer == b.host.id {
		b.host.calls.replied(b.host.id, passed)
	} else if channels, err := b.channelTo(r.Peer); err == nil {
		channels[0].send(passed)
	}
}

// channelTo returns the one channel that a call to id can take.
func (b *broker) channelTo(id wire.PeerID) ([]*channel, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if m := b.members[id]; m != nil {
		return []*channel{m.channel}, nil
	}
	return nil, errDeclined
}

// mirrors draws a few members that can be dialled over UDP. The lock must be held.
func (b *broker) mirrors() []wire.Peer {
	const mostLooks = 32
	var peers []wire.Peer
	n := len(b.dialable)
	start := rand.IntN(max(n, 1))
	for i := 0; i < min(n, mostLooks) && len(peers) < wire.MaxMirrors; i++ {
		if m := b.dialable[(start+i)%n]; m.udp {
			addrs := []string{m.dialAddr().String()}
			peers = append(peers, wire.Peer{ID: m.id, Role: m.registered.Role, Reach: wire.ReachDialable, Addrs: addrs})
		}
	}
	return peers
}
