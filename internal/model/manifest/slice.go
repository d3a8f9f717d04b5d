package manifest

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"

	"lukechampine.com/blake3"
)

// HashBytes is the length of a Hash.
const HashBytes = 32

// ErrMismatch means that some bytes do not have the hash that the manifest gives for them.
var ErrMismatch = errors.New("the bytes do not match the manifest's hash of them")

// Hash is a BLAKE3 digest. It identifies a chunk, a slice or a manifest.
type Hash [HashBytes]byte

// Sum returns the hash of data.
func Sum(data []byte) Hash { return blake3.Sum256(data) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText writes the hash in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText parses a hash that is written in hexadecimal.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(HashBytes) {
		return fmt.Errorf("a hash must have %d hexadecimal digits, but this one has %d", hex.EncodedLen(HashBytes), len(text))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// ModelID is the first eight bytes of a manifest's hash, and identifies the model in messages. It
// only ever selects among manifests whose full hashes are in the signed catalogue, so it need not
// resist collisions.
type ModelID uint64

// ModelID returns the short identifier of the manifest whose hash is h.
func (h Hash) ModelID() ModelID { return ModelID(binary.BigEndian.Uint64(h[:])) }

func (id ModelID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Ref identifies a slice by its model and its index in that model.
type Ref struct {
	Model ModelID
	Index uint32
}

func (r Ref) String() string { return fmt.Sprintf("%v/%d", r.Model, r.Index) }

// Slice holds all that is needed to verify a slice's bytes, whichever model it belongs to.
type Slice struct {
	// Hash is the hash of the concatenated hashes of the slice's chunks.
	Hash  Hash
	Bytes int
	// ChunkBytes is the size of each chunk. The last chunk may be shorter.
	ChunkBytes int
}

// Chunks returns the number of chunks in the slice.
func (s Slice) Chunks() int { return (s.Bytes + s.ChunkBytes - 1) / s.ChunkBytes }

// Span returns where count chunks, starting at first, lie in the slice.
func (s Slice) Span(first, count int) (offset, length int) {
	offset = first * s.ChunkBytes
	return offset, min(count*s.ChunkBytes, s.Bytes-offset)
}

// VerifyHashes checks that raw holds the hashes of the slice's chunks. The
// result keeps raw, which the caller must not change.
func (s Slice) VerifyHashes(raw []byte) (ChunkHashes, error) {
	if len(raw) != s.Chunks()*HashBytes || Sum(raw) != s.Hash {
		return ChunkHashes{}, fmt.Errorf("verifying the chunk hashes of slice %.12s: %w", s.Hash, ErrMismatch)
	}
	return ChunkHashes{slice: s, raw: raw}, nil
}

// Cut divides data into chunks of chunkBytes, and returns their hashes and the slice that they make
// up.
func Cut(data []byte, chunkBytes int) ChunkHashes {
	s := Slice{Bytes: len(data), ChunkBytes: chunkBytes}
	raw := make([]byte, 0, s.Chunks()*HashBytes)
	for i := range s.Chunks() {
		offset, length := s.Span(i, 1)
		sum := Sum(data[offset : offset+length])
		raw = append(raw, sum[:]...)
	}
	s.Hash = Sum(raw)
	return ChunkHashes{slice: s, raw: raw}
}

// ChunkHashes holds the hashes of one slice's chunks, which have been checked against the slice's
// own hash. The zero value rejects all data.
type ChunkHashes struct {
	slice Slice
	raw   []byte
	// onOneCore means that Verify starts no goroutines.
	onOneCore bool
	seals     *Seals
}

// Slice returns the slice that the hashes belong to.
func (h ChunkHashes) Slice() Slice { return h.slice }

// Bytes returns the hashes, concatenated. The caller must not change them.
func (h ChunkHashes) Bytes() []byte { return h.raw }

// Verify checks that data is exactly one or more consecutive chunks, starting
// at first. The result keeps data, which the caller must not change.
func (h ChunkHashes) Verify(first int, data []byte) (Run, error) {
	end := first
	for rest := data; len(rest) > 0 || end == first; end++ {
		if end < 0 || end >= len(h.raw)/HashBytes {
			return Run{}, h.mismatch(end)
		}
		_, length := h.slice.Span(end, 1)
		if len(rest) < length || !h.matches(rest[:length], Hash(h.raw[end*HashBytes:])) {
			return Run{}, h.mismatch(end)
		}
		rest = rest[length:]
	}
	return Run{slice: h.slice, first: first, count: end - first, data: data}, nil
}

func (h ChunkHashes) mismatch(chunk int) error {
	return fmt.Errorf("verifying chunk %d of slice %.12s: %w", chunk, h.slice.Hash, ErrMismatch)
}

// Run is one or more consecutive, verified chunks of a slice. Only
// ChunkHashes.Verify can make one, so whatever takes a Run cannot be handed
// unchecked bytes.
type Run struct {
	slice        Slice
	first, count int
	data         []byte
}

// Slice returns the slice that the chunks belong to.
func (r Run) Slice() Slice { return r.slice }

// First returns the index of the run's first chunk within its slice.
func (r Run) First() int { return r.first }

// Chunks returns the set of chunks that the run holds.
func (r Run) Chunks() ChunkSet { return ChunkRange(r.first, r.count) }

// Bytes returns the chunks' bytes, concatenated. The caller must not change them.
func (r Run) Bytes() []byte { return r.data }
