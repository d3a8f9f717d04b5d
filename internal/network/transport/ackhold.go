package transport

import (
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

// The library acknowledges every second packet, and has no setting for that. The acknowledgements of a download from many slow
// senders then take a fifth of a thin uplink. It does acknowledge all the packets that it finds in its queue at once.
// So in the middle of a long message the connection's goroutine is kept waiting, while more packets gather there.

// minBulkBytes is the least size of a packet that is taken to be followed by more. A shorter one ends a message.
const minBulkBytes = quicPacketBytes - 64

// An ackHold delays one connection's acknowledgements, by as much as the sender's governor allows for.
type ackHold struct {
	// on means that the governor wants acknowledgements delayed.
	on atomic.Bool
	// due means that something must not wait, and lasts until the next packet is sent.
	due  atomic.Bool
	wake chan struct{}
	// writing means that a write to the stream is in progress.
	writing atomic.Bool
	// arrived counts the packets that have come since one was last sent.
	arrived atomic.Int32

	// Only the connection's own goroutine uses timer.
	timer *time.Timer
}

// noteArrived takes the size of a packet that is about to join the connection's queue.
func (h *ackHold) noteArrived(bytes int) {
	if h.arrived.Add(1) >= governor.AckEveryPackets || bytes < minBulkBytes {
		h.release()
	}
}

// release ends any wait, and begins none until a packet has been sent.
func (h *ackHold) release() {
	if !h.due.Swap(true) {
		select {
		case h.wake <- struct{}{}:
		default:
		}
	}
}

// beginWrite and endWrite enclose a write to the stream, which needs the connection's goroutine, and may return before that has sent all.
func (h *ackHold) beginWrite() {
	h.writing.Store(true)
	h.release()
}

func (h *ackHold) endWrite() {
	h.writing.Store(false)
	h.release()
}

// noteSent lets the next wait begin, unless there is still something to send or to handle.
func (h *ackHold) noteSent(queued *atomic.Int32) {
	h.arrived.Store(0)
	h.due.Store(false)
	if h.writing.Load() || queued.Load() > 0 {
		h.due.Store(true)
	}
}

// wait is called after a packet has been handled. It returns when the library is to go on.
func (h *ackHold) wait() {
	if h.due.Load() || !h.on.Load() {
		return
	}
	if h.timer == nil {
		h.timer = time.NewTimer(governor.AckDelay)
	}
	h.timer.Reset(governor.AckDelay)
	for !h.due.Load() {
		select {
		case <-h.wake:
		case <-h.timer.C:
			h.due.Store(true)
		}
	}
	h.timer.Stop()
}
