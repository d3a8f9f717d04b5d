package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// maxGapTime is how long a frame may be missing while no lane delivers. A firewall has then probably forgotten its connection.
const maxGapTime = 6 * time.Second

var errLaneStalled = errors.New("one of the connection's lanes has stopped delivering")

func (b *bond) Read(data []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for ; b.arrived[b.nextIn] == nil || b.readable.isLate(); b.readable.Wait() {
		mayBring := func(c *carrier) bool { return !c.drained }
		switch {
		case b.readable.isLate():
			return 0, os.ErrDeadlineExceeded
		case b.err != nil:
			return 0, b.err
		case mayBring(b.first) || slices.ContainsFunc(b.lanes, mayBring):
		case len(b.arrived) > 0:
			return 0, io.ErrUnexpectedEOF
		default:
			return 0, io.EOF
		}
	}
	frame := b.arrived[b.nextIn]
	n := copy(data, frame.bytes)
	frame.bytes = frame.bytes[n:]
	b.heldBytes -= n
	if len(frame.bytes) == 0 {
		frame.release()
		delete(b.arrived, b.nextIn)
		b.nextIn++
		b.movedAt = time.Now()
		b.readable.Broadcast()
	}
	return n, nil
}

// receive reads a carrier until it ends.
func (b *bond) receive(c *carrier) {
	var err error
	for err == nil {
		err = b.receiveFrame(c)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	c.drained = true
	switch {
	case !errors.Is(err, io.EOF):
		b.fail(err)
	case c != b.first:
		b.retire(c)
	}
	b.readable.Broadcast()
}

func (b *bond) receiveFrame(c *carrier) error {
	var header [bondHeaderBytes]byte
	if _, err := io.ReadFull(c.Conn, header[:]); err != nil {
		return err
	}
	length := int(binary.BigEndian.Uint16(header[:]))
	number := binary.BigEndian.Uint32(header[2:])
	if length == 0 {
		b.onWish(int(min(number, maxBondLanes)))
		return nil
	}
	if err := b.awaitRoom(number, length); err != nil {
		return err
	}
	frame := newBondFrame(length)
	if _, err := io.ReadFull(c.Conn, frame.bytes); errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	c.used = true
	b.arrived[number] = frame
	b.totals.receivedBytes += int64(length)
	b.noteCarried(length)
	if number == b.nextIn {
		b.readable.Broadcast()
	}
	if c != b.first {
		b.movedAt = time.Now()
	}
	return nil
}

// checkGap breaks the bond if a frame stays missing while later ones are here. As long as lanes deliver, the path may only be slow.
// Short messages on the first connection show nothing, since they go on for ever.
func (b *bond) checkGap() {
	b.mu.Lock()
	defer b.mu.Unlock()
	next, hasBegun := b.arrived[b.nextIn]
	hasLater := len(b.arrived) > 1 || (len(b.arrived) == 1 && !hasBegun)
	switch left := maxGapTime - time.Since(b.movedAt); {
	case b.err != nil || !hasLater:
		b.gapTimer = nil
	case next != nil:
		b.gapTimer.Reset(maxGapTime)
	case left > 0:
		b.gapTimer.Reset(left)
	default:
		b.fail(errLaneStalled)
	}
}

// awaitRoom waits until a frame may be kept. The next one always may, and is never behind a later one on its carrier.
func (b *bond) awaitRoom(number uint32, length int) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for ; b.err == nil; b.readable.Wait() {
		ahead := int32(number - b.nextIn)
		if _, known := b.arrived[number]; known || ahead < 0 {
			return fmt.Errorf("%w: it sent a part of a stream twice", wire.ErrMalformed)
		}
		if fits := b.heldBytes+length <= b.windowBytes && len(b.arrived) < maxEarlyFrames; fits || ahead == 0 {
			if ahead > 0 && b.gapTimer == nil {
				b.movedAt = time.Now()
				b.gapTimer = time.AfterFunc(maxGapTime, b.checkGap)
			}
			if len(b.arrived) == 0 {
				b.movedAt = time.Now()
			}
			b.arrived[number] = nil
			b.heldBytes += length
			return nil
		}
	}
	return b.err
}
