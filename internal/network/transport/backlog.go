package transport

import (
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/datagram"
)

// A backlogClock measures for how long a socket's receive queue has not been empty. That shows overload whatever its
// cause: too many requests, a lock that is held, or too little CPU. It is safe for concurrent use.
type backlogClock struct {
	// since is when the reader began to find packets always waiting, or nil if the last read emptied the socket.
	since atomic.Pointer[time.Time]
}

// noteRead records whether a read emptied the socket. Only the socket's reader calls it.
func (b *backlogClock) noteRead(emptied bool) {
	switch behind := b.since.Load() != nil; {
	case emptied && behind:
		b.since.Store(nil)
	case !emptied && !behind:
		b.since.Store(new(time.Now()))
	}
}

func (b *backlogClock) age() time.Duration {
	if since := b.since.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// Backlog returns for how long packets have been waiting in the UDP socket without a break.
func (s *Sockets) Backlog() time.Duration { return s.socket.backlog.age() }

// maxOffloaded is how many packets may wait for an offloadSender's goroutine. Further ones are sent by their callers.
const maxOffloaded = 512

// An offloadSender sends packets on another goroutine while the socket's reader is behind. Normally a tracker's reader
// sends its own answers, which is cheapest, but sending is half of the work of a request.
type offloadSender struct {
	socket  datagram.Socket
	backlog *backlogClock
	queue   chan *outgoing
	// spare holds packets that have been sent, so that their buffers can be reused.
	spare chan *outgoing
}

type outgoing struct {
	packet, control []byte
	to              netip.AddrPort
}

func newOffloadSender(socket datagram.Socket, backlog *backlogClock) *offloadSender {
	return &offloadSender{socket, backlog, make(chan *outgoing, maxOffloaded), make(chan *outgoing, maxOffloaded)}
}

// WriteMsgUDPAddrPort implements [datagram.Socket]. It keeps control, which must not change.
func (r *offloadSender) WriteMsgUDPAddrPort(b, control []byte, to netip.AddrPort) (n, controlN int, err error) {
	// While any packet is queued, later ones are queued too, to keep them in order.
	offload := len(r.queue) > 0 || r.backlog.since.Load() != nil
	if offload && r.enqueue(b, control, to) {
		return len(b), len(control), nil
	}
	return r.socket.WriteMsgUDPAddrPort(b, control, to)
}

func (r *offloadSender) enqueue(b, control []byte, to netip.AddrPort) bool {
	var o *outgoing
	select {
	case o = <-r.spare:
	default:
		o = new(outgoing)
	}
	*o = outgoing{append(o.packet[:0], b...), control, to}
	select {
	case r.queue <- o:
		return true
	default:
		r.recycle(o)
		return false
	}
}

func (r *offloadSender) recycle(o *outgoing) {
	select {
	case r.spare <- o:
	default:
	}
}

// run sends what is queued, until done is closed.
func (r *offloadSender) run(done <-chan struct{}) {
	for {
		select {
		case o := <-r.queue:
			// A packet that cannot be sent is treated as lost, and the peer asks again.
			_, _, _ = r.socket.WriteMsgUDPAddrPort(o.packet, o.control, o.to)
			r.recycle(o)
		case <-done:
			return
		}
		if len(r.queue) == 0 && r.backlog.since.Load() != nil {
			// Let more packets gather, because waking this goroutine for each
			// would cost the reader as much as sending it.
			time.Sleep(trackerPause)
		}
	}
}
