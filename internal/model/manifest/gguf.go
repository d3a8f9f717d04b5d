package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// DefaultChunkBytes is small enough that a home uplink sends a chunk in a tenth of a second, and
// large enough that the chunk's hash and framing add very little.
const DefaultChunkBytes = 256 << 10

// These are the engines that a manifest can name: the synthetic one, for tests and demonstrations,
// and llama.cpp.
const (
	EngineSynth = "synth"
	EngineLlama = "llama"
)

// SynthArchitecture is the architecture name that marks a GGUF file as a synthetic model.
const SynthArchitecture = "kestrel-synth"

// denseSliceBytes is the size of the slices of a model that has no experts, which is about that of a small expert.
const denseSliceBytes = 4 << 20

// ErrNoModel means that a file is no language model, but for example an adapter or an importance matrix.
var ErrNoModel = errors.New("the file has no experts and no token embeddings, so it is not a language model; give the model's main GGUF file")

// EngineFor returns the engine that runs a model.
func EngineFor(model gguf.Model) string {
	if arch, _ := model[0].Metadata.String(gguf.KeyArchitecture); arch == SynthArchitecture {
		return EngineSynth
	}
	return EngineLlama
}

// Options choose the sizes of a Layout. Zero means the default.
type Options struct {
	// ChunkBytes defaults to DefaultChunkBytes, doubled until no slice has
	// more than MaxChunks chunks.
	ChunkBytes int
	// FirstLayout cuts the model as the first releases did: the headers and the lookup tables count as
	// dense weights, and the manifest has no traits.
	FirstLayout bool
	// Projector becomes the trait of that name.
	Projector string
}

// LayOut decides how a model is cut into slices. It looks only at the files' headers, and reads no
// weights.
func LayOut(model gguf.Model, opts Options) (*Layout, error) {
	var r rules
	describesHeaders := EngineFor(model) != EngineSynth && !opts.FirstLayout
	for i, file := range model {
		r.FileBytes = append(r.FileBytes, file.Size)
		// Only real models keep their headers in separate slices. A synthetic model's header counts
		// as dense weights, because its replies depend on the header, and scenarios include the
		// header in the size of the dense weights.
		if describesHeaders {
			r.HeaderBytes = append(r.HeaderBytes, min(file.DataOffset, file.Size))
		}
		for _, t := range file.Tensors {
			if err := r.addTensor(i, t); err != nil {
				return nil, err
			}
		}
	}
	var largest int64
	if r.Experts == 0 {
		hasWords := slices.ContainsFunc(model.Tensors(), func(t gguf.Tensor) bool { return t.Name == gguf.TokenEmbeddings })
		if !hasWords && traitsOf(model).Purpose != gguf.Projecting {
			return nil, ErrNoModel
		}
		// The format demands a number of experts and a layer, but allows the layer to be empty.
		r.Experts = 1
		r.Layers = [][]Extent{nil}
		largest = min(denseSliceBytes, MaxChunks*int64(cmp.Or(opts.ChunkBytes, DefaultChunkBytes)))
	}
	if opts.FirstLayout {
		r.Tables = nil
	}
	if describesHeaders {
		r.Traits = traitsOf(model)
		r.Projector = opts.Projector
	}
	for _, extents := range r.Layers {
		largest = max(largest, totalLength(extents))
	}
	r.DenseSliceBytes = largest
	for _, t := range r.Tables {
		largest = max(largest, t.PageBytes)
	}
	r.ChunkBytes = cmp.Or(opts.ChunkBytes, DefaultChunkBytes)
	needsLargerChunks := func() bool { return r.maxSliceBytes() < largest }
	mayGrowChunks := func() bool { return opts.ChunkBytes == 0 && r.ChunkBytes < MaxChunkBytes }
	for mayGrowChunks() && needsLargerChunks() {
		r.ChunkBytes *= 2
	}
	return newLayout(r)
}

func traitsOf(model gguf.Model) Traits {
	architecture, _ := model[0].Metadata.String(gguf.KeyArchitecture)
	used, _ := model[0].Metadata.Int(architecture + ".expert_used_count")
	traits := Traits{Architecture: architecture, ExpertsUsed: int(used)}
	traits.Purpose = gguf.PurposeOf(model[0].Metadata, model.Tensors())
	hasOutput := false
	for _, file := range model {
		if embedding, ok := file.Tensor(gguf.TokenEmbeddings); ok {
			traits.EmbeddingBytes = embedding.Bytes()
		}
		if _, ok := file.Tensor("output.weight"); ok {
			hasOutput = true
		}
	}
	if !hasOutput {
		// A model with no output matrix uses its token embeddings as one. Every token then reads
		// all the embeddings, and not just one row.
		traits.EmbeddingBytes = 0
	}
	return traits
}

func (r *rules) addTensor(file int, t gguf.Tensor) error {
	if t.IsLookupTable() {
		r.Tables = append(r.Tables, newTable(file, t))
		return nil
	}
	layer, ok := gguf.ExpertLayer(t.Name)
	switch {
	case !ok:
		return nil
	case len(t.Dims) != 3 || t.Bytes() == 0:
		return fmt.Errorf("tensor %.80q has the shape %v, but a tensor of experts must have three dimensions and cannot be empty", t.Name, t.Dims)
	case r.Experts != 0 && t.Dims[2] != int64(r.Experts):
		return fmt.Errorf("tensor %.80q has %d experts, but earlier ones have %d", t.Name, t.Dims[2], r.Experts)
	}
	r.Experts = int(t.Dims[2])
	for len(r.Layers) <= layer {
		r.Layers = append(r.Layers, nil)
	}
	r.Layers[layer] = append(r.Layers[layer], Extent{File: file, Offset: t.Offset, Length: t.Bytes() / t.Dims[2]})
	return nil
}

func totalLength(extents []Extent) (n int64) {
	for _, e := range extents {
		n += e.Length
	}
	return n
}

// ReadExtents treats the extents as one continuous range of bytes, and fills p from the given
// offset in that range. An extent in the file Zeros reads as zeros. It does not verify the bytes.
func ReadExtents[F io.ReaderAt](files []F, extents []Extent, offset int64, p []byte) error {
	for _, e := range extents {
		if n := min(e.Length-offset, int64(len(p))); n > 0 {
			if e.File == Zeros {
				clear(p[:n])
			} else if got, err := files[e.File].ReadAt(p[:n], e.Offset+offset); int64(got) < n {
				return fmt.Errorf("reading the model's file %d at offset %d: %w", e.File+1, e.Offset+offset, err)
			}
			p = p[n:]
		}
		offset = max(offset-e.Length, 0)
	}
	if len(p) > 0 {
		return io.ErrUnexpectedEOF
	}
	return nil
}
