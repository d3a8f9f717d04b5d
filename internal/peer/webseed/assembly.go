package webseed

import (
	"iter"
	"maps"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Assembly holds, in memory, the unverified chunks of a slice whose chunk hashes are not known.
type Assembly struct {
	slice  manifest.Slice
	chunks map[int][]byte
	// hashes holds the computed hash of each chunk, one after another.
	hashes []byte
}

// NewAssembly returns an Assembly without any chunks.
func NewAssembly(s manifest.Slice) *Assembly {
	return &Assembly{s, make(map[int][]byte), make([]byte, s.Chunks()*manifest.HashBytes)}
}

// Add keeps a chunk whose hash is sum, and reports whether the slice's chunks are now all here.
func (a *Assembly) Add(c Chunk, sum manifest.Hash) (whole bool) {
	a.chunks[c.Number] = c.Data
	copy(a.hashes[c.Number*manifest.HashBytes:], sum[:])
	return len(a.chunks) == a.slice.Chunks()
}

// Hashes returns the slice's chunk hashes, or manifest.ErrMismatch unless every chunk is here and is right.
func (a *Assembly) Hashes() (manifest.ChunkHashes, error) { return a.slice.VerifyHashes(a.hashes) }

// Chunks yields each chunk's number and bytes.
func (a *Assembly) Chunks() iter.Seq2[int, []byte] { return maps.All(a.chunks) }
