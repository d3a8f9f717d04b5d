// Package transport makes encrypted streams between proven peers, over TCP, QUIC or a datagram session, and
// paces those that carry weights as package governor decides.
//
// It is the only package that knows of QUIC. It uses a fork of quic-go, because the
// original lets nobody replace its congestion control (window.go).
package transport

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/apernet/quic-go"

	"github.com/kestrel-commons/kestrel/internal/network/datagram"
)

// HandshakeTimeout is how long a stranger may take to prove who it is, and then
// again to say what it wants.
const HandshakeTimeout = 10 * time.Second

// Config describes Sockets.
type Config struct {
	Key       ed25519.PrivateKey
	Ticket    ed25519.PrivateKey // of a named invite; it may be nil
	Addr      string             // host:port; either part may be empty
	Server    bool               // it has many connections
	Tracker   bool               // it grants session tickets, and answers each packet as it comes
	Admission Admission
	Windows   ReceiveWindows // the zero value leaves them to QUIC
	// OnHTTP, if set, takes each TCP connection that does not begin with TLS.
	OnHTTP func(net.Conn)
}

// An Admission decides, before any handshake, whether to let a connection in.
type Admission interface {
	// Admit takes a place for a connection from ip. Calling leave gives it back.
	Admit(ip netip.Addr, needsDescriptor bool) (leave func(), ok bool)
	// AdmitSession is Admit for a datagram session, which takes no handshake.
	AdmitSession(ip netip.Addr) (leave func(), ok bool)
	// Crowded reports whether a QUIC dialler should first prove its address.
	Crowded(ip netip.Addr) bool
	// Paused reports whether there are to be no streams at all, in either direction.
	Paused() bool
}

// Sockets makes streams. It is a TCP and a UDP socket on one port, and a key.
type Sockets struct {
	addr       netip.AddrPort // if the address is specific, dials come from it too
	admission  Admission
	tls        *tls.Config
	quicConfig *quic.Config
	acceptors  int
	tracker    bool
	tcp        *net.TCPListener
	socket     *batchingSocket
	pacer      atomic.Pointer[Pacer]
	udp        *quic.Transport
	quic       *quic.Listener
	meter      wireMeter
	onHTTP     func(net.Conn)

	ticketKey      []byte
	datagramClient *datagram.Client
	// datagramServer is set by a tracker's Accept.
	datagramServer atomic.Pointer[datagram.Server]

	ctx    context.Context // ends at close
	cancel context.CancelFunc
	loops  sync.WaitGroup

	mu      sync.Mutex
	streams map[*Stream]struct{}
}

// Listen opens the sockets. Nobody gets in until Accept is called.
func Listen(cfg Config) (*Sockets, error) {
	key, addr := cfg.Key, cfg.Addr
	want, err := net.ResolveTCPAddr("tcp", cmp.Or(addr, ":0"))
	if err != nil {
		return nil, fmt.Errorf("cannot listen on %q: %w", addr, err)
	}
	s := &Sockets{admission: cfg.Admission, quicConfig: quicConfig(cfg.Windows), streams: make(map[*Stream]struct{})}
	s.acceptors = quicAcceptors(cfg.Server)
	s.tracker = cfg.Tracker
	s.meter.paused = cfg.Admission.Paused
	s.onHTTP = cfg.OnHTTP
	s.tls, err = newTLSConfig(key, cfg.Ticket)
	if err != nil {
		return nil, err
	}
	// The TCP port that the system picks may be taken for UDP.
	for range 8 {
		err = s.bind(key, want)
		if err == nil || want.Port != 0 {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("cannot listen on %q: %w", addr, err)
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s, nil
}

func (s *Sockets) bind(key ed25519.PrivateKey, addr *net.TCPAddr) error {
	if err := s.listenTCP(addr); err != nil {
		return err
	}
	if err := s.listenQUIC(key); err != nil {
		return errors.Join(err, s.tcp.Close())
	}
	return nil
}

// Accept hands each stream that a peer makes to serve, in a goroutine of its own.
func (s *Sockets) Accept(serve func(*Stream)) {
	if s.tracker {
		s.acceptSessions(serve)
	}
	s.loops.Go(func() { s.acceptTCP(serve) })
	for range s.acceptors {
		s.loops.Go(func() { s.acceptQUIC(serve) })
	}
}

// adopt sees to it that p does not outlive s.
func (s *Sockets) adopt(p *Stream) (*Stream, error) {
	free := p.abort
	p.abort = sync.OnceFunc(func() {
		free()
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.streams, p)
	})
	s.mu.Lock()
	s.streams[p] = struct{}{}
	s.mu.Unlock()
	if s.ctx.Err() != nil || s.admission.Paused() { // close or a pause may have missed it
		p.abort()
		return nil, net.ErrClosed
	}
	return p, nil
}

// Addr returns where the sockets listen.
func (s *Sockets) Addr() netip.AddrPort { return s.addr }

// Streams returns those that are open.
func (s *Sockets) Streams() []*Stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.streams))
}

// Abandon breaks the streams whose local addresses the machine has lost. Their users
// would otherwise wait for a timeout before they dialled again.
func (s *Sockets) Abandon(lost []netip.Addr) {
	for _, p := range s.Streams() {
		if slices.Contains(lost, addrPortOf(p.LocalAddr()).Addr()) {
			p.abort()
		}
	}
}

// Close breaks every stream, and stops listening.
func (s *Sockets) Close() error {
	s.cancel()
	err := s.tcp.Close()
	for _, p := range s.Streams() {
		p.abort()
	}
	err = errors.Join(err, s.closeQUIC())
	s.loops.Wait()
	return err
}

// addrPortOf converts a TCP or UDP address.
func addrPortOf(addr net.Addr) netip.AddrPort {
	ap := addr.(interface{ AddrPort() netip.AddrPort }).AddrPort()
	return netip.AddrPortFrom(ap.Addr().Unmap(), ap.Port())
}
