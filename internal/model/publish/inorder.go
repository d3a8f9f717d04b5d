package publish

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding"
	"errors"
	"fmt"
	"hash"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A file's SHA-256 can be computed only from its start to its end, but a slice lies in several tensors. This file hashes a model's
// chunks from one such reading. A chunk that lies in two places is kept in memory until both have come.

const (
	// maxUnfinishedBytes limits the memory of the chunks of which only a part has come.
	maxUnfinishedBytes = 512 << 20
	// blocksAhead is how many requests of webReadBytes are under way at once.
	blocksAhead = maxWorkers
)

// A webFile is a model's file on a web server. It remembers the bytes from which its header was parsed, since those must be
// verified too.
type webFile struct {
	gguf.Source
	// sha256 is the hash that the server states for the file, or nil if it states none.
	sha256 *[sha256.Size]byte
	header []block
	parsed bool
}

// A block is a range of a file's bytes.
type block struct {
	offset int64
	data   []byte
}

// overlap returns the parts of two blocks that cover the same range.
func overlap(a, b block) (ofA, ofB []byte) {
	start := max(a.offset, b.offset)
	end := min(a.offset+int64(len(a.data)), b.offset+int64(len(b.data)))
	if start >= end {
		return nil, nil
	}
	return a.data[start-a.offset : end-a.offset], b.data[start-b.offset : end-b.offset]
}

func newWebFile(source gguf.Source) *webFile {
	f := &webFile{Source: source}
	if hashed, ok := source.(interface{ StatedSHA256() *[sha256.Size]byte }); ok {
		f.sha256 = hashed.StatedSHA256()
	}
	return f
}

// version returns a text that changes whenever the file does, or "" if its server promises no such thing.
func (f *webFile) version() string {
	if f.sha256 != nil {
		return fmt.Sprintf("%x", *f.sha256)
	}
	if tagged, ok := f.Source.(interface{ StrongVersion() string }); ok && tagged.StrongVersion() != "" {
		return f.Name() + " " + tagged.StrongVersion()
	}
	return ""
}

func (f *webFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.Source.ReadAt(p, offset)
	if !f.parsed {
		f.header = append(f.header, block{offset, slices.Clone(p[:n])})
	}
	return n, err
}

var errWrongHash = errors.New("the bytes that came do not have the SHA-256 that the server states, so the file has changed or was damaged on the way; try again")

// readVerified adds each block of the file to sum, in order from an offset on, and gives it to take. It returns errWrongHash unless sum
// is then the stated hash.
func (f *webFile) readVerified(ctx context.Context, offset int64, sum hash.Hash, blockBytes int64, take func(block)) error {
	type request struct {
		block
		done chan error
	}
	var reading sync.WaitGroup
	defer reading.Wait()
	var queue []request
	for next := offset; next < f.Size() || len(queue) > 0; queue = queue[1:] {
		for ; next < f.Size() && len(queue) < blocksAhead; next += blockBytes {
			r := request{block{next, make([]byte, min(blockBytes, f.Size()-next))}, make(chan error, 1)}
			queue = append(queue, r)
			reading.Go(func() {
				_, err := f.ReadAt(r.data, r.offset)
				r.done <- err
			})
		}
		if err := cmp.Or(<-queue[0].done, ctx.Err()); err != nil {
			return err
		}
		for _, parsed := range f.header {
			if !bytes.Equal(overlap(parsed, queue[0].block)) {
				return fmt.Errorf("%s: %w", f.Name(), errWrongHash)
			}
		}
		sum.Write(queue[0].data)
		take(queue[0].block)
	}
	if !bytes.Equal(sum.Sum(nil), f.sha256[:]) {
		return fmt.Errorf("%s: %w", f.Name(), errWrongHash)
	}
	return nil
}

// A plannedChunk is a chunk that is to be hashed once all of its pieces have come.
type plannedChunk struct {
	Bytes, MissingBytes int
	Data                []byte
	Hash                manifest.Hash
}

// A piece is the part of a chunk that lies at one place in a file.
type piece struct {
	offset         int64
	inChunk, bytes int
	chunk          *plannedChunk
}

// A readingPlan says where a model's chunks lie.
type readingPlan struct {
	// chunks has each slice's chunks.
	chunks [][]plannedChunk
	// pieces has each file's pieces, by their offsets.
	pieces [][]piece
}

func planReading(layout *manifest.Layout, files int) readingPlan {
	plan := readingPlan{chunks: make([][]plannedChunk, layout.Len()), pieces: make([][]piece, files)}
	chunkBytes := layout.ChunkBytes()
	for i := range plan.chunks {
		plan.chunks[i] = make([]plannedChunk, manifest.Slice{Bytes: layout.SliceBytes(i), ChunkBytes: chunkBytes}.Chunks())
		inSlice := 0
		for _, e := range layout.Extents(i) {
			for e.Length > 0 {
				p := piece{offset: e.Offset, inChunk: inSlice % chunkBytes, chunk: &plan.chunks[i][inSlice/chunkBytes]}
				p.bytes = int(min(e.Length, int64(chunkBytes-p.inChunk)))
				p.chunk.Bytes += p.bytes
				if e.File != manifest.Zeros {
					p.chunk.MissingBytes += p.bytes
					plan.pieces[e.File] = append(plan.pieces[e.File], p)
				}
				inSlice += p.bytes
				e.Offset += int64(p.bytes)
				e.Length -= int64(p.bytes)
			}
		}
	}
	for _, pieces := range plan.pieces {
		slices.SortFunc(pieces, func(a, b piece) int { return cmp.Compare(a.offset, b.offset) })
	}
	return plan
}

