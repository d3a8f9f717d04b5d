package webseed

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// maxRequestBytes bounds one request, because all of its response must be read before the connection can take something more urgent.
	maxRequestBytes = 8 << 20
	// maxPieceBytes is the size of the largest piece into which a chunk is split for requests to a web server, and so about that of
	// the smallest paced request. It takes 13 ms on a slow downlink.
	maxPieceBytes = 32 << 10
	// demandHold is how long a chat's request for chunks may be held back, so that later ones can join it in one HTTP request. They
	// come a few chunks at a time, and are held only while enough is in flight to keep the link busy.
	demandHold = 20 * time.Millisecond
	// otherHold is how long a request for chunks that no chat waits for may be held back, so that later ones can join it in one
	// HTTP request.
	otherHold = 150 * time.Millisecond
)

type chunkID struct{ slice, number int }

// chunk is a chunk that has been asked for. It may lie across several tensors, and so come in several pieces.
type chunk struct {
	chunkID
	class wire.Class
	asked time.Time
	held  time.Duration
	bytes int
	// missing counts the chunk's bytes that have not arrived yet.
	missing int
	// data is the buffer that the chunk is read into. It is nil until one of the chunk's pieces is requested.
	data   []byte
	pieces []*piece
}

// piece is a part of a chunk that lies in one range of a file.
type piece struct {
	manifest.Extent
	chunk *chunk
	// at is the offset of the piece within its chunk.
	at      int
	waiting bool
}

func (p *piece) buffer() []byte      { return p.chunk.data[p.at:][:p.Length] }
func (p *piece) start() filePosition { return filePosition{p.File, p.Offset} }
func (p *piece) end() filePosition   { return filePosition{p.File, p.Offset + p.Length} }

type filePosition struct {
	file   int
	offset int64
}

// request is a run of pieces that are adjacent in one file, and so can be fetched as one range.
type request []*piece

func (r request) extent() manifest.Extent {
	e := r[0].Extent
	e.Length = r[len(r)-1].end().offset - e.Offset
	return e
}

// queue decides which ranges to request, and when. It does no I/O.
type queue struct {
	layout *manifest.Layout
	chunks map[chunkID]*chunk

	// waiting lists the pieces that have not been requested yet, the oldest first. Pieces that were requested or cancelled are removed lazily.
	waiting        []*piece
	byStart, byEnd map[filePosition]*piece
	waitingBytes   int64

	// requests counts the requests that are in flight.
	requests int
	// maxRequests is how many requests the server takes at a time.
	maxRequests   int
	inFlightBytes int64
	pace          pace
	// wastedBytes counts what had arrived of the chunks that have failed.
	wastedBytes int
}

func newQueue(layout *manifest.Layout) queue {
	return queue{layout: layout, maxRequests: httprange.MaxRequests, chunks: map[chunkID]*chunk{}, byStart: map[filePosition]*piece{}, byEnd: map[filePosition]*piece{}}
}

// ask queues some chunks of a slice to be fetched from the web server. Any chunks of that slice that were queued before take the
// new priority class too.
func (q *queue) ask(slice int, chunks manifest.ChunkSet, class wire.Class, now time.Time) {
	if q.waitingBytes == 0 {
		q.pace.saveAtMost(0, now)
	}
	shape := manifest.Slice{Bytes: q.layout.SliceBytes(slice), ChunkBytes: q.layout.ChunkBytes()}
	extents := q.layout.Extents(slice)
	for number := range shape.Chunks() {
		id := chunkID{slice, number}
		if c := q.chunks[id]; c != nil {
			c.class = class
		} else if chunks.Has(number) {
			offset, length := shape.Span(number, 1)
			q.add(&chunk{chunkID: id, class: class, asked: now, bytes: length, missing: length}, extents, int64(offset))
		}
	}
}

