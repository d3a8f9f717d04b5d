// Package gguf reads and writes GGUF, the file format of llama.cpp.
//
// A file is a header (metadata, then a table of tensors) followed by the tensors' bytes. Only the
// header is ever held in memory. A header may come from an attacker, so the reader allocates memory
// only for bytes that it has really read, and never for the lengths that the header claims.
package gguf

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

const (
	magic   = "GGUF"
	version = 3

	// KeyArchitecture is the metadata key for the name of the model's architecture. That name is
	// also the prefix of the keys for the model's hyperparameters.
	KeyArchitecture = "general.architecture"
	// KeyAlignment is the metadata key for the alignment of tensors in the file. Its value is a
	// power of two.
	KeyAlignment = "general.alignment"

	defaultAlignment = 32
	maxAlignment     = 1 << 20

	// maxHeaderBytes, like the limits below, is several times what the largest real models need.
	maxHeaderBytes = 64 << 20
	// maxEntries limits the number of metadata keys, and separately the number of tensors.
	maxEntries = 1 << 16
	maxDims    = 4
	// maxTensorBytes is small enough that the total size of maxEntries tensors cannot overflow.
	maxTensorBytes = 1 << 46
)

// ErrMalformed is wrapped by every error that is caused by a file's contents, as opposed to a
// failure to read it.
var ErrMalformed = errors.New("not a valid GGUF file")

func malformed(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
}

// Header describes a GGUF file.
type Header struct {
	Metadata Metadata
	Tensors  []Tensor
	// DataOffset is the length of the header with its padding.
	DataOffset int64
}

// Tensor describes one tensor in a GGUF file: its name, type, shape and position.
type Tensor struct {
	Name string
	Type Type
	// Dims holds the number of elements in each dimension, the fastest-varying dimension first.
	Dims []int64
	// Offset is the position of the tensor's bytes, from the start of the file. Read and NewHeader
	// set it.
	Offset int64
}

// Bytes returns the size of the tensor's data. The tensor must come from a Header, which has
// validated its type and shape.
func (t Tensor) Bytes() int64 {
	block := t.Type.block()
	n := t.Dims[0] / block.elements * block.bytes
	for _, d := range t.Dims[1:] {
		n *= d
	}
	return n
}

// check returns an error unless the tensor's type and shape are valid, which Bytes relies on.
func (t Tensor) check() error {
	block := t.Type.block()
	switch {
	case block.elements == 0:
		return malformed("tensor %.80q is stored as %v, which is an unknown format; a newer kestrel may support it", t.Name, t.Type)
	case len(t.Dims) == 0 || len(t.Dims) > maxDims:
		return malformed("tensor %.80q has %d dimensions", t.Name, len(t.Dims))
	case t.Dims[0]%block.elements != 0:
		return malformed("tensor %.80q has a row length that is not a multiple of the block size of its type, %v", t.Name, t.Type)
	}
	n := block.bytes
	for i, d := range t.Dims {
		if i == 0 {
			d /= block.elements
		}
		if d < 0 || d > maxTensorBytes/max(n, 1) {
			return malformed("tensor %.80q has the impossible shape %v", t.Name, t.Dims)
		}
		n *= d
	}
	return nil
}

// Tensor finds a tensor by name.
func (h *Header) Tensor(name string) (Tensor, bool) {
	for _, t := range h.Tensors {
		if t.Name == name {
			return t, true
		}
	}
	return Tensor{}, false
}

// End returns the offset at which the last tensor ends, which is the minimum size of the file. It
// is zero if there are no tensors.
func (h *Header) End() int64 {
	var end int64
	for _, t := range h.Tensors {
		end = max(end, t.Offset+t.Bytes())
	}
	return end
}

// checkDistinct returns an error if two tensors overlap, or if a key or a tensor's name appears
// twice. Two programs could read a file with repeated names differently.
func (h *Header) checkDistinct() error {
	seen := make(map[string]bool)
	for _, kv := range h.Metadata {
		if seen[kv.Key] {
			return malformed("the metadata key %.80q appears twice", kv.Key)
		}
		seen[kv.Key] = true
	}
	clear(seen)
	var end int64
	for _, t := range slices.SortedFunc(slices.Values(h.Tensors), byPosition) {
		if seen[t.Name] {
			return malformed("tensor %.80q appears twice", t.Name)
		}
		if t.Offset < end {
			return malformed("tensor %.80q overlaps another tensor in the file", t.Name)
		}
		seen[t.Name] = true
		end = t.Offset + t.Bytes()
	}
	return nil
}

func byPosition(a, b Tensor) int {
	return cmp.Or(cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Bytes(), b.Bytes()))
}

func roundUp(n, alignment int64) int64 {
	return (n + alignment - 1) / alignment * alignment
}
