package audit

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"lukechampine.com/blake3/bao"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// LeafBytes is the size of a leaf of BLAKE3's hash tree, and so the most weights that one sample reveals.
const LeafBytes = 1024

// lengthBytes is the size of the length field at the start of a proof in the Bao format, which encodes BLAKE3's hash tree. The
// node that checks the proof knows the length from the manifest, so the field is never sent.
const lengthBytes = 8

// A proof ties one leaf of weights to the hash of its slice, which the manifest lists.
//
// A slice's hash is the BLAKE3 hash of its chunks' hashes, and each of those is the BLAKE3 hash of a chunk. So a proof descends
// two trees: from the slice's hash to one chunk's hash, and from that hash to the leaf. The manifest needs nothing new for it.
type proof struct {
	// path holds the hashes that lead from the slice's hash down to the leaf.
	path []byte
	// leaf holds the sampled weights themselves.
	leaf []byte
}

// prove makes the proof for a byte of a slice, given the chunk that holds it.
func prove(hashes manifest.ChunkHashes, chunk []byte, offset int) proof {
	chunkBytes := hashes.Slice().ChunkBytes
	toList, listLeaf := descend(hashes.Bytes(), offset/chunkBytes*manifest.HashBytes)
	toLeaf, leaf := descend(chunk, offset%chunkBytes)
	return proof{path: slices.Concat(toList, listLeaf, toLeaf), leaf: slices.Clone(leaf)}
}

// descend returns the leaf of a hash tree over data that holds a given byte, and the tree's nodes from the root down to that
// leaf.
func descend(data []byte, offset int) (nodes, leaf []byte) {
	start := offset - offset%LeafBytes
	leaf = data[start:min(start+LeafBytes, len(data))]
	tree, _ := bao.EncodeBuf(data, 0, true)
	var out bytes.Buffer
	// ExtractSlice cannot fail, since it reads only the tree that was just made.
	_ = bao.ExtractSlice(&out, bytes.NewReader(leaf), bytes.NewReader(tree), 0, uint64(offset), 1)
	return out.Bytes()[lengthBytes : out.Len()-len(leaf)], leaf
}

// proves reports whether p is a valid proof for the leaf that holds the byte at offset in a slice.
func (p proof) proves(s manifest.Slice, offset int) bool {
	chunk := offset / s.ChunkBytes
	_, chunkBytes := s.Span(chunk, 1)
	r := bytes.NewReader(slices.Concat(p.path, p.leaf))
	chunkHash, ok := readVerified(r, s.Hash, s.Chunks()*manifest.HashBytes, chunk*manifest.HashBytes, manifest.HashBytes)
	if ok {
		_, ok = readVerified(r, manifest.Hash(chunkHash), chunkBytes, offset%s.ChunkBytes, 1)
	}
	return ok && r.Len() == 0
}

// readVerified checks a proof that descend made, which is a leaf of a hash tree and the nodes above it, against the root hash
// of data of the given size. It returns n bytes of that data from offset, and whether they are verified.
func readVerified(r io.Reader, root manifest.Hash, size, offset, n int) ([]byte, bool) {
	length := bytes.NewReader(binary.LittleEndian.AppendUint64(nil, uint64(size)))
	var out bytes.Buffer
	ok, err := bao.DecodeSlice(&out, io.MultiReader(length, r), 0, uint64(offset), uint64(n), root)
	return out.Bytes(), ok && err == nil && out.Len() == n
}
