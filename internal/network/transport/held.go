package transport

import (
	"cmp"
	"time"
)

// These are about how much memory an idle stream takes, with what its user keeps for it.
const (
	idleSessionBytes = 16 << 10
	idleStreamBytes  = 64 << 10
)

// Hold adds to the memory that HeldBytes reports for the stream. A negative number takes that back.
func (p *Stream) Hold(bytes int) { cmp.Or(p.unpaced, p).held.Add(int64(bytes)) }

// HeldBytes estimates the memory that a stream from Sockets.Streams holds, and that would be freed if it were aborted.
func (p *Stream) HeldBytes() int64 {
	if session := p.Datagrams(); session != nil {
		return idleSessionBytes + p.held.Load() + int64(session.BufferedBytes())
	}
	return idleStreamBytes + p.held.Load() + p.Unread()
}

// Began returns when the handshake of a stream from Sockets.Streams ended.
func (p *Stream) Began() time.Time { return p.began }
