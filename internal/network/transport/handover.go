package transport

import (
	"sync/atomic"
	"time"
)

// A handover lets a socket's reader wait until QUIC's connections have caught up with the packets that it has handed them.
// It is safe for concurrent use.
type handover struct {
	// waiting is about how many packets the connections have yet to handle.
	waiting atomic.Int64
	// caughtUp has a value once that has fallen to fewPackets.
	caughtUp chan struct{}
}

// fewPackets may still be waiting when the reader goes on. With maxRun more, they fit in one connection's queue.
const fewPackets = 64

func newHandover() *handover { return &handover{caughtUp: make(chan struct{}, 1)} }

// handed counts packets that the reader gives to QUIC.
func (h *handover) handed(packets int) { h.waiting.Add(int64(packets)) }

// handled counts a packet that a connection has dealt with.
func (h *handover) handled() {
	if h.waiting.Add(-1) == fewPackets {
		select {
		case h.caughtUp <- struct{}{}:
		default:
		}
	}
}

// await returns when few packets are waiting, or after a time. A packet that QUIC discards is never handled,
// so then the count begins afresh.
func (h *handover) await(limit time.Duration) {
	select {
	case <-h.caughtUp:
	default:
	}
	switch waiting := h.waiting.Load(); {
	case waiting < 0:
		h.waiting.Store(0)
	case waiting > fewPackets:
		select {
		case <-h.caughtUp:
		case <-time.After(limit):
			h.waiting.Store(0)
		}
	}
}
