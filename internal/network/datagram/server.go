package datagram

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// A Server holds a tracker's datagram sessions with its peers, on one socket. It is safe for concurrent use.
type Server struct {
	socket  Socket
	local   netip.AddrPort
	accept  func(*Conn, Identity) bool
	issuer  *issuer
	buffers *sync.Pool

	mu sync.Mutex
	// sessions holds every session by its cookie. An ended one is kept until its
	// cookie expires, so that it cannot be replayed.
	sessions map[cookie]*Conn
	// closed stands for every closed session in sessions, so that their queues are freed at once.
	closed *Conn
}

// NewServer returns a Server that sends on a socket at local. The caller reads the socket, calls Receive, and
// calls Sweep every few seconds. Tickets stay good for as long as key stays the same.
//
// Each new session is offered to accept, which must not block. If that refuses the session, it must not use it.
func NewServer(socket Socket, local netip.AddrPort, key []byte, accept func(*Conn, Identity) bool) *Server {
	return &Server{
		socket: socket, local: local, accept: accept,
		issuer: newIssuer(key), buffers: newBuffers(), sessions: make(map[cookie]*Conn), closed: &Conn{err: net.ErrClosed},
	}
}

// Grant returns a ticket for a peer that has proved who it is, and that it receives datagrams at an address.
func (s *Server) Grant(who Identity, at netip.AddrPort) *Ticket { return s.issuer.newTicket(who, at) }

// A request is a packet that a peer has sent to the tracker, together with the address that it came from.
type request struct {
	packet []byte
	from   netip.AddrPort
	// control holds the packet's control messages, which may say what address it was sent to.
	control []byte
}

func (r request) ticket() []byte { return r.packet[1 : 1+sealedTicketBytes] }
func (r request) cookie() cookie { return cookie(r.packet[1+sealedTicketBytes:]) }

// Receive handles a datagram from a peer, and reports false if it is not of this protocol. It may
// overwrite a packet that it handles. Only one goroutine may call it.
func (s *Server) Receive(packet, control []byte, from netip.AddrPort) bool {
	if len(packet) < requestHeaderBytes || packet[0] != requestMark {
		return false
	}
	r := request{packet, from, control}
	s.mu.Lock()
	conn := s.sessions[r.cookie()]
	s.mu.Unlock()
	inSession := conn != nil && conn.Remote() == from && conn.lasts()
	if inSession {
		conn.receive(packet, requestHeaderBytes)
		return true
	}

	claims, ok := s.issuer.openTicket(r.ticket())
	mayBegin := func() bool { return conn == nil && s.issuer.accepts(r.cookie(), r.ticket(), from) }
	switch {
	case !ok:
	case !claims.current(time.Now()):
		s.retry(r, claims.Secret, cookie{})
	case mayBegin() && s.begin(r, claims):
	default:
		s.retry(r, claims.Secret, s.issuer.newCookie(r.ticket(), from))
	}
	return true
}

// begin starts a session with its first request, unless that is forged or the session is refused.
func (s *Server) begin(r request, claims claims) bool {
	p := path{
		socket: s.socket, buffers: s.buffers, local: s.local, remote: r.from,
		control: replyControl(r.control), prefix: append([]byte{replyMark}, r.ticket()[:len(ticketID{})]...),
	}
	conn := newConn(p, false, claims.Secret, r.cookie())
	id := r.cookie()
	conn.closed = func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.sessions[id] = s.closed
	}
	f, ok := conn.open.open(r.packet, requestHeaderBytes)
	if !ok || !s.accept(conn, claims.Identity) {
		return false
	}
	s.mu.Lock()
	s.sessions[id] = conn
	s.mu.Unlock()

	conn.mu.Lock()
	defer conn.mu.Unlock()
	conn.handle(&f, numberOf(r.packet[:requestHeaderBytes]))
	return true
}

// retry tells a peer that it has no session, and gives it the cookie for a new one.
func (s *Server) retry(r request, secret secret, fresh cookie) {
	number := r.packet[requestHeaderBytes-numberBytes : requestHeaderBytes]
	packet := slices.Concat([]byte{retryMark}, r.ticket()[:len(ticketID{})], number, fresh[:])
	packet = append(packet, retryMAC(secret, r.cookie(), packet)...)
	// If the retry packet cannot be sent, the peer repeats its request.
	_, _, _ = s.socket.WriteMsgUDPAddrPort(packet, replyControl(r.control), r.from)
}

// replyControl returns a socket control message that sends a reply from the address that the request was sent to,
// or nil if that is unknown. The peer's NAT would drop a reply from any other address.
func replyControl(request []byte) []byte {
	var v4 ipv4.ControlMessage
	if v4.Parse(request) == nil && v4.Dst != nil {
		return SourceControl(v4.Dst)
	}
	var v6 ipv6.ControlMessage
	if v6.Parse(request) != nil {
		return nil
	}
	return SourceControl(v6.Dst)
}

// SourceControl returns a socket control message that sends a packet from one of the machine's addresses, or nil if source
// names none. Without it, a socket that listens on all of them sends from the one that the route prefers.
func SourceControl(source net.IP) []byte {
	switch {
	case source == nil || source.IsUnspecified():
		return nil
	case source.To4() != nil:
		return (&ipv4.ControlMessage{Src: source}).Marshal()
	default:
		return (&ipv6.ControlMessage{Src: source}).Marshal()
	}
}

// Sweep ends the sessions whose leases have run out, and forgets those that can no longer be replayed.
func (s *Server) Sweep() {
	s.issuer.noteSweep()
	s.mu.Lock()
	// Work on a copy of the list of sessions, because holding the lock while visiting every session would delay
	// requests.
	sessions := maps.Clone(s.sessions)
	s.mu.Unlock()
	leaseBegan := time.Now().Add(-leaseFor(sessions))
	for cookie, conn := range sessions {
		conn.expire(leaseBegan)
		if !conn.lasts() && s.issuer.expired(cookie) {
			s.mu.Lock()
			delete(s.sessions, cookie)
			s.mu.Unlock()
		}
	}
}

func (c *Conn) lasts() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err == nil
}