// add queues the pieces of a chunk that begins at offset within extents.
func (q *queue) add(c *chunk, extents []manifest.Extent, offset int64) {
	q.chunks[c.chunkID] = c
	at := 0
	for _, e := range extents {
		for offset < e.Length && at < c.bytes {
			length := min(e.Length-offset, int64(c.bytes-at), maxPieceBytes)
			p := &piece{Extent: manifest.Extent{File: e.File, Offset: e.Offset + offset, Length: length}, chunk: c, at: at, waiting: true}
			c.pieces = append(c.pieces, p)
			q.waiting = append(q.waiting, p)
			q.byStart[p.start()] = p
			q.byEnd[p.end()] = p
			q.waitingBytes += length
			at += int(length)
			offset += length
		}
		offset = max(offset-e.Length, 0)
	}
}

func (q *queue) cancel(slice int, chunks manifest.ChunkSet) {
	for id, c := range q.chunks {
		cancelled := id.slice == slice && chunks.Has(id.number)
		if cancelled && c.data == nil {
			q.forget(c)
		}
	}
}

func (q *queue) forget(c *chunk) {
	delete(q.chunks, c.chunkID)
	for _, p := range c.pieces {
		q.unqueue(p)
	}
}

func (q *queue) unqueue(p *piece) {
	if p.waiting {
		p.waiting = false
		q.waitingBytes -= p.Length
		delete(q.byStart, p.start())
		delete(q.byEnd, p.end())
	}
}

// takeDue returns the requests to make now, and how long to wait before calling it again.
func (q *queue) takeDue(now time.Time) (due []request, wait time.Duration) {
	linkRunsDry := 2*q.waitingBytes >= q.inFlightBytes
	for q.requests < q.maxRequests && q.waitingBytes > 0 {
		maxBytes, wait := q.pace.allows(now)
		if maxBytes == 0 {
			return due, wait
		}
		q.waiting = slices.DeleteFunc(q.waiting, func(p *piece) bool { return !p.waiting })
		first := slices.MinFunc(q.waiting, func(a, b *piece) int { return int(a.chunk.class) - int(b.chunk.class) })
		hold := otherHold
		if first.chunk.class == wire.ClassDemand {
			hold = demandHold
		}
		worthHolding := !linkRunsDry && q.waitingBytes < maxBytes
		if wait := hold - now.Sub(first.chunk.asked); wait > 0 && worthHolding {
			return due, wait
		}
		due = append(due, q.takeAround(first, maxBytes, now))
	}
	return due, time.Hour
}

// takeAround makes one request, of about maxBytes at most, out of a piece and the waiting pieces that are adjacent to it in the file.
func (q *queue) takeAround(p *piece, maxBytes int64, now time.Time) (r request) {
	for bytes := p.Length; q.byEnd[p.start()] != nil && bytes < maxBytes/2; bytes += p.Length {
		p = q.byEnd[p.start()]
	}
	for bytes := int64(0); p != nil && bytes < maxBytes; p = q.byStart[p.end()] {
		q.unqueue(p)
		if c := p.chunk; c.data == nil {
			c.data = make([]byte, c.bytes)
			c.held = now.Sub(c.asked)
		}
		r = append(r, p)
		bytes += p.Length
	}
	q.requests++
	q.inFlightBytes += r.extent().Length
	q.pace.charge(r.extent().Length)
	return r
}

// received notes that a piece has been read, and reports whether its chunk is now whole.
func (q *queue) received(p *piece) bool {
	c := p.chunk
	q.inFlightBytes -= p.Length
	c.missing -= int(p.Length)
	if c.missing == 0 {
		q.forget(c)
	}
	return c.missing == 0
}

// end notes that a request is over, with the pieces in rest undelivered. It returns the chunks that therefore fail, by slice.
func (q *queue) end(rest request) map[int]manifest.ChunkSet {
	q.requests--
	failed := make(map[int]manifest.ChunkSet)
	for _, p := range rest {
		q.inFlightBytes -= p.Length
		if c := p.chunk; q.chunks[c.chunkID] == c {
			q.forget(c)
			q.wastedBytes += c.bytes - c.missing
			failed[c.slice] = failed[c.slice].Union(manifest.ChunkRange(c.number, 1))
		}
	}
	return failed
}
