package lean

import (
	"encoding/binary"

	"golang.org/x/crypto/chacha20poly1305"
)

// There are two kinds of packet. QUIC never begins with either mark, so they can share its socket.
//
//	sealedMark, link id (8), packet number (8), one frame sealed with ChaCha20-Poly1305
//	goneMark, link id (8), token (16)
//
// Each direction has its own key. The packet number is the nonce, and is never used twice: a segment
// that is sent again goes in a new packet.
const (
	sealedMark = 2
	goneMark   = 3

	headerBytes      = 1 + 8 + 8
	goneBytes        = 1 + 8 + len(Token{})
	frameHeaderBytes = 1 + 4*4 + len(bitmap{})

	maxPacketBytes  = 1200 // which any path that carries QUIC can take
	maxSegmentBytes = maxPacketBytes - headerBytes - frameHeaderBytes - chacha20poly1305.Overhead
)

// window is how many segments a stream holds for its reader. That comes to 145 kB.
const window = 128

type linkID uint64

// A Token proves that a packet which says "no such link" comes from the other end, as QUIC's stateless reset does.
type Token [16]byte

type frameKind uint8

const (
	ackFrame   frameKind = iota
	dataFrame            // an acknowledgement and a segment
	resetFrame           // the sender has no such stream
)

// A frame is the content of a sealed packet. A stream's bytes are cut into segments,
// which are numbered from zero. An empty segment ends the stream.
type frame struct {
	kind   frameKind
	stream uint32
	ack    ack
	seq    uint32
	data   []byte
}

// An ack says which segments have arrived.
type ack struct {
	next   uint32 // all before this one
	beyond bitmap // and these, counting from next
	limit  uint32 // the first that there is no room for
}

func (a *ack) covers(seq uint32) bool { return seq < a.next || a.beyond.has(seq-a.next) }

type bitmap [window / 8]byte

func (b *bitmap) has(i uint32) bool { return i < window && b[i/8]&(1<<(i%8)) != 0 }
func (b *bitmap) add(i uint32)      { b[i/8] |= 1 << (i % 8) }

func (f *frame) appendTo(b []byte) []byte {
	b = append(b, byte(f.kind))
	for _, n := range [...]uint32{f.stream, f.seq, f.ack.next, f.ack.limit} {
		b = binary.BigEndian.AppendUint32(b, n)
	}
	b = append(b, f.ack.beyond[:]...)
	return append(b, f.data...)
}

// parseFrame returns a frame whose data is part of b.
func parseFrame(b []byte) (f frame, ok bool) {
	if len(b) < frameHeaderBytes || len(b) > frameHeaderBytes+maxSegmentBytes || frameKind(b[0]) > resetFrame {
		return f, false
	}
	number := func(i int) uint32 { return binary.BigEndian.Uint32(b[1+4*i:]) }
	return frame{
		kind: frameKind(b[0]), stream: number(0), seq: number(1),
		ack:  ack{next: number(2), limit: number(3), beyond: bitmap(b[frameHeaderBytes-len(bitmap{}):])},
		data: b[frameHeaderBytes:],
	}, true
}
