// Package lan finds the members of a node's swarm on its own LAN, and at the hosts that its user names. It needs no tracker.
//
//	a node that starts, or changes its network    multicasts a query, three times
//	each member that hears a query                sends a notice back to its sender
//	a node that connects to a silent neighbour    sends it a query, six times
//	every member, every 30 s                      multicasts a notice, and sends a query to each named host
//
// All of those are sealed announcements (announcement.go). A member is dialled only at the IP address that its
// announcement came from, and only if that is on the same link or the user has named it. A tunnel is no link (link.go).
// journal/lan-members.md says why this is not mDNS.
package lan

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	announceEvery = 30 * time.Second
	// queries is how often a newcomer asks who is there, queryGap apart. Wi-Fi does not repeat a lost multicast.
	queries  = 3
	queryGap = 700 * time.Millisecond

	// datagramsPerS bounds the work that one socket's senders can cause. The kernel drops the rest.
	datagramsPerS = 500
)

// Config describes the node that a Finder works for.
type Config struct {
	// Swarm is the swarm's root key, which only those who have an invite know.
	Swarm [32]byte
	Key   ed25519.PrivateKey
	Role  wire.Role
	// Listen is where the node accepts connections. If its IP address is specified, only that address's LAN is used.
	Listen netip.AddrPort
	// Quiet keeps the Finder from sending anything, except to the Named hosts, and from listening to the LAN.
	Quiet bool
	// Named lists the hosts that the user has named, each as host or host:port.
	Named []string
	// Resolve returns the addresses of a host:port.
	Resolve func(ctx context.Context, addr string) ([]netip.AddrPort, error)
	// Identify returns the id of the node that accepts connections at an address.
	Identify func(context.Context, netip.AddrPort) (wire.PeerID, error)
	// Paused reports whether nothing may be sent just now.
	Paused func() bool
	Log    *slog.Logger
}

// A Finder keeps a node's table of nearby members. The zero value has found none. It is safe for concurrent use.
type Finder struct {
	Members
	current atomic.Pointer[search]
	sibling atomic.Pointer[Finder]
}

// PairWith joins the Finders of two nodes in one process. A query for their machine reaches only one, which then asks the other too.
func (f *Finder) PairWith(sibling *Finder) {
	f.sibling.Store(sibling)
	sibling.sibling.Store(f)
}

// Run announces the node and looks for members until ctx ends, and then forgets them.
func (f *Finder) Run(ctx context.Context, cfg Config) {
	for ctx.Err() == nil {
		s := &search{Config: cfg, finder: f, sealer: newSealer(cfg.Swarm, cfg.Key), links: findLinks(cfg.Listen.Addr())}
		s.ctx, s.end = context.WithCancel(ctx)
		f.current.Store(s)
		s.run()
		f.clear()
	}
}

// Recheck has the Finder start afresh if the machine's LANs have changed.
func (f *Finder) Recheck() {
	if s := f.current.Load(); s != nil && !slices.Equal(s.links, findLinks(s.Listen.Addr())) {
		s.end()
	}
}

// A search is a Finder's work on one set of links.
type search struct {
	Config
	finder *Finder
	sealer sealer
	links  []link
	ctx    context.Context
	end    context.CancelFunc
	tasks  sync.WaitGroup
	asking asking
}

func (s *search) run() {
	defer s.tasks.Wait()
	for _, name := range s.Named {
		s.tasks.Go(func() { s.followNamed(name) })
	}
	unusable := false
	for _, l := range s.links {
		if s.Quiet {
			break
		}
		if err := s.join(l); err != nil {
			s.Log.Debug("cannot look for members of the swarm on a LAN", "address", l.prefix, "error", err)
			unusable = true
		}
	}
	s.repeat(func(round int) {
		s.finder.Recheck()
		// A new IPv6 address cannot be used for its first second or two.
		if unusable && round >= queries {
			s.end()
		}
	})
}

