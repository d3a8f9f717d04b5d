//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// aheadReaders is how many parts of experts are being read or verified at once. With more, a wrong guess would hold up the
// disk for longer.
const aheadReaders = 4

// A readAhead reads experts from the disk and verifies them in the background, so that the disk works while the model
// computes. It has buffers of its own, so a wrong guess evicts nothing, and no unverified byte is in the arena meanwhile.
// See journal/reading-ahead.md.
type readAhead struct {
	// staged holds the experts that were last asked for, by their slices.
	staged map[int]*stagedExpert
	// retired holds earlier ones, whose buffers can be used again once no reader has them.
	retired []*stagedExpert
	// bufferBytes is the size of all the buffers.
	bufferBytes int64

	mu sync.Mutex
	// changed tells that an expert has no reader any more.
	changed sync.Cond
	queue   []*stagedExpert
	readers int
}

// A stagedExpert is an expert that is being read, a part at a time.
type stagedExpert struct {
	location manifest.Location
	buffer   []byte

	// readAhead.mu guards the fields below.

	// nextChunk is the first chunk that no reader has taken, and reading counts the readers that have a part.
	nextChunk, reading int
	err                error
}

func (s *stagedExpert) allTaken() bool { return s.nextChunk >= s.location.Slice.Chunks() }

func newReadAhead() *readAhead {
	r := new(readAhead)
	r.changed.L = &r.mu
	return r
}

// start begins to read some experts in the given order, and gives up any others. It leaves out those that have no location.
func (r *readAhead) start(wanted []int, locations map[int]manifest.Location) {
	r.mu.Lock()
	defer r.mu.Unlock()
	earlier := r.staged
	for slice, s := range earlier {
		if !slices.Contains(wanted, slice) || s.err != nil {
			r.retired = append(r.retired, s)
			delete(earlier, slice)
		}
	}
	r.staged = make(map[int]*stagedExpert)
	r.queue = nil
	for _, slice := range wanted {
		s := earlier[slice]
		if location, ok := locations[slice]; ok && s == nil {
			s = r.stage(location)
		}
		if s != nil {
			r.staged[slice] = s
			r.queue = append(r.queue, s)
		}
	}
	for ; r.queue != nil && r.readers < aheadReaders; r.readers++ {
		go r.read()
	}
}

// stage returns nil if there is no memory for the expert.
func (r *readAhead) stage(location manifest.Location) *stagedExpert {
	size := location.Slice.Bytes
	if i := slices.IndexFunc(r.retired, func(s *stagedExpert) bool { return s.reading == 0 && cap(s.buffer) >= size }); i >= 0 {
		buffer := r.retired[i].buffer[:size]
		r.retired = slices.Delete(r.retired, i, i+1)
		return &stagedExpert{location: location, buffer: buffer}
	}
	space, err := reserve(roundUp(size, hugePageBytes) + hugePageBytes)
	if err != nil || commit(space) != nil {
		return nil
	}
	buffer := space[-addressOf(space)%hugePageBytes:][:size:size]
	preferHugePages(buffer)
	r.bufferBytes += int64(size)
	return &stagedExpert{location: location, buffer: buffer}
}

// read reads parts until the queue is empty.
func (r *readAhead) read() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for {
		r.queue = slices.DeleteFunc(r.queue, (*stagedExpert).allTaken)
		if len(r.queue) == 0 {
			r.readers--
			return
		}
		s := r.queue[0]
		first := s.nextChunk
		count := max(manifest.UncachedStepBytes/s.location.Slice.ChunkBytes, 1)
		s.nextChunk += count
		s.reading++
		r.mu.Unlock()
		err := s.location.ReadChunks(s.buffer, first, count)
		r.mu.Lock()
		s.err = errors.Join(s.err, err)
		if s.reading--; s.reading == 0 {
			r.changed.Broadcast()
		}
	}
}

// copyTo waits for an expert, and copies it into buf. It reports false if the expert was not asked for, or could not be read.
// It can be called for several experts at once.
func (r *readAhead) copyTo(buf []byte, slice int) bool {
	r.mu.Lock()
	s := r.staged[slice]
	for s != nil && (!s.allTaken() || s.reading > 0) {
		r.changed.Wait()
	}
	r.mu.Unlock()
	return s != nil && s.err == nil && copy(buf, s.buffer) == len(buf)
}
