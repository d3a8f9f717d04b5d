package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"github.com/kestrel-commons/kestrel/internal/network/lean"
)

// A QUIC connection that is going to be mostly idle can be exchanged for a lean link. Both ends take the
// link's keys from the TLS session. The end that accepted sends its token, which also says that it is
// ready, and the end that dialled then closes the QUIC connection.

// A LeanConn is a lean link to a proven peer. It lasts as long as any of its streams.
type LeanConn struct {
	link    *lean.Link
	sockets *Sockets
	remote  credentials
}

// DialLean exchanges p, which must be over QUIC, for the first stream of a lean link.
// The other end must call AcceptLean.
func (s *Sockets) DialLean(ctx context.Context, p *Stream) (*Stream, error) {
	defer p.Abort()
	defer context.AfterFunc(ctx, p.Abort)()
	var token lean.Token
	if _, err := io.ReadFull(p, token[:]); err != nil {
		return nil, err
	}
	first, err := s.lean.Dial(p.quic.leanHandshake(), token)
	if err != nil {
		return nil, err
	}
	c := &LeanConn{link: first.Link(), sockets: s, remote: p.quic.remote}
	return c.adopt(first)
}

// AcceptLean exchanges p for a lean link, and hands each of its streams to serve in a goroutine of its own.
// The link takes over the place that p's connection was admitted to.
func (s *Sockets) AcceptLean(p *Stream, serve func(*Stream)) error {
	defer p.Close()
	var leave func()
	if p.quic != nil {
		leave = p.quic.takePlace()
	}
	if leave == nil {
		return errors.New("only a QUIC connection that the peer has dialled can become lean, and only once")
	}
	remote := p.quic.remote
	token, err := s.lean.Accept(p.quic.leanHandshake(), func(stream *lean.Stream) {
		c := &LeanConn{link: stream.Link(), sockets: s, remote: remote}
		if p, err := c.adopt(stream); err == nil {
			serve(p)
		}
	}, leave)
	if err != nil {
		leave()
		return err
	}
	_, err = p.Write(token[:])
	return err
}

func (c *QUICConn) leanHandshake() lean.Handshake {
	h := lean.Handshake{
		Local: addrPortOf(c.raw.LocalAddr()), Remote: addrPortOf(c.raw.RemoteAddr()),
		RoundTrip: c.raw.ConnectionStats().SmoothedRTT,
	}
	state := c.raw.ConnectionState().TLS
	secret, _ := state.ExportKeyingMaterial("kestrel lean link", nil, len(h.Secret)) // TLS 1.3 always can
	h.Secret = [len(h.Secret)]byte(secret)
	if c.sockets.addr.Addr().IsUnspecified() {
		h.OOB = sendFrom(h.Local.Addr())
	}
	return h
}

// sendFrom returns the control message that has a datagram leave from ip. A machine with several
// addresses must answer from the one that was dialled, or the peer's NAT drops the answer.
func sendFrom(ip netip.Addr) []byte {
	switch {
	case ip.IsUnspecified():
		return nil
	case ip.Is4():
		return (&ipv4.ControlMessage{Src: net.IP(ip.AsSlice())}).Marshal()
	default:
		return (&ipv6.ControlMessage{Src: net.IP(ip.AsSlice())}).Marshal()
	}
}

// Open starts another stream, at the end that dialled. It costs no round trip.
func (c *LeanConn) Open() (*Stream, error) {
	stream, err := c.link.Open()
	if err != nil {
		return nil, err
	}
	return c.adopt(stream)
}

// Streams returns how many are open.
func (c *LeanConn) Streams() int { return c.link.Streams() }

func (c *LeanConn) adopt(stream *lean.Stream) (*Stream, error) {
	return c.sockets.adopt(&Stream{
		Conn: stream, remote: c.remote.id, ticket: c.remote.ticket, lean: c,
		from:   c.link.Remote,
		finish: stream.CloseWrite,
		abort:  func() { _ = stream.Close() },
	})
}
