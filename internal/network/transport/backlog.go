package transport

import (
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/datagram"
)

// A backlogClock tells for how long a socket's reader has not found the socket empty. That measures overload
// whatever its cause: too many requests, a lock that is held, or too little CPU. It is safe for concurrent use.
type backlogClock struct {
	// since is when the present run of full reads began, or nil if the last read emptied the socket.
	since atomic.Pointer[time.Time]
}

// noteRead is called only by the reader.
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

// maxRelieved is how many packets may wait for a reliefSender's goroutine. Further ones are sent by their callers.
const maxRelieved = 512

// A reliefSender sends on another goroutine while the socket's reader is behind. A tracker's reader sends its own
// answers, which is cheapest, but the kernel's share of that is as much work as all the rest of a request.
type reliefSender struct {
	socket  datagram.Socket
	backlog *backlogClock
	queue   chan *outgoing
	// spare holds the packets that have been sent, for their buffers.
	spare chan *outgoing
}

type outgoing struct {
	packet, control []byte
	to              netip.AddrPort
}

func newReliefSender(socket datagram.Socket, backlog *backlogClock) *reliefSender {
	return &reliefSender{socket, backlog, make(chan *outgoing, maxRelieved), make(chan *outgoing, maxRelieved)}
}

// WriteMsgUDPAddrPort implements [datagram.Socket]. It keeps control, which must not change.
func (r *reliefSender) WriteMsgUDPAddrPort(b, control []byte, to netip.AddrPort) (n, controlN int, err error) {
	relieve := len(r.queue) > 0 || r.backlog.since.Load() != nil // a packet should not pass those that wait
	if relieve && r.enqueue(b, control, to) {
		return len(b), len(control), nil
	}
	return r.socket.WriteMsgUDPAddrPort(b, control, to)
}

func (r *reliefSender) enqueue(b, control []byte, to netip.AddrPort) bool {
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

func (r *reliefSender) recycle(o *outgoing) {
	select {
	case r.spare <- o:
	default:
	}
}

// run sends what is queued, until done is closed.
func (r *reliefSender) run(done <-chan struct{}) {
	for {
		select {
		case o := <-r.queue:
			_, _, _ = r.socket.WriteMsgUDPAddrPort(o.packet, o.control, o.to) // or it is lost
			r.recycle(o)
		case <-done:
			return
		}
		if len(r.queue) == 0 && r.backlog.since.Load() != nil {
			time.Sleep(trackerPause) // more is coming, and waking for each packet would cost the reader what sending it does
		}
	}
}
