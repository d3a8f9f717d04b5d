package manifest

import "math/bits"

// MaxChunks is the most chunks that a slice may have. Larger slices have
// larger chunks, so that a ChunkSet stays a small value.
const MaxChunks = 256

// ChunkSet is a set of one slice's chunks.
type ChunkSet struct {
	// The set is four separate words because the compiler keeps a small struct in registers, but an
	// array in memory. That matters because the scheduler's inner loops are mostly arithmetic on
	// these sets.
	a, b, c, d uint64
}

// ChunkWords is a ChunkSet as a bitmap. Chunk 0 is the lowest bit of the first word.
type ChunkWords [MaxChunks / 64]uint64

// Set returns the chunks whose bits are set.
func (w ChunkWords) Set() ChunkSet { return ChunkSet{w[0], w[1], w[2], w[3]} }

// Words returns the set as a bitmap.
func (s ChunkSet) Words() ChunkWords { return ChunkWords{s.a, s.b, s.c, s.d} }

// ChunkRange returns the set of count chunks that starts at first.
func ChunkRange(first, count int) ChunkSet {
	return below(first + count).Minus(below(first))
}

// below returns the set of the chunks before n.
func below(n int) ChunkSet {
	lowest := func(count int) uint64 { return 1<<max(count, 0) - 1 }
	return ChunkSet{lowest(n), lowest(n - 64), lowest(n - 128), lowest(n - 192)}
}

// Has reports whether chunk i is in the set.
func (s ChunkSet) Has(i int) bool { return s.Words()[i/64]&(1<<(i%64)) != 0 }

// Empty reports whether the set has no chunks.
func (s ChunkSet) Empty() bool { return s.a|s.b|s.c|s.d == 0 }

// Len returns the number of chunks in the set.
func (s ChunkSet) Len() int {
	return bits.OnesCount64(s.a) + bits.OnesCount64(s.b) + bits.OnesCount64(s.c) + bits.OnesCount64(s.d)
}

// Union returns the chunks that are in either set.
func (s ChunkSet) Union(t ChunkSet) ChunkSet {
	return ChunkSet{s.a | t.a, s.b | t.b, s.c | t.c, s.d | t.d}
}

// Intersect returns the chunks that are in both sets.
func (s ChunkSet) Intersect(t ChunkSet) ChunkSet {
	return ChunkSet{s.a & t.a, s.b & t.b, s.c & t.c, s.d & t.d}
}

// Minus returns the chunks of s that are not in t.
func (s ChunkSet) Minus(t ChunkSet) ChunkSet {
	return ChunkSet{s.a &^ t.a, s.b &^ t.b, s.c &^ t.c, s.d &^ t.d}
}

// NextRun returns a run of consecutive chunks in the set, at most maxCount long. The run starts at
// the set's first chunk at or after from. If there is no such chunk, it starts at the set's lowest
// chunk. The count is zero only for an empty set.
func (s ChunkSet) NextRun(from, maxCount int) (first, count int) {
	rest := s.Minus(below(from))
	if rest.Empty() {
		rest = s
	}
	for w, word := range rest.Words() {
		if word != 0 {
			first = 64*w + bits.TrailingZeros64(word)
			break
		}
	}
	for count < min(maxCount, MaxChunks-first) && s.Has(first+count) {
		count++
	}
	return first, count
}
