package manifest

import "math/bits"

// MaxChunks is the most chunks that a slice may have. Larger slices have
// larger chunks, so that a ChunkSet stays a small value.
const MaxChunks = 256

// ChunkSet is a set of one slice's chunks.
type ChunkSet [MaxChunks / 64]uint64

// ChunkRange returns the set of count chunks that starts at first.
func ChunkRange(first, count int) ChunkSet {
	return below(first + count).Minus(below(first))
}

// below returns the set of the chunks before n.
func below(n int) (s ChunkSet) {
	for w := range s {
		s[w] = 1<<min(max(n-64*w, 0), 64) - 1
	}
	return s
}

// Has reports whether chunk i is in the set.
func (s ChunkSet) Has(i int) bool { return s[i/64]&(1<<(i%64)) != 0 }

// Empty reports whether the set has no chunks.
func (s ChunkSet) Empty() bool { return s[0]|s[1]|s[2]|s[3] == 0 }

// Len returns the number of chunks in the set.
func (s ChunkSet) Len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// Union returns the chunks that are in either set.
func (s ChunkSet) Union(t ChunkSet) ChunkSet {
	return ChunkSet{s[0] | t[0], s[1] | t[1], s[2] | t[2], s[3] | t[3]}
}

// Intersect returns the chunks that are in both sets.
func (s ChunkSet) Intersect(t ChunkSet) ChunkSet {
	return ChunkSet{s[0] & t[0], s[1] & t[1], s[2] & t[2], s[3] & t[3]}
}

// Minus returns the chunks of s that are not in t.
func (s ChunkSet) Minus(t ChunkSet) ChunkSet {
	return ChunkSet{s[0] &^ t[0], s[1] &^ t[1], s[2] &^ t[2], s[3] &^ t[3]}
}

// NextRun finds the set's first chunk at or after from, wrapping round if
// there is none, and counts how many follow it without a gap, itself included,
// up to most. The count is zero only for an empty set.
func (s ChunkSet) NextRun(from, most int) (first, count int) {
	rest := s.Minus(below(from))
	if rest.Empty() {
		rest = s
	}
	for w, word := range rest {
		if word != 0 {
			first = 64*w + bits.TrailingZeros64(word)
			break
		}
	}
	for count < most && first+count < MaxChunks && s.Has(first+count) {
		count++
	}
	return first, count
}
