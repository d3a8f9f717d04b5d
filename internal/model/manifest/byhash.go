package manifest

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// bucketsPerWord is how many buckets of a hashTable share a word of its filter.
const bucketsPerWord = 4

// A hashTable finds a model's slices by their hashes. A node asks every model about every slice that it gains or loses, so most
// lookups fail, and a filter that fits the processor's cache ends those. It all takes at most 16 bytes for each slice, where a map
// would take about 80.
type hashTable struct {
	// filter is a Bloom filter that keeps each hash's bits in one word. It passes about one absent hash in a hundred.
	filter []uint64
	// order holds the slices' indexes, sorted by their hashes, and then by themselves.
	order []uint32
	// starts says where each bucket begins in order, and ends with the length of that. A hash's bucket is its first bucketBits bits.
	starts     []uint32
	bucketBits int
}

func (t *hashTable) bucketNumber(hash []byte) uint32 {
	return binary.BigEndian.Uint32(hash) >> (32 - t.bucketBits)
}

// filterBits returns the word of the filter that a hash belongs to, and its bits there.
func (t *hashTable) filterBits(hash []byte) (word *uint64, mask uint64) {
	return &t.filter[t.bucketNumber(hash)/bucketsPerWord], 1<<(hash[4]%64) | 1<<(hash[5]%64) | 1<<(hash[6]%64)
}

// candidates returns the indexes of the slices that have a hash, perhaps followed by others.
func (m *Manifest) candidates(h Hash) []uint32 {
	t := m.byHash()
	if word, mask := t.filterBits(h[:]); *word&mask != mask {
		return nil
	}
	b := t.bucketNumber(h[:])
	bucket := t.order[t.starts[b]:t.starts[b+1]]
	at, _ := slices.BinarySearchFunc(bucket, h, func(i uint32, h Hash) int { return bytes.Compare(m.hashOf(i), h[:]) })
	return bucket[at:]
}

func (m *Manifest) buildHashTable() *hashTable {
	count := uint32(m.Len())
	t := &hashTable{order: make([]uint32, count), bucketBits: bits.Len32(count)}
	t.starts = make([]uint32, 1<<t.bucketBits+1)
	t.filter = make([]uint64, len(t.starts)/bucketsPerWord+1)
	for i := range count {
		word, mask := t.filterBits(m.hashOf(i))
		*word |= mask
		t.starts[t.bucketNumber(m.hashOf(i))+1]++
	}
	for b := 1; b < len(t.starts); b++ {
		t.starts[b] += t.starts[b-1]
	}
	next := slices.Clone(t.starts)
	for i := range count {
		b := t.bucketNumber(m.hashOf(i))
		t.order[next[b]] = i
		next[b]++
	}
	for b, end := range t.starts[1:] {
		slices.SortStableFunc(t.order[t.starts[b]:end], func(i, j uint32) int { return bytes.Compare(m.hashOf(i), m.hashOf(j)) })
	}
	return t
}
