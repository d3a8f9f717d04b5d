package network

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

func (s *sockets) listenTCP(addr *net.TCPAddr) error {
	l, err := net.ListenTCP("tcp", addr)
	if err != nil {
		return err
	}
	s.tcp, s.addr = l, addrPortOf(l.Addr())
	return nil
}

func (s *sockets) acceptTCP(serve func(*pipe)) {
	for s.ctx.Err() == nil {
		c, err := s.tcp.AcceptTCP()
		if err != nil {
			sleep(s.ctx, acceptPause)
			continue
		}
		leave, ok := s.admission.admit(addrPortOf(c.RemoteAddr()).Addr(), true)
		if !ok {
			_ = c.Close() // the dialler turns to QUIC, in case only descriptors were short
			continue
		}
		go func() {
			ctx, cancel := context.WithTimeout(s.ctx, handshakeTimeout)
			p, err := s.secure(ctx, tcpPipe(c, leave), nil)
			cancel()
			if err == nil {
				serve(p)
			}
		}()
	}
}

func (s *sockets) dialTCP(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*pipe, error) {
	d := net.Dialer{KeepAlive: -1} // tcpPipe sets it
	if ip := s.addr.Addr(); !ip.IsUnspecified() {
		d.LocalAddr = &net.TCPAddr{IP: ip.AsSlice()}
	}
	c, err := d.DialContext(ctx, "tcp", addr.String())
	if err != nil {
		return nil, err
	}
	return s.secure(ctx, tcpPipe(c.(*net.TCPConn), func() {}), &id)
}

// tcpPipe makes a pipe that is not yet secure. It calls closed when the socket is.
func tcpPipe(c *net.TCPConn, closed func()) *pipe {
	_ = c.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: tcpKeepAlive}) // we can do without
	limitUnsent(c)
	tolerateLoss(c)
	from := addrPortOf(c.RemoteAddr())
	return &pipe{
		Conn:   c,
		tcp:    c,
		from:   func() netip.AddrPort { return from },
		finish: c.CloseWrite,
		abort: func() {
			_ = c.Close()
			closed()
		},
	}
}
