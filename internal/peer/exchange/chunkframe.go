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
}

// A chunkFrame is the message of chunks that a link is reading. Nearly all arrive within a moment, and are verified in
// one go. Of one that takes longer, each chunk is verified and kept as it becomes whole.
type chunkFrame struct {
	link    chunkReceiver
	buffers *bufferPool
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
	*f = chunkFrame{link: f.link, buffers: f.buffers, rest: *m, buf: f.buffers.get(n), chunkBytes: slice.ChunkBytes, reportedAt: time.Now()}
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
	whole.Data = (*f.buf)[f.doneBytes:][:whole.Count*f.chunkBytes]
	f.doneBytes += len(whole.Data)
	f.rest.First += whole.Count
	f.rest.Count -= whole.Count
	return f.link.receiveChunks(&whole)
}

// end passes on the last chunks, when all of the message has arrived.
func (f *chunkFrame) end() error {
	buf := f.buf
	defer f.buffers.put(buf, len(*buf))
	rest := f.rest
	rest.Data = (*buf)[f.doneBytes:]
	f.buf = nil
	return f.link.receiveChunks(&rest)
}

// noteHeldUp tells the scheduler how much the link has carried, and which neighbours are sending bytes that cannot be
// read yet. A link that is flooded loses so many packets that hardly any arrive in order. It runs under the lock.
func (x *Exchange) noteHeldUp() {
	// minUnreadBytes is more than a few control messages behind one lost packet.
	const minUnreadBytes = 4 << 10
	if x.cfg.Store == nil || time.Since(x.heldUpNotedAt) < progressEvery {
		return
	}
	x.heldUpNotedAt = time.Now()
	_, received := x.WireBytes()
	x.sched.Carried(received)
	for _, l := range x.links {
		unread := l.conn.Unread()
		if unread > minUnreadBytes && unread != l.unread {
			x.sched.HeldUp(l.id, unread)
		}
		l.unread = unread
	}
}
