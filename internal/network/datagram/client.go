package datagram

import (
	"context"
	"crypto/hmac"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
)

// ErrTicketExpired reports that a tracker no longer accepts this node's session ticket, so a new handshake is needed.
var ErrTicketExpired = errors.New("the tracker no longer accepts this node's session ticket, so a new handshake is needed")

// A Client holds a peer's datagram sessions with its trackers, on one socket. It is safe for concurrent use.
type Client struct {
	socket  Socket
	local   netip.AddrPort
	buffers *sync.Pool

	mu sync.Mutex
	// holders maps each ticket in use to the probe or session that receives its packets.
	holders map[ticketID]*holder
}

// A holder is whatever is using a session ticket now, and receives the packets for it: either a session, or a probe
// that asks the tracker for a cookie.
type holder struct {
	secret secret

	probeNumber uint64
	// sendProbe sends the probe's packet.
	sendProbe func() error
	// cookies receives the cookie with which the tracker answers the probe.
	cookies chan cookie

	cookie cookie
	conn   *Conn
}

// NewClient returns a Client that sends on a socket at local. The caller reads the socket, and calls Receive.
func NewClient(socket Socket, local netip.AddrPort) *Client {
	return &Client{socket: socket, local: local, buffers: newBuffers(), holders: make(map[ticketID]*holder)}
}

// Dial begins a session with the tracker at addr, which learns of it at the first Write. Unless the ticket
// is new, Dial first sends one probe, and waits for the answer until ctx ends. A ticket serves one session at a time.
func (c *Client) Dial(ctx context.Context, t *Ticket, addr netip.AddrPort) (*Conn, error) {
	fresh := t.Cookie
	if fresh != (cookie{}) {
		// Use the cookie only once, because a second session with it would have the same keys and nonces.
		t.Cookie = cookie{}
	} else {
		var err error
		if fresh, err = c.probe(ctx, t, addr); err != nil {
			return nil, err
		}
	}
	p := path{socket: c.socket, buffers: c.buffers, local: c.local, remote: addr, prefix: requestPrefix(t, fresh)}
	conn := newConn(p, true, t.Secret, fresh)
	conn.closed = c.hold(t, &holder{secret: t.Secret, cookie: fresh, conn: conn})
	return conn, nil
}

func requestPrefix(t *Ticket, c cookie) []byte {
	return slices.Concat([]byte{requestMark}, t.Sealed[:], c[:])
}

func (c *Client) probe(ctx context.Context, t *Ticket, addr netip.AddrPort) (cookie, error) {
	h := &holder{secret: t.Secret, probeNumber: rand.Uint64(), cookies: make(chan cookie, 1)}
	packet := binary.BigEndian.AppendUint64(requestPrefix(t, cookie{}), h.probeNumber)
	h.sendProbe = func() error {
		_, _, err := c.socket.WriteMsgUDPAddrPort(packet, nil, addr)
		return err
	}
	defer c.hold(t, h)()
	if err := h.sendProbe(); err != nil {
		return cookie{}, err
	}
	select {
	case fresh := <-h.cookies:
		if fresh == (cookie{}) {
			return fresh, ErrTicketExpired
		}
		return fresh, nil
	case <-ctx.Done():
		return cookie{}, ctx.Err()
	}
}

// Repeat sends again, without waiting for its back-off, what the tracker has left unanswered: a ticket's probe, or its session's request.
func (c *Client) Repeat(t *Ticket) {
	c.mu.Lock()
	h := c.holders[ticketID(t.Sealed[:])]
	c.mu.Unlock()
	switch {
	case h == nil:
	case h.conn != nil:
		h.conn.repeat()
	default:
		_ = h.sendProbe() // A packet that cannot be sent is a lost one.
	}
}

// hold delivers the packets for a ticket to h, until release is called.
func (c *Client) hold(t *Ticket, h *holder) (release func()) {
	id := ticketID(t.Sealed[:])
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holders[id] = h
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.holders[id] == h {
			delete(c.holders, id)
		}
	}
}

// Expects reports whether a datagram names a ticket that is in use, which a stranger cannot know.
func (c *Client) Expects(packet []byte) bool {
	if !isReply(packet) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.holders[ticketID(packet[1:])] != nil
}

func isReply(packet []byte) bool {
	return len(packet) >= replyHeaderBytes && (packet[0] == replyMark || packet[0] == retryMark)
}

// Receive handles a datagram from a tracker, and reports false if it is not of this
// protocol. It may overwrite a packet that it handles. It does not block.
func (c *Client) Receive(packet []byte) bool {
	if !isReply(packet) {
		return false
	}
	c.mu.Lock()
	h := c.holders[ticketID(packet[1:])]
	c.mu.Unlock()
	switch {
	case h == nil:
	case packet[0] == retryMark:
		h.receiveRetry(packet)
	case h.conn != nil:
		h.conn.receive(packet, replyHeaderBytes)
	}
	return true
}

func (h *holder) receiveRetry(packet []byte) {
	if len(packet) != retryBytes || !hmac.Equal(packet[retryBytes-macBytes:], retryMAC(h.secret, h.cookie, packet)) {
		return
	}
	number := numberOf(packet[:replyHeaderBytes])
	if h.conn != nil {
		h.conn.forgotten(number)
	} else if number == h.probeNumber {
		select {
		case h.cookies <- cookie(packet[replyHeaderBytes:]):
		// A cookie has arrived already, so this packet is a duplicate.
		default:
		}
	}
}

// forgotten ends the session, because the tracker has answered a request by saying that it has no such session. It
// ignores that answer if the request also got a proper reply, since the tracker was then answering a copy that
// somebody sent from another address.
func (c *Conn) forgotten(request uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if request > c.echoed && request <= c.sent {
		c.end(errForgotten)
	}
}
