package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/network/datagram"
)

const (
	// trackerBufferBytes is the size of a tracker's UDP receive buffer, its only queue of
	// requests. It holds about a tenth of a second's worth, so no answer comes too late to be
	// useful. The kernel drops the excess at no cost to the tracker.
	trackerBufferBytes = 1 << 20

	sweepEvery = 10 * time.Second
)

// A SessionTicket lets a peer begin datagram sessions with a tracker without another handshake. See package datagram.
type SessionTicket struct {
	ticket  datagram.Ticket
	tracker credentials
	addr    netip.AddrPort
}

// GrantTicket sends a session ticket on p, which must be over QUIC, since that has proved the peer's UDP address.
func (s *Sockets) GrantTicket(p *Stream) error {
	server := s.datagramServer.Load()
	if server == nil || p.quic == nil {
		return errors.New("only a tracker grants session tickets, and only over QUIC")
	}
	who := datagram.Identity{Peer: p.remote, Invite: p.ticket}
	return binary.Write(p, binary.BigEndian, server.Grant(who, p.From()))
}

// RedeemTicket reads what GrantTicket has sent on p, closes p, and begins the ticket's first session.
func (s *Sockets) RedeemTicket(ctx context.Context, p *Stream) (*SessionTicket, *Stream, error) {
	defer p.Abort()
	defer context.AfterFunc(ctx, p.Abort)()
	t := &SessionTicket{tracker: credentials{id: p.remote, ticket: p.ticket}, addr: p.From()}
	if err := binary.Read(p, binary.BigEndian, &t.ticket); err != nil {
		return nil, nil, err
	}
	first, err := s.DialSession(ctx, t)
	return t, first, err
}

// DialSession begins a session with the tracker that granted a ticket. It takes no handshake.
func (s *Sockets) DialSession(ctx context.Context, t *SessionTicket) (*Stream, error) {
	ctx, end, err := s.beginDial(ctx)
	if err != nil {
		return nil, err
	}
	defer end()
	c, err := s.datagramClient.Dial(ctx, &t.ticket, t.addr)
	if err != nil {
		return nil, err
	}
	return s.adopt(datagramStream(c, t.tracker, func() {}))
}

// Repeat sends again what the tracker has left unanswered, in a ticket's session or in DialSession.
func (s *Sockets) Repeat(t *SessionTicket) { s.datagramClient.Repeat(&t.ticket) }

// acceptSessions hands each session that a peer begins to serve, in a goroutine of its own.
func (s *Sockets) acceptSessions(serve func(*Stream)) {
	accept := func(c *datagram.Conn, who datagram.Identity) bool {
		leave, ok := s.admission.AdmitSession(c.Remote().Addr())
		if !ok {
			return false
		}
		if p, err := s.adopt(datagramStream(c, credentials{id: who.Peer, ticket: who.Invite}, leave)); err == nil {
			p.admit = func() { c.SetMeter(s.meter.udpWith(c.Remote().Addr())) }
			go serve(p)
		}
		return true
	}
	sender := newOffloadSender(s.socket.udpSocket, &s.socket.backlog)
	s.loops.Go(func() { sender.run(s.ctx.Done()) })
	server := datagram.NewServer(sender, s.addr, s.ticketKey, accept)
	s.datagramServer.Store(server)
	s.loops.Go(func() {
		for range ctxtime.Tick(s.ctx, sweepEvery) {
			server.Sweep()
		}
	})
}

// takeDatagram reports whether a packet belongs to a session with a tracker or to a birthday punch, and if so deals with it.
func (s *Sockets) takeDatagram(packet, control []byte, from netip.AddrPort) bool {
	if server := s.datagramServer.Load(); server != nil {
		// A tracker's sessions count their own bytes, once their peers have been admitted.
		return server.Receive(packet, control, from)
	}
	if s.takeToken(packet, from) {
		return true
	}
	if s.datagramClient.Expects(packet) {
		s.meter.receivedUDP(len(packet), from.Addr())
	}
	return s.datagramClient.Receive(packet)
}

// datagramStream wraps a datagram session as a Stream. It calls closed when the stream is closed.
func datagramStream(c *datagram.Conn, remote credentials, closed func()) *Stream {
	return &Stream{
		Conn:   c,
		remote: remote.id,
		ticket: remote.ticket,
		from:   c.Remote,
		finish: func() error {
			// The stream is being closed, so an error in delivering its last bytes changes nothing.
			_ = c.Flush(time.Now().Add(lingerTime))
			// A datagram session has no half-close, so this error tells the Stream not to wait for one.
			return net.ErrClosed
		},
		abort: func() {
			// Closing a datagram session never fails.
			_ = c.Close()
			closed()
		},
	}
}
