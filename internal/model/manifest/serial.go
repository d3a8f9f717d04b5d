package manifest

import (
	"slices"
	"sync"

	"lukechampine.com/blake3"
)

// serialBytes is the longest write that package blake3 hashes without starting goroutines.
const serialBytes = 64 << 10

var hashers = sync.Pool{New: func() any { return blake3.New(HashBytes, nil) }}

// OnOneCore returns the same hashes, but their Verify keeps to the caller's goroutine. That suits transfers, which have other
// work for the other cores. Waking those for each chunk takes more CPU than the hashing does (journal/fast-links.md).
func (h ChunkHashes) OnOneCore() ChunkHashes {
	h.onOneCore = true
	return h
}

// sum returns the hash of a chunk.
func (h ChunkHashes) sum(chunk []byte) (sum Hash) {
	if !h.onOneCore {
		return Sum(chunk)
	}
	hasher := hashers.Get().(*blake3.Hasher)
	defer hashers.Put(hasher)
	hasher.Reset()
	for part := range slices.Chunk(chunk, serialBytes) {
		_, _ = hasher.Write(part) // A hash's Write never fails.
	}
	hasher.Sum(sum[:0])
	return sum
}
