package webseed

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// maxRequestBytes bounds what must be read before a connection is free for something more urgent.
	maxRequestBytes = 8 << 20
	// maxPieceBytes is the least that a paced request takes: 13 ms of a slow downlink.
	maxPieceBytes = 32 << 10
	// Asks come a few chunks at a time. While the link has enough on its way, they are held for at most this long,
	// so that the next ones can join them in one request.
	demandHold = 20 * time.Millisecond
	otherHold  = 150 * time.Millisecond
)

type chunkID struct{ slice, number int }

// chunk is a chunk that has been asked for. It may lie across several tensors, and so come in several pieces.
type chunk struct {
	chunkID
	class   wire.Class
	asked   time.Time
	held    time.Duration
	bytes   int
	missing int    // bytes that have not landed
	data    []byte // nil until one of its pieces is requested
	pieces  []*piece
}

// piece is a part of a chunk that lies in one range of a file.
type piece struct {
	manifest.Extent
	chunk   *chunk
	at      int // in the chunk
	waiting bool
}

func (p *piece) buffer() []byte { return p.chunk.data[p.at:][:p.Length] }
func (p *piece) start() place   { return place{p.File, p.Offset} }
func (p *piece) end() place     { return place{p.File, p.Offset + p.Length} }

type place struct {
	file   int
	offset int64
}

// request is pieces that lie end to end.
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

	waiting        []*piece // in the order of asking; it may still list some that have ceased to wait
	byStart, byEnd map[place]*piece
	waitingBytes   int64

	requests    int // under way
	flyingBytes int64
	pace        pace
}

func newQueue(layout *manifest.Layout) queue {
	return queue{layout: layout, chunks: map[chunkID]*chunk{}, byStart: map[place]*piece{}, byEnd: map[place]*piece{}}
}

// ask adds chunks, and gives those of the slice that are still waiting the new class.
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
			c.pieces, q.waiting = append(c.pieces, p), append(q.waiting, p)
			q.byStart[p.start()], q.byEnd[p.end()] = p, p
			q.waitingBytes += length
			at, offset = at+int(length), offset+length
		}
		offset = max(offset-e.Length, 0)
	}
}

func (q *queue) cancel(slice int, chunks manifest.ChunkSet) {
	for id, c := range q.chunks {
		if id.slice == slice && chunks.Has(id.number) && c.data == nil {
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

// takeDue returns the requests to make now, and how long it is until more may be due.
func (q *queue) takeDue(now time.Time) (due []request, wait time.Duration) {
	flushing := 2*q.waitingBytes >= q.flyingBytes
	for q.requests < httprange.MaxRequests && q.waitingBytes > 0 {
		mostBytes, wait := q.pace.allows(now)
		if mostBytes == 0 {
			return due, wait
		}
		q.waiting = slices.DeleteFunc(q.waiting, func(p *piece) bool { return !p.waiting })
		first := slices.MinFunc(q.waiting, func(a, b *piece) int { return int(a.chunk.class) - int(b.chunk.class) })
		hold := otherHold
		if first.chunk.class == wire.ClassDemand {
			hold = demandHold
		}
		if wait := hold - now.Sub(first.chunk.asked); wait > 0 && !flushing && q.waitingBytes < mostBytes {
			return due, wait
		}
		due = append(due, q.takeAround(first, mostBytes, now))
	}
	return due, time.Hour
}

// takeAround makes a request of a piece and its waiting neighbours in the file.
func (q *queue) takeAround(p *piece, mostBytes int64, now time.Time) (r request) {
	for bytes := p.Length; q.byEnd[p.start()] != nil && bytes < mostBytes/2; bytes += p.Length {
		p = q.byEnd[p.start()]
	}
	for bytes := int64(0); p != nil && bytes < mostBytes; p = q.byStart[p.end()] {
		q.unqueue(p)
		if c := p.chunk; c.data == nil {
			c.data, c.held = make([]byte, c.bytes), now.Sub(c.asked)
		}
		r, bytes = append(r, p), bytes+p.Length
	}
	q.requests++
	q.flyingBytes += r.extent().Length
	q.pace.charge(r.extent().Length)
	return r
}

// land notes that a piece has been read, and reports whether its chunk is now whole.
func (q *queue) land(p *piece) bool {
	c := p.chunk
	q.flyingBytes -= p.Length
	c.missing -= int(p.Length)
	if c.missing == 0 {
		q.forget(c)
	}
	return c.missing == 0
}

// end notes that a request is over without the rest of its pieces, and returns the chunks that therefore fail, by slice.
func (q *queue) end(rest request) map[int]manifest.ChunkSet {
	q.requests--
	failed := make(map[int]manifest.ChunkSet)
	for _, p := range rest {
		q.flyingBytes -= p.Length
		if c := p.chunk; q.chunks[c.chunkID] == c {
			q.forget(c)
			failed[c.slice] = failed[c.slice].Union(manifest.ChunkRange(c.number, 1))
		}
	}
	return failed
}
