package exchange

import (
	"math/bits"
	"slices"
	"sync"
)

// bufferPool recycles the buffers that chunks are read into and written from. It keeps them apart by size, because a peer
// that stalls holds on to its buffer, and must not get a large one for a short message. It is safe for concurrent use.
type bufferPool [bits.UintSize + 1]sync.Pool

// get returns an empty buffer that has room for some bytes, and for less than about twice as many.
func (p *bufferPool) get(bytes int) *[]byte {
	buf, ok := p[bits.Len(uint(bytes))].Get().(*[]byte)
	if !ok {
		buf = new([]byte)
	}
	*buf = slices.Grow((*buf)[:0], bytes)
	return buf
}

// put takes back a buffer that get has returned for the given size.
func (p *bufferPool) put(buf *[]byte, bytes int) { p[bits.Len(uint(bytes))].Put(buf) }
