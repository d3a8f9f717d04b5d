// Package datagram is a light session protocol over UDP, with which one tracker can serve tens of thousands of peers.
//
// One TLS handshake earns a peer a [Ticket], which only the tracker can open, and which outlasts the tracker's
// restarts. With it, the peer can begin a session at any time, at the price of one small datagram each way:
//
//	peer                                              tracker
//	probe    ticket                        ------->   keeps nothing
//	                                       <-------   retry    a cookie for the peer's address
//	request  ticket, cookie, sealed frame  ------->   begins a session, or renews its lease
//	                                       <-------   reply    sealed frame
//
// A frame has some bytes of the sender's stream and says where they belong, so any request can safely be repeated.
// Repeating is the peer's job. The tracker answers a request as it reads it, and has no goroutine and no
// timer for an idle peer. Its only queue is its socket's, where the kernel drops what there is no time for.
//
//   - A forged source address is not amplified: a retry is shorter than any request, and anything more needs a cookie.
//   - A replayed request gets no reply and renews no lease, because its number is old. Nor can it begin a session
//     again: an ended one is remembered for as long as its cookie is good, and no cookie outlasts a restart.
//   - A session's keys come from the ticket's secret and the cookie, by HKDF, so no two sessions share any.
//
// The design follows BitTorrent's UDP trackers (BEP 15), TLS's session tickets and DTLS's cookies. It suits
// messages, and not weights.
package datagram

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"

	"golang.org/x/crypto/chacha20poly1305"
)

// There are three kinds of packet. QUIC never begins with their marks, so they can share its socket.
//
//	requestMark, sealed ticket, cookie, number, sealed frame     a probe has a zero cookie and no frame
//	replyMark, ticket id, number, sealed frame
//	retryMark, ticket id, the request's number, cookie, MAC      a zero cookie says that the ticket has expired
//
// A frame is sealed with ChaCha20-Poly1305. The packet's number is the nonce, and is never used twice:
// bytes that are sent again go in a new packet.
const (
	requestMark = 2
	replyMark   = 3
	retryMark   = 4

	numberBytes        = 8
	macBytes           = 16
	requestHeaderBytes = 1 + sealedTicketBytes + cookieBytes + numberBytes
	replyHeaderBytes   = 1 + len(ticketID{}) + numberBytes
	retryBytes         = replyHeaderBytes + cookieBytes + macBytes
	frameHeaderBytes   = 1 + 4*8

	// maxPacketBytes fits the smallest MTU that IPv6 allows.
	maxPacketBytes = 1232
	maxFrameBytes  = maxPacketBytes - chacha20poly1305.Overhead
)

// A Socket sends datagrams. A *net.UDPConn is one.
type Socket interface {
	WriteMsgUDPAddrPort(b, oob []byte, addr netip.AddrPort) (n, oobn int, err error)
}

type flags uint8

const (
	// flagAckNow asks for an acknowledgement at once, even if there is nothing to send with it.
	flagAckNow flags = 1 << iota
	// flagGap says that bytes have arrived out of order, so the segment at the frame's ack position was probably lost.
	flagGap
	// flagTimeout says that the sender's retransmission timer has expired, so all
	// that it has not acknowledged should be sent again.
	flagTimeout
	// flagClosed ends the session.
	flagClosed
)

// A frame is the content of a request or a reply. Positions count bytes from the start of a stream.
type frame struct {
	flags flags
	// echo is the number of the newest packet that the sender has received.
	echo uint64
	// ack is how much of the other end's stream has arrived in order.
	ack uint64
	// end is how much the sender has written to its own stream, whether or not it has sent that yet.
	end uint64
	// offset is where data belongs in the sender's stream.
	offset uint64
	data   []byte
}

func (f *frame) has(flag flags) bool { return f.flags&flag != 0 }

func (f *frame) appendTo(b []byte) []byte {
	b = append(b, byte(f.flags))
	for _, n := range [...]uint64{f.echo, f.ack, f.end, f.offset} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return append(b, f.data...)
}

// parseFrame decodes a frame from b. The frame's data is not copied, and points into b.
func parseFrame(b []byte) (f frame, ok bool) {
	if len(b) < frameHeaderBytes {
		return f, false
	}
	field := func(i int) uint64 { return binary.BigEndian.Uint64(b[1+8*i:]) }
	f = frame{flags: flags(b[0]), echo: field(0), ack: field(1), end: field(2), offset: field(3), data: b[frameHeaderBytes:]}
	return f, f.offset <= f.end && uint64(len(f.data)) <= f.end-f.offset
}

// numberOf returns a packet's sequence number, which is the last field of its header.
func numberOf(header []byte) uint64 {
	return binary.BigEndian.Uint64(header[len(header)-numberBytes:])
}

// A sealer encrypts or decrypts one direction of a session. It is not safe for concurrent use.
type sealer struct {
	aead  cipher.AEAD
	nonce [chacha20poly1305.NonceSize]byte
}

// newSealers derives a session's ciphers, one for each direction, from its ticket's secret and its cookie.
func newSealers(s secret, c cookie) (requests, replies sealer) {
	const keyBytes = chacha20poly1305.KeySize
	keys := deriveKey(s[:], c[:], "kestrel datagram session", 2*keyBytes)
	// The error is ignored, because making the cipher fails only for a key of the wrong size.
	requests.aead, _ = chacha20poly1305.New(keys[:keyBytes])
	replies.aead, _ = chacha20poly1305.New(keys[keyBytes:])
	return requests, replies
}

func deriveKey(secret, salt []byte, purpose string, bytes int) []byte {
	// The error is ignored, because HKDF fails only if it is asked for thousands of bytes.
	key, _ := hkdf.Key(sha256.New, secret, salt, purpose, bytes)
	return key
}

// seal encrypts f and appends it to a packet's header, whose buffer must have capacity for it.
func (s *sealer) seal(header []byte, f *frame) (packet []byte) {
	plain := f.appendTo(header)[len(header):]
	sealed := s.aead.Seal(plain[:0], s.nonceFor(header), plain, header)
	return header[:len(header)+len(sealed)]
}

// open decrypts a packet in place and returns its frame. It reports false if the packet is forged or malformed.
func (s *sealer) open(packet []byte, headerBytes int) (f frame, ok bool) {
	header := packet[:headerBytes]
	sealed := packet[headerBytes:]
	plain, err := s.aead.Open(sealed[:0], s.nonceFor(header), sealed, header)
	if err != nil {
		return f, false
	}
	return parseFrame(plain)
}

func (s *sealer) nonceFor(header []byte) []byte {
	copy(s.nonce[:], header[len(header)-numberBytes:])
	return s.nonce[:]
}

// mac returns the HMAC-SHA256 of some parts, cut to macBytes.
func mac(key []byte, parts ...[]byte) []byte {
	h := hmac.New(sha256.New, key)
	for _, part := range parts {
		h.Write(part)
	}
	return h.Sum(nil)[:macBytes]
}

// retryMAC authenticates a retry packet and ties it to the request that it answers,
// so that it cannot be replayed to end another session.
func retryMAC(s secret, asked cookie, retry []byte) []byte {
	key := deriveKey(s[:], nil, "kestrel datagram retry", sha256.Size)
	return mac(key, asked[:], retry[:retryBytes-macBytes])
}
