package transport

import (
	"encoding/binary"
	"net"
	"os"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

func (b *bond) Write(data []byte) (written int, _ error) {
	for written < len(data) {
		c, number, length, err := b.awaitCarrier(len(data)-written, len(data) < tcpPayloadBytes/2)
		if err != nil {
			return written, err
		}
		frame := newBondFrame(bondHeaderBytes + length)
		putBondHeader(frame.bytes, length, number)
		written += copy(frame.bytes[bondHeaderBytes:], data[written:])
		go b.send(c, frame)
	}
	return written, nil
}

func putBondHeader(frame []byte, length int, number uint32) {
	binary.BigEndian.PutUint16(frame, uint16(length))
	binary.BigEndian.PutUint32(frame[2:], number)
}

// awaitCarrier reserves a carrier for the next frame of a write, and returns that frame's number and length.
func (b *bond) awaitCarrier(leftBytes int, isShort bool) (_ *carrier, number uint32, length int, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for {
		switch {
		case b.err != nil:
			return nil, 0, 0, b.err
		case b.finished:
			return nil, 0, 0, net.ErrClosed
		case b.writable.isLate():
			return nil, 0, 0, os.ErrDeadlineExceeded
		}
		if c := b.freeCarrier(isShort); c != nil {
			c.busy = true
			c.used = true
			length = min(leftBytes, b.frameBytes)
			b.totals.sentBytes += int64(length)
			b.noteCarried(length)
			b.nextOut++
			return c, b.nextOut - 1, length, nil
		}
		b.blockedSince = time.Now()
		b.writable.Wait()
		b.noteHeldAlone()
		b.totals.blocked += time.Since(b.blockedSince)
		b.blockedSince = time.Time{}
	}
}

func (b *bond) noteHeldAlone() {
	isHeld := !b.blockedSince.IsZero() && time.Since(b.blockedSince) > governor.Beat
	if isHeld && len(b.lanes) == 0 && time.Since(b.heldAloneAt) > untimedEvery {
		b.heldAloneAt = time.Now()
	}
}

// vet returns a probe as it is to be sent. Until the first lanes have come, it waits behind weights for TCP's window, which would be
// taken for a queue in the link. So it then bears a time that measures nothing. A bond that gets no lane soon must be measured even so.
func (b *bond) vet(m governor.Probe) governor.Probe {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.noteHeldAlone()
	if len(b.lanes) > 0 || time.Since(b.heldAloneAt) > wishPatience {
		return m
	}
	return untimed(m)
}

// freeCarrier returns a carrier that can take a frame, or nil. Lanes take turns, so that each stays within its window if it can.
// The first connection is left to probes and short messages, since probes would measure its queue, unless there is no lane.
func (b *bond) freeCarrier(isShort bool) *carrier {
	if isShort && !b.first.busy {
		return b.first
	}
	hasLanes := false
	for i, c := range b.lanes {
		if !c.retired && !c.busy {
			b.lanes = append(slices.Delete(b.lanes, i, i+1), c)
			return c
		}
		hasLanes = hasLanes || !c.retired
	}
	if hasLanes || b.first.busy {
		return nil
	}
	return b.first
}

func (b *bond) send(c *carrier, frame *bondFrame) {
	_, err := c.Conn.Write(frame.bytes)
	frame.release()
	b.mu.Lock()
	defer b.mu.Unlock()
	c.busy = false
	if err != nil {
		b.fail(err)
	}
	b.closeIfRetired(c)
	b.writable.Broadcast()
}

// wish asks the peer to dial lanes until there are so many. It does not block.
func (b *bond) wish(lanes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.wishing {
		return
	}
	b.wishing = true
	go func() {
		var header [bondHeaderBytes]byte
		putBondHeader(header[:], 0, uint32(lanes))
		_, _ = b.Conn.Write(header[:]) // If the connection is broken, its reader says so.
		b.mu.Lock()
		defer b.mu.Unlock()
		b.wishing = false
	}()
}
