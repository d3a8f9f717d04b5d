package transport

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/qlog"
)

// The library queues up to 256 packets for each connection, and drops the rest. It has no setting for that. The queue is too long
// for a stranger's handshake, since it holds 0.4 MB, and too short for a fast connection, which gets as many in a millisecond.
// So the socket's reader follows each queue from outside. It counts a packet in by its connection id, and the guard counts it out.
const (
	// A handshake is given maxFirstPackets before the library has made its connection, and maxHandshakePackets after that.
	// An honest one has about six, and repeats none more than a dozen times.
	maxFirstPackets     = 24
	maxHandshakePackets = 72

	// When fullQueue packets wait for one connection, the reader waits until only drainedQueue do, for at most maxDrainWait.
	fullQueue    = 240
	drainedQueue = 128
	maxDrainWait = 2 * time.Millisecond

	// newcomerSlots is the size of the table of ids that no connection has yet. To push an id out, a stranger must send about
	// that many full packets before the library has read the first.
	newcomerSlots = 4096
	// minInitialBytes is the least size of a datagram that begins a connection (RFC 9000, section 14.1).
	minInitialBytes = 1200
	maxConnIDBytes  = 20
	// maxIDs bounds the ids of one connection. It has at most eight, unless the peer has retired ones repeated.
	maxIDs = 32
)

// A packetGate decides which of a socket's packets the library is handed, and when. Only the socket's reader calls admits.
type packetGate struct {
	mu     sync.RWMutex
	queues map[quic.ConnectionID]*packetQueue

	// newcomers is made when the first stranger dials.
	newcomers *[newcomerSlots]newcomer
	seed      maphash.Seed
}

// A newcomer counts the packets to one connection id, which tag tells from the others that share its slot.
type newcomer struct{ tag, packets uint16 }

// admits reports whether a packet may be handed to the library. If its connection's queue is full, it first waits for room, if it may.
func (g *packetGate) admits(packet []byte, mayWait bool) bool {
	id, long, ok := destinationOf(packet)
	if !ok {
		return true
	}
	g.mu.RLock()
	q := g.queues[id]
	g.mu.RUnlock()
	switch {
	case q == nil:
		return g.admitsNewcomer(id, long && len(packet) >= minInitialBytes)
	case !q.established.Load():
		q.handshakePackets++
		return q.handshakePackets <= maxHandshakePackets
	}
	q.payloadBytes.Add(int64(max(0, len(packet)-packetOverhead)))
	waiting := q.waiting.Add(1)
	q.hold.noteArrived(len(packet))
	if waiting >= fullQueue && mayWait {
		q.awaitRoom()
	}
	return true
}

func (g *packetGate) admitsNewcomer(id quic.ConnectionID, mayBegin bool) bool {
	if g.newcomers == nil {
		g.newcomers = new([newcomerSlots]newcomer)
		g.seed = maphash.MakeSeed()
	}
	hash := maphash.Bytes(g.seed, id.Bytes())
	slot := &g.newcomers[hash%newcomerSlots]
	switch tag := uint16(hash >> 48); {
	case slot.tag == tag:
		slot.packets = min(slot.packets, maxFirstPackets) + 1
		return slot.packets <= maxFirstPackets
	case mayBegin:
		*slot = newcomer{tag: tag, packets: 1}
	}
	return true
}

// destinationOf returns the connection id that a packet is for, and whether its header is a long one (RFC 8999, section 5).
func destinationOf(packet []byte) (id quic.ConnectionID, long, ok bool) {
	const lengthOffset = 5
	start := 1
	length := connIDBytes
	if long = len(packet) > lengthOffset && packet[0]&0x80 != 0; long {
		start = lengthOffset + 1
		length = int(packet[lengthOffset])
	}
	if length > maxConnIDBytes || len(packet) < start+length {
		return id, false, false
	}
	return quic.ConnectionIDFromBytes(packet[start : start+length]), long, true
}

// A packetQueue stands for one connection's queue in the library. The zero value belongs to no gate, and does nothing.
type packetQueue struct {
	gate        *packetGate
	established atomic.Bool
	// handshakePackets counts the packets that have come before the connection was established. Only the socket's reader uses it.
	handshakePackets int
	waiting          atomic.Int32
	drained          chan struct{}
	// payloadBytes estimates the bytes that have arrived for the stream, in whatever order.
	payloadBytes atomic.Int64
	hold         ackHold
	// ids holds the connection's ids by their sequence numbers. Only the connection's own goroutine uses it.
	ids map[uint64]quic.ConnectionID
}

// diallersID stands in for a sequence number of the id that the dialler made up for its first packets.
const diallersID = 1 << 63

func (q *packetQueue) join(g *packetGate) {
	q.gate = g
	q.hold.wake = make(chan struct{}, 1)
	q.drained = make(chan struct{}, 1)
	q.ids = make(map[uint64]quic.ConnectionID)
}

func (q *packetQueue) awaitRoom() {
	for late := time.After(maxDrainWait); q.waiting.Load() > drainedQueue; {
		select {
		case <-q.drained:
		case <-late:
			// The count may be too high, so it starts again. If it was right, it is right again once the queue has been empty.
			q.waiting.Store(0)
		}
	}
}

// noteHandled records that the library has taken a packet off the queue.
func (q *packetQueue) noteHandled() {
	if q.waiting.Load() > 0 && q.waiting.Add(-1) == drainedQueue {
		select {
		case q.drained <- struct{}{}:
		default:
		}
	}
}

// noteSent learns the ids that a packet gives the peer. The library reports it before it leaves.
func (q *packetQueue) noteSent(packet *qlog.PacketSent) {
	q.hold.noteSent(&q.waiting)
	if packet.Header.PacketType == qlog.PacketTypeInitial {
		q.addID(0, packet.Header.SrcConnectionID)
	}
	for _, frame := range packet.Frames {
		if f, ok := frame.Frame.(*qlog.NewConnectionIDFrame); ok && len(q.ids) < maxIDs {
			q.addID(f.SequenceNumber, f.ConnectionID)
		}
	}
}

// noteReceived learns the dialler's first id, and forgets those that the peer has retired.
func (q *packetQueue) noteReceived(packet *qlog.PacketReceived) {
	q.noteHandled()
	if packet.Header.PacketType == qlog.PacketTypeInitial {
		q.addID(diallersID, packet.Header.DestConnectionID)
	}
	for _, frame := range packet.Frames {
		if f, ok := frame.Frame.(*qlog.RetireConnectionIDFrame); ok {
			q.removeID(f.SequenceNumber)
		}
	}
}

func (q *packetQueue) addID(number uint64, id quic.ConnectionID) {
	g := q.gate
	if _, known := q.ids[number]; known || g == nil {
		return
	}
	q.ids[number] = id
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.queues == nil {
		g.queues = make(map[quic.ConnectionID]*packetQueue)
	}
	g.queues[id] = q
}

func (q *packetQueue) removeID(number uint64) {
	id, known := q.ids[number]
	if !known {
		return
	}
	delete(q.ids, number)
	q.gate.mu.Lock()
	defer q.gate.mu.Unlock()
	if q.gate.queues[id] == q {
		delete(q.gate.queues, id)
	}
}

// leave forgets the ids of a connection that has ended.
func (q *packetQueue) leave() {
	for number := range q.ids {
		q.removeID(number)
	}
}