// repeat calls act a few times in quick succession, and then every announceEvery, until the search ends.
func (s *search) repeat(act func(round int)) {
	for round := 0; s.ctx.Err() == nil; round++ {
		act(round)
		wait := announceEvery
		if round < queries-1 {
			wait = queryGap
		}
		ctxtime.Sleep(s.ctx, wait)
	}
}

// join starts listening to a link and announcing the node on it.
func (s *search) join(l link) error {
	listener, err := l.listen()
	if err != nil {
		return err
	}
	s.receive(listener, s.hear)
	speaker, err := l.speak()
	if err != nil {
		return err
	}
	s.receive(speaker, s.hear)
	s.tasks.Go(func() { s.keepAsking(speaker, l) })
	s.tasks.Go(func() {
		s.repeat(func(round int) {
			why := notice
			if round < queries {
				why = query
			}
			s.send(speaker, why, l.prefix.Addr(), l.group())
		})
	})
	return nil
}

// receive starts handing a socket's announcements to take, and closes the socket when the search ends.
func (s *search) receive(socket *net.UDPConn, take func(*net.UDPConn, announcement, netip.AddrPort)) {
	context.AfterFunc(s.ctx, func() { _ = socket.Close() })
	s.tasks.Go(func() {
		limit := rate.NewLimiter(datagramsPerS, datagramsPerS)
		datagram := make([]byte, s.sealer.sealedBytes()+1)
		for limit.Wait(s.ctx) == nil {
			// An error is ignored. It reports only a datagram that was too long, or an earlier one that nobody took.
			n, from, _ := socket.ReadFromUDPAddrPort(datagram)
			if a, ok := s.sealer.open(datagram[:max(n, 0)]); ok && a.ID != s.id() {
				take(socket, a, netip.AddrPortFrom(from.Addr().Unmap(), from.Port()))
			}
		}
	})
}

// hear takes an announcement from the LAN, and passes it to the sibling if it was meant for the whole machine.
func (s *search) hear(socket *net.UDPConn, a announcement, from netip.AddrPort) {
	s.answer(socket, a, from)
	if sibling := s.finder.sibling.Load(); sibling != nil && a.Kind == directQuery {
		if other := sibling.current.Load(); other != nil && other.Swarm == s.Swarm {
			other.answer(socket, a, from)
		}
	}
}

// answer notes the sender of an announcement, and answers it if it asks for that. A sender that is not on the link is
// heard only if it has named this machine, from a private address, and is never dialled.
func (s *search) answer(socket *net.UDPConn, a announcement, from netip.AddrPort) {
	m := s.senderOf(a, from.Addr())
	namedUs := a.Kind == directQuery && isLocal(from.Addr())
	listening := !s.Quiet && s.ctx.Err() == nil
	if !listening || !(m.onLink || namedUs) {
		return
	}
	if !m.onLink {
		m.addr = netip.AddrPortFrom(from.Addr(), 0)
	}
	s.finder.note(m)
	if a.Kind != notice {
		s.send(socket, notice, SourceToward(from.Addr()), from)
	}
}

func (s *search) senderOf(a announcement, ip netip.Addr) member {
	return member{id: a.ID, role: a.Role, addr: netip.AddrPortFrom(ip, a.Port), onLink: a.from() == ip && isOnLink(s.links, ip)}
}

func (s *search) send(socket *net.UDPConn, why kind, from netip.Addr, to netip.AddrPort) {
	a := announcement{Kind: why, ID: s.id(), Role: s.Role, From: from.As16()}
	if !s.Quiet {
		a.Port = s.Listen.Port()
	}
	if !s.Paused() {
		// An error is ignored, since announcements are repeated.
		_, _ = socket.WriteToUDPAddrPort(s.sealer.seal(a), to)
	}
}

func (s *search) id() wire.PeerID { return wire.PeerID(s.Key[ed25519.SeedSize:]) }