// fitsInMemory reports whether the unfinished chunks stay within maxUnfinishedBytes. They do if each layer's tensors lie together.
func (plan readingPlan) fitsInMemory() bool {
	arrived := make(map[*plannedChunk]int)
	unfinishedBytes := 0
	for _, p := range slices.Concat(plan.pieces...) {
		if arrived[p.chunk] == 0 {
			unfinishedBytes += p.chunk.Bytes
		}
		if unfinishedBytes > maxUnfinishedBytes {
			return false
		}
		arrived[p.chunk] += p.bytes
		if arrived[p.chunk] == p.chunk.MissingBytes {
			unfinishedBytes -= p.chunk.Bytes
			delete(arrived, p.chunk)
		}
	}
	return true
}

// inOrderProgress is how far a reading in order has come.
type inOrderProgress struct {
	// File and Offset say which byte is next, and SHA256 is the state of that file's hash before it.
	File   int
	Offset int64
	SHA256 []byte
	Chunks [][]plannedChunk
}

// read fills the plan's chunks, beginning where saved has left off.
func (plan readingPlan) read(ctx context.Context, files []*webFile, blockBytes int64, saved *checkpoint, progress func(done, total int64)) error {
	var at inOrderProgress
	sum := sha256.New()
	if saved.load(&at) && sum.(encoding.BinaryUnmarshaler).UnmarshalBinary(at.SHA256) == nil {
		for i, chunks := range at.Chunks {
			copy(plan.chunks[i], chunks)
		}
		pieces := plan.pieces[at.File]
		plan.pieces[at.File] = slices.DeleteFunc(pieces, func(p piece) bool { return p.offset+int64(p.bytes) <= at.Offset })
	} else {
		at = inOrderProgress{}
	}
	at.Chunks = plan.chunks
	starts := []int64{0}
	for i, f := range files {
		starts = append(starts, starts[i]+f.Size())
	}
	for i, offset := at.File, at.Offset; i < len(files); i, offset = i+1, 0 {
		err := files[i].readVerified(ctx, offset, sum, blockBytes, func(b block) {
			plan.pieces[i] = fill(plan.pieces[i], b)
			at.File = i
			at.Offset = b.offset + int64(len(b.data))
			at.SHA256, _ = sum.(encoding.BinaryMarshaler).MarshalBinary() // SHA-256's state can always be saved.
			saved.saveIfDue(at)
			if progress != nil {
				progress(starts[i]+at.Offset, starts[len(files)])
			}
		})
		if errors.Is(err, errWrongHash) {
			saved.discard()
			return err
		} else if err != nil {
			saved.save(at)
			return err
		}
		sum.Reset()
	}
	saved.save(at)
	return nil
}

// hashSlices reads the files once, and returns the slices' hashes if every file has its stated hash. The function progress may be nil.
func (plan readingPlan) hashSlices(ctx context.Context, files []*webFile, blockBytes int64, saved *checkpoint, progress func(done, total int64)) ([]manifest.Hash, error) {
	if err := plan.read(ctx, files, blockBytes, saved, progress); err != nil {
		return nil, err
	}
	hashes := make([]manifest.Hash, len(plan.chunks))
	for i, chunks := range plan.chunks {
		var sums []byte
		for _, c := range chunks {
			if onlyPadding := c.Hash == (manifest.Hash{}); onlyPadding {
				c.Hash = manifest.Sum(make([]byte, c.Bytes))
			}
			sums = append(sums, c.Hash[:]...)
		}
		hashes[i] = manifest.Sum(sums)
	}
	return hashes, nil
}

// fill copies a file's next block into its pieces, and hashes the chunks that are then whole. It returns the pieces that later
// blocks may cover.
func fill(pieces []piece, b block) []piece {
	end := b.offset + int64(len(b.data))
	for _, p := range pieces {
		if p.offset >= end {
			break
		}
		c := p.chunk
		if c.MissingBytes == 0 {
			continue
		}
		if c.Data == nil {
			c.Data = make([]byte, c.Bytes)
		}
		c.MissingBytes -= copy(overlap(block{p.offset, c.Data[p.inChunk:][:p.bytes]}, b))
		if c.MissingBytes == 0 {
			c.Hash = manifest.Sum(c.Data)
			c.Data = nil
		}
	}
	for len(pieces) > 0 && pieces[0].offset+int64(pieces[0].bytes) <= end {
		pieces = pieces[1:]
	}
	return pieces
}
