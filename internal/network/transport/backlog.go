package transport

import (
	"sync/atomic"
	"time"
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
