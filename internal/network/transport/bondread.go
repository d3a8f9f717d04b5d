package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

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
	return nil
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
			b.arrived[number] = nil
			b.heldBytes += length
			return nil
		}
	}
	return b.err
}
