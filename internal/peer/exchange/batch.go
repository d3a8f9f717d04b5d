package exchange

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// headerBytes is more than a frame of chunks or hashes has before its data.
const headerBytes = 64

// chunkReader is where a batch is read from: the store, or memory.
type chunkReader interface {
	Hashes(manifest.Slice) (manifest.ChunkHashes, error)
	ReadChunks(slice manifest.Slice, first, count int, buf []byte) ([]byte, error)
}

// batch is a group of chunks that is queued for a peer. The chunks are read from the disk only just before they are written, which bounds the memory in use.
type batch struct {
	ask   wire.Ask
	asked time.Time
	slice manifest.Slice
	from  chunkReader
}

// maxBytes returns a bound on the size of the frames that carry the batch.
func (b *batch) maxBytes() int {
	bytes := min(b.ask.Chunks.Len()*b.slice.ChunkBytes, b.slice.Bytes) + b.ask.Chunks.Len()*headerBytes
	if b.ask.Hashes {
		bytes += headerBytes + b.slice.Chunks()*len(manifest.Hash{})
	}
	return bytes
}

// A batchEncoder turns a batch into frames, one run of consecutive chunks at a time. The store verifies what it reads, so chunks
// that were damaged on this disk are never sent.
type batchEncoder struct {
	// batch's ask has the chunks that are not in frames yet.
	batch
	frames []byte
	// run is the next run, which has been read and is not in frames yet. It is empty at the end, and after an error.
	run wire.Chunks
	err error
	// release gives back the memory of frames.
	release func()
}

// encode reads a batch's hashes and its first run, which is usually all of it. Their frames will follow the given ones.
func (b *batch) encode(frames []byte, buffers *bufferPool) *batchEncoder {
	bytes := len(frames) + b.maxBytes()
	buf := buffers.get(bytes)
	e := &batchEncoder{batch: *b, frames: append(*buf, frames...), release: func() { buffers.put(buf, bytes) }}
	if b.ask.Hashes {
		var hashes manifest.ChunkHashes
		if hashes, e.err = b.from.Hashes(b.slice); e.err != nil {
			return e
		}
		e.frames = wire.Append(e.frames, &wire.Hashes{Ref: b.ask.Ref, Data: hashes.Bytes()})
	}
	e.readRun()
	return e
}

func (e *batchEncoder) readRun() {
	e.run = wire.Chunks{}
	if e.ask.Chunks.Empty() {
		return
	}
	run := wire.Chunks{Ref: e.ask.Ref}
	run.First, run.Count = e.ask.Chunks.NextRun(0, manifest.MaxChunks)
	if run.Data, e.err = e.from.ReadChunks(e.slice, run.First, run.Count, roomForChunks(e.frames)); e.err == nil {
		e.run = run
	}
}

// advance adds the run to the frames, and reads the next.
func (e *batchEncoder) advance() {
	// The time for which this node says that it held the request (HeldMs) includes the wait behind earlier batches. The
	// requester would otherwise mistake that wait for a long round trip, and ask this node for more, at the cost of its other
	// sources.
	e.run.HeldMs = int(time.Since(e.asked).Milliseconds())
	e.frames = appendChunks(e.frames, &e.run)
	e.ask.Chunks = e.ask.Chunks.Minus(e.run.Set())
	e.readRun()
}

// roomForChunks returns the spare memory of frames into which chunks should be read, so that appendChunks need not copy them.
func roomForChunks(frames []byte) []byte {
	return slices.Grow(frames, headerBytes)[:len(frames)+headerBytes][len(frames)+headerBytes:]
}

// appendChunks is like wire.Append. But if m's data is in roomForChunks(frames), and is the longer of the two,
// it moves the frames up to the data, and not the data down to the frames.
func appendChunks(frames []byte, m *wire.Chunks) []byte {
	head := wire.AppendHead(make([]byte, 0, headerBytes), m)
	inPlace := len(m.Data) > 0 && cap(frames) > len(frames)+headerBytes && &m.Data[0] == &roomForChunks(frames)[:1][0]
	if !inPlace || len(m.Data) < len(frames) {
		return append(append(frames, head...), m.Data...)
	}
	dataAt := len(frames) + headerBytes
	moved := frames[headerBytes-len(head) : dataAt+len(m.Data)]
	copy(moved, frames)
	copy(moved[len(frames):], head)
	return moved
}
