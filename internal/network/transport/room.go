package transport

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/network/lean"
)

// A handshake is dear even when it is refused, and a tracker that restarts has all its peers at the door. So they
// first ask whether it has room, which takes one small datagram each way:
//
//	askMark, nonce (8)
//	roomMark or fullMark, the same nonce
//
// The answer is only advice. It is no longer than the question, so a forged question is not
// amplified. Neither QUIC nor a lean link begins a packet with these marks.
const (
	askMark  = 4
	roomMark = 5
	fullMark = 6

	roomPacketBytes = 1 + 8
)

// roomQueries are both ends of that exchange. It is safe for concurrent use.
type roomQueries struct {
	socket  lean.Socket
	hasRoom func(netip.Addr) bool // nil if questions are not answered

	mu      sync.Mutex
	waiting map[uint64]chan<- bool // by nonce; gets whether it is full
}

// IsFull asks the server at addr whether a handshake should wait. It fails if ctx ends before the answer.
func (s *Sockets) IsFull(ctx context.Context, addr netip.AddrPort) (bool, error) {
	q, nonce, answer := &s.room, rand.Uint64(), make(chan bool, 1)
	q.mu.Lock()
	q.waiting[nonce] = answer
	q.mu.Unlock()
	defer q.take(nonce)

	if err := q.send(askMark, nonce, addr); err != nil {
		return false, err
	}
	select {
	case full := <-answer:
		return full, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// receive takes a datagram, and reports whether it was of this protocol. It does not block.
func (q *roomQueries) receive(packet []byte, from netip.AddrPort) bool {
	if len(packet) != roomPacketBytes || packet[0] < askMark || packet[0] > fullMark {
		return false
	}
	switch mark, nonce := packet[0], binary.BigEndian.Uint64(packet[1:]); {
	case mark != askMark:
		if answer := q.take(nonce); answer != nil {
			answer <- mark == fullMark
		}
	case q.hasRoom == nil:
	case q.hasRoom(from.Addr()):
		_ = q.send(roomMark, nonce, from) // or it is lost
	default:
		_ = q.send(fullMark, nonce, from)
	}
	return true
}

// take ends a question, and returns where its answer goes, or nil if it has ended already.
func (q *roomQueries) take(nonce uint64) chan<- bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	answer := q.waiting[nonce]
	delete(q.waiting, nonce)
	return answer
}

func (q *roomQueries) send(mark byte, nonce uint64, to netip.AddrPort) error {
	_, _, err := q.socket.WriteMsgUDPAddrPort(binary.BigEndian.AppendUint64([]byte{mark}, nonce), nil, to)
	return err
}
