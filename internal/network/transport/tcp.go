package transport

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// tcpKeepAlive keeps an idle connection's NAT mapping. Noticing a dead peer in
	// good time is left to the protocols, which know what they are waiting for.
	tcpKeepAlive = time.Minute

	// acceptPause is the wait after a failed accept, as when file descriptors run out.
	acceptPause = 100 * time.Millisecond
)

func (s *Sockets) listenTCP(addr *net.TCPAddr) error {
	l, err := net.ListenTCP("tcp", addr)
	if err != nil {
		return err
	}
	s.tcp, s.addr = l, addrPortOf(l.Addr())
	return nil
}

func (s *Sockets) acceptTCP(serve func(*Stream)) {
	for s.ctx.Err() == nil {
		c, err := s.tcp.AcceptTCP()
		if err != nil {
			select {
			case <-s.ctx.Done():
			case <-time.After(acceptPause):
			}
			continue
		}
		leave, ok := s.admission.Admit(addrPortOf(c.RemoteAddr()).Addr(), true)
		if !ok {
			_ = c.Close() // the dialler turns to QUIC, in case only descriptors were short
			continue
		}
		go func() {
			plain := s.tcpStream(c, leave)
			if s.divertHTTP(plain) {
				return
			}
			ctx, cancel := context.WithTimeout(s.ctx, HandshakeTimeout)
			p, err := s.Secure(ctx, plain, nil)
			cancel()
			if err == nil {
				serve(p)
			}
		}()
	}
}

// DialTCP connects to the peer id at addr.
func (s *Sockets) DialTCP(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*Stream, error) {
	d := net.Dialer{KeepAlive: -1} // tcpStream sets it
	if ip := s.addr.Addr(); !ip.IsUnspecified() {
		d.LocalAddr = &net.TCPAddr{IP: ip.AsSlice()}
	}
	c, err := d.DialContext(ctx, "tcp", addr.String())
	if err != nil {
		return nil, err
	}
	return s.Secure(ctx, s.tcpStream(c.(*net.TCPConn), func() {}), &id)
}

// tcpStream makes a stream that is not yet secure. It calls closed when the socket is.
func (s *Sockets) tcpStream(c *net.TCPConn, closed func()) *Stream {
	_ = c.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: tcpKeepAlive}) // we can do without
	limitUnsent(c)
	tolerateLoss(c)
	from := addrPortOf(c.RemoteAddr())
	return &Stream{
		Conn:   meteredConn{quietTCP(c), &s.meter, from.Addr()},
		tcp:    c,
		from:   func() netip.AddrPort { return from },
		finish: c.CloseWrite,
		abort: func() {
			_ = c.Close()
			closed()
		},
	}
}
