package network

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	libp2pnet "github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/transport"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	"github.com/multiformats/go-multiaddr"
	"github.com/quic-go/quic-go"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (s *sockets) listenQUIC(identity crypto.PrivKey) error {
	// Keys that survive a restart let a node reset its former connections at their
	// next packet, instead of leaving them to time out.
	secret, err := identity.Raw()
	if err != nil {
		return err
	}
	keys, err := hkdf.Key(sha256.New, secret, nil, "kestrel quic keys", 64)
	if err != nil {
		return err
	}
	s.udp, err = quicreuse.NewConnManager(quic.StatelessResetKey(keys[:32]), quic.TokenGeneratorKey(keys[32:]),
		quicreuse.ConnContext(s.admitQUIC),
		quicreuse.VerifySourceAddress(func(from net.Addr) bool { return s.admission.crowded(addrPortOf(from).Addr()) }),
		quicreuse.OverrideSourceIPSelector(func() (quicreuse.SourceIPSelector, error) { return source(s.addr.Addr()), nil }),
	)
	if err != nil {
		return err
	}
	if s.quic, err = libp2pquic.NewTransport(identity, s.udp, nil, nil, nil, timeless()); err != nil {
		return errors.Join(err, s.closeQUIC())
	}
	ip := s.addr.Addr()
	if ip.IsUnspecified() {
		_ = s.listenQUICOn(netip.IPv6Unspecified()) // not every machine has IPv6
		ip = netip.IPv4Unspecified()
	}
	if err := s.listenQUICOn(ip); err != nil {
		return errors.Join(err, s.closeQUIC())
	}
	return nil
}

// timeless makes a certificate that is valid by any clock. libp2p's own starts an hour ago,
// and so is refused by every peer whose clock is further behind than that.
func timeless() libp2pquic.Option {
	return libp2pquic.WithTLSIdentityOption(libp2ptls.WithCertTemplate(&x509.Certificate{
		Subject:   pkix.Name{CommonName: "kestrel"},
		NotBefore: time.Date(1950, time.January, 1, 0, 0, 0, 0, time.UTC),
		NotAfter:  time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
	}))
}

func (s *sockets) listenQUICOn(ip netip.Addr) error {
	addr, err := quicAddr(netip.AddrPortFrom(ip, s.addr.Port()))
	if err != nil {
		return err
	}
	l, err := s.quic.Listen(addr)
	if err == nil {
		s.listeners = append(s.listeners, l)
	}
	return err
}

func (s *sockets) closeQUIC() error {
	var err error
	for _, l := range s.listeners {
		err = errors.Join(err, l.Close())
	}
	s.listeners = nil
	return errors.Join(err, s.udp.Close())
}

// source makes every dial leave by the listening socket, which a punch relies on.
type source netip.Addr

func (ip source) PreferredSourceIPForDestination(*net.UDPAddr) (net.IP, error) {
	return netip.Addr(ip).AsSlice(), nil
}

// admitQUIC runs before the handshake, with a context that ends with the connection.
func (s *sockets) admitQUIC(ctx context.Context, client *quic.ClientInfo) (context.Context, error) {
	leave, ok := s.admission.admit(addrPortOf(client.RemoteAddr).Addr(), false)
	if !ok {
		return nil, errors.New("too many connections")
	}
	context.AfterFunc(ctx, leave)
	return ctx, nil
}

func (s *sockets) acceptQUIC(l transport.Listener, serve func(*pipe)) {
	for {
		c, err := l.Accept()
		if err != nil {
			return // only closing makes it fail
		}
		go func() {
			if p, err := s.acceptStream(c); err == nil {
				serve(p)
			}
		}()
	}
}

// acceptStream waits for the one stream that a QUIC connection carries.
func (s *sockets) acceptStream(c transport.CapableConn) (*pipe, error) {
	ctx, cancel := context.WithTimeout(s.ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = c.Close() })()
	stream, err := c.AcceptStream()
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return s.quicPipe(c, stream)
}

func (s *sockets) dialQUIC(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*pipe, error) {
	c, err := s.connectQUIC(ctx, id, addr)
	if err != nil {
		return nil, err
	}
	stream, err := c.OpenStream(ctx)
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return s.quicPipe(c, stream)
}

// awaitPunch opens our NAT to addr by sending to it, until id dials in from there.
func (s *sockets) awaitPunch(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*pipe, error) {
	c, err := s.connectQUIC(libp2pnet.WithSimultaneousConnect(ctx, false, "punch"), id, addr)
	if err != nil {
		return nil, err
	}
	return s.acceptStream(c)
}

func (s *sockets) connectQUIC(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (transport.CapableConn, error) {
	if s.ctx.Err() != nil {
		return nil, net.ErrClosed // or libp2p would open a new socket
	}
	target, err := quicAddr(addr)
	if err != nil {
		return nil, err
	}
	return s.quic.Dial(ctx, target, libp2pID(id))
}

func (s *sockets) quicPipe(c transport.CapableConn, stream libp2pnet.MuxedStream) (*pipe, error) {
	remote, err := peerID(c.RemotePublicKey())
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	var raw *quic.Conn
	if !c.As(&raw) {
		return nil, errors.Join(errors.New("libp2p hides its QUIC connection"), c.Close())
	}
	return s.adopt(&pipe{
		Conn:   quicStream{stream, raw},
		remote: remote,
		udp:    true,
		from:   func() netip.AddrPort { return addrPortOf(raw.RemoteAddr()) },
		finish: stream.CloseWrite,
		abort:  func() { _ = c.Close() },
	})
}

// quicStream is a stream as a net.Conn.
type quicStream struct {
	libp2pnet.MuxedStream
	conn *quic.Conn
}

func (s quicStream) LocalAddr() net.Addr  { return s.conn.LocalAddr() }
func (s quicStream) RemoteAddr() net.Addr { return s.conn.RemoteAddr() }

func quicAddr(addr netip.AddrPort) (multiaddr.Multiaddr, error) {
	return quicreuse.ToQuicMultiaddr(net.UDPAddrFromAddrPort(addr), quic.Version1)
}
