package network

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
	"time"

	"github.com/apernet/quic-go"
)

// handshakeTimeout is how long a stranger may take to prove who it is, and then
// again to say what it wants.
const handshakeTimeout = 10 * time.Second

// sockets makes pipes: it is a TCP and a UDP socket on one port, and a key.
type sockets struct {
	addr       netip.AddrPort // if the address is specific, dials come from it too
	admission  *admission
	tls        *tls.Config
	quicConfig *quic.Config
	tcp        *net.TCPListener
	udp        *quic.Transport
	quic       *quic.Listener

	ctx    context.Context // ends at close
	cancel context.CancelFunc
	loops  sync.WaitGroup

	mu    sync.Mutex
	pipes map[*pipe]struct{}
}

func listen(cfg Config, admission *admission) (*sockets, error) {
	key, addr := cfg.Key, cfg.Listen
	want, err := net.ResolveTCPAddr("tcp", cmp.Or(addr, ":0"))
	if err != nil {
		return nil, fmt.Errorf("cannot listen on %q: %w", addr, err)
	}
	s := &sockets{admission: admission, quicConfig: quicConfig(cfg.Role), pipes: make(map[*pipe]struct{})}
	if s.tls, err = newTLSConfig(key, cfg.Ticket); err != nil {
		return nil, err
	}
	// The TCP port that the system picks may be taken for UDP.
	for range 8 {
		if err = s.bind(key, want); err == nil || want.Port != 0 {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("cannot listen on %q: %w", addr, err)
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s, nil
}

func (s *sockets) bind(key ed25519.PrivateKey, addr *net.TCPAddr) error {
	if err := s.listenTCP(addr); err != nil {
		return err
	}
	if err := s.listenQUIC(key); err != nil {
		return errors.Join(err, s.tcp.Close())
	}
	return nil
}

// accept hands each pipe that a peer makes to serve, in a goroutine of its own.
func (s *sockets) accept(serve func(*pipe)) {
	s.loops.Go(func() { s.acceptTCP(serve) })
	for range quicAcceptors {
		s.loops.Go(func() { s.acceptQUIC(serve) })
	}
}

// adopt sees to it that p does not outlive s.
func (s *sockets) adopt(p *pipe) (*pipe, error) {
	free := p.abort
	p.abort = sync.OnceFunc(func() {
		free()
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.pipes, p)
	})
	s.mu.Lock()
	s.pipes[p] = struct{}{}
	s.mu.Unlock()
	if s.ctx.Err() != nil || s.admission.paused.Load() { // close or a pause may have missed it
		p.abort()
		return nil, net.ErrClosed
	}
	return p, nil
}

func (s *sockets) adopted() []*pipe {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.pipes))
}

// abandon breaks the pipes whose local addresses the machine has lost. Their users
// would otherwise wait for a timeout before they dialled again.
func (s *sockets) abandon(lost []netip.Addr) {
	for _, p := range s.adopted() {
		if slices.Contains(lost, addrPortOf(p.LocalAddr()).Addr()) {
			p.abort()
		}
	}
}

func (s *sockets) close() error {
	s.cancel()
	err := s.tcp.Close()
	for _, p := range s.adopted() {
		p.abort()
	}
	err = errors.Join(err, s.closeQUIC())
	s.loops.Wait()
	return err
}
