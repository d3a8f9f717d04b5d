package exchange

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// progressEvery is how often the scheduler hears of a message of chunks that is still arriving.
const progressEvery = time.Second

// A chunkReceiver is the part of a link that a chunkFrame reports to.
type chunkReceiver interface {
	expects(m *wire.Chunks, bytes int) (manifest.Slice, bool)
	noteArriving(ref manifest.Ref, bytes int)
	receiveChunks(*wire.Chunks) error
	close()
}

// A chunkFrame is the message of chunks that a link is reading. Nearly all arrive within a moment, and are verified in
// one go. Of one that takes longer, each chunk is verified and kept as it becomes whole.
type chunkFrame struct {
	link    chunkReceiver
	buffers *bufferPool
	slots   overlapSlots
	// storing verifies and keeps the previous message, while this one is read.
	storing overlap[error]
	arrival
}

// An arrival is the part of a chunkFrame that begins afresh with each message.
type arrival struct {
	// rest describes the chunks that have not been passed on yet. Their data begins at doneBytes in buf.
	rest       wire.Chunks
	buf        *[]byte
	doneBytes  int
	chunkBytes int
	// reportedBytes is how much of buf had arrived at reportedAt, when the scheduler was last told.
	reportedBytes int
	reportedAt    time.Time
}

// begin implements wire.Reader.Weights.
func (f *chunkFrame) begin(m *wire.Chunks, n int) ([]byte, error) {
	slice, ok := f.link.expects(m, n)
	if !ok {
		return nil, errUnasked
	}
	f.arrival = arrival{rest: *m, buf: f.buffers.get(n), chunkBytes: slice.ChunkBytes, reportedAt: time.Now()}
	*f.buf = (*f.buf)[:n]
	return *f.buf, nil
}

// advance implements wire.Reader.Progress.
func (f *chunkFrame) advance(h wire.Header, arrivedBytes int) error {
	if f.buf == nil || time.Since(f.reportedAt) < progressEvery {
		return nil
	}
	arrivedBytes -= h.FieldBytes
	f.link.noteArriving(f.rest.Ref, arrivedBytes-f.reportedBytes)
	f.reportedBytes = arrivedBytes
	f.reportedAt = time.Now()

	whole := f.rest
	whole.Count = (arrivedBytes - f.doneBytes) / f.chunkBytes
	if whole.Count == 0 {
		return nil
	}
	if err := f.settle(); err != nil {
		return err
	}
	whole.Data = (*f.buf)[f.doneBytes:][:whole.Count*f.chunkBytes]
	f.doneBytes += len(whole.Data)
	f.rest.First += whole.Count
	f.rest.Count -= whole.Count
	return f.link.receiveChunks(&whole)
}

// end passes on the last chunks, when all of the message has arrived. With a large message it only starts to.
func (f *chunkFrame) end() error {
	if err := f.settle(); err != nil {
		return err
	}
	buf := f.buf
	rest := f.rest
	rest.Data = (*buf)[f.doneBytes:]
	f.buf = nil
	store := func() error {
		defer f.buffers.put(buf, len(*buf))
		return f.link.receiveChunks(&rest)
	}
	if !f.slots.take(len(rest.Data)) {
		return store()
	}
	f.storing.start(func() error {
		defer f.slots.release()
		err := store()
		if err != nil {
			f.link.close() // That ends the reader's wait for the next message, and it then learns of the error.
		}
		return err
	})
	return nil
}

// settle waits until the messages that have ended have been passed on, and returns the error of that.
func (f *chunkFrame) settle() error { return f.storing.wait() }

// noteHeldUp tells the scheduler how much the link has carried, and which neighbours are sending bytes that cannot be
// read yet. A link that is flooded loses so many packets that hardly any arrive in order. It runs under the lock.
func (x *Exchange) noteHeldUp() {
	if x.cfg.Store == nil || time.Since(x.heldUpNotedAt) < progressEvery {
		return
	}
	x.heldUpNotedAt = time.Now()
	_, received := x.WireBytes()
	x.sched.Carried(received)
	for _, l := range x.links {
		unread := l.conn.Unread()
		if weightsKeepComing(l.unread, unread) {
			x.sched.HeldUp(l.id, unread)
		}
		l.unread = unread
	}
}

// weightsKeepComing reports whether a neighbour is still sending weights, by how many of its bytes could not be read at two looks.
// Answers to pings pile up behind a gap too. If they counted, a connection whose gap is never filled would never be given up.
func weightsKeepComing(unreadBefore, unreadNow int64) bool {
	const (
		// minUnreadBytes is more than a few control messages behind one lost packet.
		minUnreadBytes = 4 << 10
		// minChangeBytes is less than one packet of weights, and more than the answers to pings between two looks.
		minChangeBytes = 512
	)
	return unreadNow > minUnreadBytes && max(unreadNow-unreadBefore, unreadBefore-unreadNow) >= minChangeBytes
}
