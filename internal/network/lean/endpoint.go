// Package lean carries reliable, encrypted streams over UDP, for connections that are many and mostly idle.
//
// A QUIC connection keeps some 40 kB of heap and several goroutines for as long as it is open. An idle Link
// keeps about 2 kB and no goroutine, because it does much less:
//
//   - It has no handshake. Its keys come from one that QUIC has done, which also proved the peer's address.
//   - It never follows a peer to another address.
//   - Its window is small and fixed, so it suits messages, and not weights.
//   - It sends no keep-alives. Its users must speak more often than IdleTimeout.
//
// packet.go has the format, and sender.go the recovery from loss.
package lean

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
)

// A Socket sends datagrams. A *net.UDPConn is one.
type Socket interface {
	WriteMsgUDPAddrPort(b, oob []byte, addr netip.AddrPort) (n, oobn int, err error)
}

// An Endpoint has all the Links of one socket. It is safe for concurrent use.
type Endpoint struct {
	socket   Socket
	tokenKey []byte
	clock    *clock
	buffers  sync.Pool // of *[maxPacketBytes]byte

	mu    sync.Mutex
	links map[linkID]*Link // nil once closed
}

// NewEndpoint returns an Endpoint that sends on socket. The caller reads the socket, and calls Receive.
//
// If tokenKey is the same after a restart, the Endpoint can tell its former peers that their links are gone.
func NewEndpoint(socket Socket, tokenKey []byte) *Endpoint {
	return &Endpoint{
		socket: socket, tokenKey: tokenKey, clock: newClock(), links: make(map[linkID]*Link),
		buffers: sync.Pool{New: func() any { return new([maxPacketBytes]byte) }},
	}
}

// Accept makes the end of a Link that takes streams. It calls serve for each, in a new goroutine, and
// ended when the Link is gone. The other end needs the token.
func (e *Endpoint) Accept(h Handshake, serve func(*Stream), ended func()) (Token, error) {
	l := newLink(e, h, false)
	l.serve, l.ended = serve, ended
	return e.token(l.id), e.add(l)
}

// Dial makes the end of a Link that opens streams, and returns the first.
func (e *Endpoint) Dial(h Handshake, token Token) (*Stream, error) {
	l := newLink(e, h, true)
	l.token = token
	if err := e.add(l); err != nil {
		return nil, err
	}
	return l.Open()
}

func (e *Endpoint) add(l *Link) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.links == nil {
		return net.ErrClosed
	}
	if e.links[l.id] != nil {
		return errors.New("lean: that handshake has been used already")
	}
	e.links[l.id] = l
	l.idle.set(l.heard.Add(IdleTimeout))
	return nil
}

func (e *Endpoint) remove(l *Link) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.links, l.id)
}

// Receive takes a datagram, and reports whether it was of this protocol. If so, it may have overwritten it.
// It does not block.
func (e *Endpoint) Receive(packet []byte, from netip.AddrPort) bool {
	if len(packet) < goneBytes || (packet[0] != sealedMark && packet[0] != goneMark) {
		return false
	}
	id := linkID(binary.BigEndian.Uint64(packet[1:]))
	e.mu.Lock()
	l := e.links[id]
	e.mu.Unlock()
	switch {
	case l != nil && packet[0] == goneMark:
		l.receiveGone(Token(packet[goneBytes-len(Token{}):]))
	case l != nil:
		l.receive(packet, from)
	case packet[0] == sealedMark:
		e.sendGone(id, from)
	}
	return true
}

// sendGone says that there is no such link. The packet is no longer than the one that it
// answers, so a forged sender gains nothing by it.
func (e *Endpoint) sendGone(id linkID, to netip.AddrPort) {
	token := e.token(id)
	packet := binary.BigEndian.AppendUint64([]byte{goneMark}, uint64(id))
	_, _, _ = e.socket.WriteMsgUDPAddrPort(append(packet, token[:]...), nil, to) // or it is lost
}

func (e *Endpoint) token(id linkID) Token {
	mac := hmac.New(sha256.New, e.tokenKey)
	mac.Write(binary.BigEndian.AppendUint64(nil, uint64(id)))
	return Token(mac.Sum(nil))
}

// Close ends every Link, and allows no more.
func (e *Endpoint) Close() {
	e.mu.Lock()
	links := slices.Collect(maps.Values(e.links))
	e.links = nil
	e.mu.Unlock()
	for _, l := range links {
		l.mu.Lock()
		l.end(net.ErrClosed)
		l.mu.Unlock()
	}
}
