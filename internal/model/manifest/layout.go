package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// These constants limit a layout. They are far above any real model's needs, and keep all
// arithmetic on offsets from overflowing.
const (
	MaxSlices     = 1 << 18
	MaxChunkBytes = 4 << 20

	maxFiles     = 1 << 14
	maxFileBytes = 1 << 46
	maxLayers    = 1 << 10
	maxTables    = 1 << 4
)

// Extent is a range of bytes in one of a model's files.
type Extent struct {
	File   int   `json:"file"`
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
}

// rules describe how a model's files are cut into slices. They take only a few numbers for each
// layer, so a manifest need not list where every slice lies.
type rules struct {
	ChunkBytes      int     `json:"chunk_bytes"`
	DenseSliceBytes int64   `json:"dense_slice_bytes"`
	FileBytes       []int64 `json:"file_bytes"`
	// HeaderBytes holds the length of each file's header. A header never shares a slice with
	// weights, so editing it leaves all the other slices unchanged. If HeaderBytes is empty, the
	// headers are cut together with the dense weights.
	HeaderBytes []int64 `json:"header_bytes,omitempty"`
	Experts     int     `json:"experts"`
	// Layers holds, for each layer, the extents of its first expert: one in each of the layer's
	// expert tensors. The other experts follow the first in each tensor. A layer without experts
	// has no extents.
	Layers [][]Extent `json:"layers"`
	Tables []Table    `json:"tables,omitempty"`
	Traits
}

// Traits are facts from a real model's header that a node needs before it fetches any of the model.
// They are zero for synthetic models, and in older manifests.
type Traits struct {
	// Architecture is the header's general.architecture.
	Architecture string `json:"architecture,omitempty"`
	// ExpertsUsed is how many of a layer's experts are used for each token.
	ExpertsUsed int `json:"experts_used,omitempty"`
	// EmbeddingBytes is the size of the token embeddings. They are part of the dense weights, but
	// each token reads only one row of them.
	EmbeddingBytes int64 `json:"embedding_bytes,omitempty"`
	// Purpose says whether the model chats, embeds or reranks.
	Purpose gguf.Purpose `json:"purpose,omitempty"`
	// Projector is the NAME@VERSION of the projector by which the model sees pictures, which is published as a model of its own.
	Projector string `json:"projector,omitempty"`
}

// Layout maps slices to the bytes of a model's files. Every byte of every file is in exactly one
// slice, so the slices rebuild the files bit for bit.
//
// Slices 0 to Dense()-1 are cut from the dense stream. That is every byte that belongs neither to
// an expert nor to a lookup table, in the order of the files, so it begins with the header. The
// pages of any lookup tables come next, and then one slice for each expert, layer by layer. A
// Layout is immutable.
type Layout struct {
	rules rules

	// stream lists the extents that make up the dense stream, in order.
	stream []Extent
	// streamEnds holds, for each extent in stream, the offset in the dense stream at which it ends.
	streamEnds []int64
	// denseCuts holds the offset in the dense stream at which each dense slice begins, followed by
	// the stream's length.
	denseCuts []int64
	dense     int
	// tables are the model's lookup tables, each with the index of its first slice filled in.
	tables      []Table
	firstExpert int
	routed      []routedLayer
	// firsts holds, for each layer, the index of its first expert's slice, or -1 if the layer has
	// no experts.
	firsts []int
}

// A routedLayer is a layer that has experts.
type routedLayer struct {
	layer       int
	expertBytes int64
}

func newLayout(r rules) (*Layout, error) {
	if err := r.checkRanges(); err != nil {
		return nil, err
	}
	l := &Layout{rules: r}
	var tensors []Extent
	for layer, extents := range r.Layers {
		var expertBytes int64
		for _, e := range extents {
			if !r.holds(e) {
				return nil, fmt.Errorf("the model's layout puts the experts of layer %d outside the bounds of their file", layer)
			}
			expertBytes += e.Length
			if expertBytes > r.maxSliceBytes() {
				return nil, fmt.Errorf("an expert of layer %d is too large for a slice, which has at most %d chunks of %d bytes", layer, MaxChunks, r.ChunkBytes)
			}
			tensors = append(tensors, Extent{e.File, e.Offset, e.Length * int64(r.Experts)})
		}
		if expertBytes > 0 {
			l.routed = append(l.routed, routedLayer{layer, expertBytes})
		}
	}
	for _, t := range r.Tables {
		if err := t.check(r); err != nil {
			return nil, err
		}
		tensors = append(tensors, t.Extent)
	}
	if err := l.findStream(tensors); err != nil {
		return nil, err
	}
	if err := l.cutStream(); err != nil {
		return nil, err
	}
	l.numberPages()
	if l.Len() > MaxSlices {
		return nil, fmt.Errorf("the model would have %d slices, and the limit is %d", l.Len(), MaxSlices)
	}
	if l.HasExperts() {
		l.firsts = slices.Repeat([]int{-1}, len(r.Layers))
	}
	for i, routed := range l.routed {
		l.firsts[routed.layer] = l.firstExpert + i*r.Experts
	}
	return l, nil
}

func (r rules) maxSliceBytes() int64 { return MaxChunks * int64(r.ChunkBytes) }

func (r rules) checkRanges() error {
	switch {
	case r.ChunkBytes < 1 || r.ChunkBytes > MaxChunkBytes:
		return fmt.Errorf("a chunk must have 1 to %d bytes, not %d", MaxChunkBytes, r.ChunkBytes)
	case r.DenseSliceBytes < 1 || r.DenseSliceBytes > r.maxSliceBytes():
		return fmt.Errorf("a slice cannot have %d bytes: it must have 1 to %d chunks of %d bytes", r.DenseSliceBytes, MaxChunks, r.ChunkBytes)
	case r.Experts < 1 || r.Experts > MaxSlices:
		return fmt.Errorf("a layer must have 1 to %d experts, not %d", MaxSlices, r.Experts)
	case len(r.Layers) < 1 || len(r.Layers) > maxLayers:
		return fmt.Errorf("a model must have 1 to %d layers, not %d", maxLayers, len(r.Layers))
	case len(r.Tables) > maxTables:
		return fmt.Errorf("a model may have at most %d lookup tables, not %d", maxTables, len(r.Tables))
	case len(r.FileBytes) < 1 || len(r.FileBytes) > maxFiles:
		return fmt.Errorf("a model must have 1 to %d files, not %d", maxFiles, len(r.FileBytes))
	case slices.Min(r.FileBytes) < 1 || slices.Max(r.FileBytes) > maxFileBytes:
		return errors.New("one of the model's files is listed as empty or impossibly large")
	case len(r.HeaderBytes) != 0 && len(r.HeaderBytes) != len(r.FileBytes):
		return fmt.Errorf("the model has %d files, but its layout lists %d headers", len(r.FileBytes), len(r.HeaderBytes))
	}
	return nil
}

// holds reports whether all of a tensor's experts lie inside their file, given the extent e of the
// first expert.
func (r rules) holds(e Extent) bool {
	fileExists := e.File >= 0 && e.File < len(r.FileBytes)
	isRange := e.Offset >= 0 && e.Length > 0
	return fileExists && isRange && e.Length <= (r.FileBytes[e.File]-e.Offset)/int64(r.Experts)
}

// findStream builds the dense stream from the parts of the files that lie outside the given
// tensors, which are those of the experts and the lookup tables.
func (l *Layout) findStream(tensors []Extent) error {
	// Add an empty tensor at the end of each file, so that the loop below also finds the bytes
	// after the file's last real tensor.
	for file, size := range l.rules.FileBytes {
		tensors = append(tensors, Extent{File: file, Offset: size})
	}
	slices.SortFunc(tensors, func(a, b Extent) int {
		return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Offset, b.Offset))
	})
	var gap Extent
	var total int64
	for _, t := range tensors {
		if t.File != gap.File {
			gap = Extent{File: t.File}
		}
		gap.Length = t.Offset - gap.Offset
		if gap.Length < 0 {
			return errors.New("the model's layout has tensors of experts that overlap in the file")
		}
		if gap.Length > 0 {
			total += gap.Length
			l.stream = append(l.stream, gap)
			l.streamEnds = append(l.streamEnds, total)
		}
		gap.Offset = t.Offset + t.Length
	}
	if total == 0 {
		return errors.New("the model's layout leaves no room for a header in its files")
	}
	return nil
}

// cutStream cuts the dense stream into slices of DenseSliceBytes. It also cuts at the start and the
// end of each file's header, so some slices are shorter.
func (l *Layout) cutStream() error {
	var boundaries []int64
	for file, length := range l.rules.HeaderBytes {
		start, ok := l.DenseOffset(Extent{File: file, Length: length})
		inFile := ok && length >= 0 && length <= l.rules.FileBytes[file]
		if !inFile {
			return fmt.Errorf("the header of file %d has an impossible size", file+1)
		}
		boundaries = append(boundaries, start, start+length)
	}
	l.denseCuts = []int64{0}
	for _, boundary := range append(boundaries, l.DenseBytes()) {
		for l.denseCuts[l.dense] < boundary {
			if l.dense == MaxSlices {
				return fmt.Errorf("the model would have more than %d slices", MaxSlices)
			}
			l.denseCuts = append(l.denseCuts, min(l.denseCuts[l.dense]+l.rules.DenseSliceBytes, boundary))
			l.dense++
		}
	}
	return nil
}

// Len returns the number of slices.
func (l *Layout) Len() int { return l.firstExpert + len(l.routed)*l.rules.Experts }

// FirstExpert returns the index of the first expert's slice. All the later slices are experts too.
func (l *Layout) FirstExpert() int { return l.firstExpert }

// Dense returns the number of dense slices, which are those that every token needs. They come first
// in the model.
func (l *Layout) Dense() int { return l.dense }

// DenseSlices returns the indexes of the dense slices.
func (l *Layout) DenseSlices() []int {
	indexes := make([]int, l.dense)
	for i := range indexes {
		indexes[i] = i
	}
	return indexes
}

// Layers returns the number of layers, counting up to and including the last one that has experts.
func (l *Layout) Layers() int { return len(l.firsts) }

// HasExperts reports whether the model is a mixture of experts, and not dense.
func (l *Layout) HasExperts() bool { return len(l.routed) > 0 }

// Experts returns the number of experts in each layer that has any.
func (l *Layout) Experts() int { return l.rules.Experts }

// Traits returns the facts from the model's header that the manifest keeps a copy of.
func (l *Layout) Traits() Traits { return l.rules.Traits }

// ChunkBytes returns the size of a chunk. The last chunk of a slice may be shorter.
func (l *Layout) ChunkBytes() int { return l.rules.ChunkBytes }

// FileBytes returns the size of each of the model's files.
func (l *Layout) FileBytes() []int64 { return slices.Clone(l.rules.FileBytes) }

// Bytes returns the size of the whole model.
func (l *Layout) Bytes() (n int64) {
	for _, size := range l.rules.FileBytes {
		n += size
	}
	return n
}

// DenseBytes returns the size of the dense slices together.
func (l *Layout) DenseBytes() int64 { return l.streamEnds[len(l.streamEnds)-1] }

// Expert returns the index of an expert's slice, if there is such an expert.
func (l *Layout) Expert(layer, expert int) (i int, ok bool) {
	layerHasExperts := layer >= 0 && layer < len(l.firsts) && l.firsts[layer] >= 0
	expertExists := expert >= 0 && expert < l.rules.Experts
	if !layerHasExperts || !expertExists {
		return 0, false
	}
	return l.firsts[layer] + expert, true
}

// Layer returns the layer of the expert in slice i, or -1 for a slice that is not an expert.
func (l *Layout) Layer(i int) int {
	if i < l.firstExpert {
		return -1
	}
	return l.routed[(i-l.firstExpert)/l.rules.Experts].layer
}

// Describe returns a short description of slice i, for use in messages.
func (l *Layout) Describe(i int) string {
	if i < l.dense {
		return fmt.Sprintf("slice %d (dense weights)", i)
	}
	if l.IsPage(i) {
		return fmt.Sprintf("slice %d (a page of a lookup table)", i)
	}
	return fmt.Sprintf("slice %d (layer %d, expert %d)", i, l.Layer(i), (i-l.firstExpert)%l.rules.Experts)
}

// SliceBytes returns the size of slice i.
func (l *Layout) SliceBytes(i int) int {
	if i < l.dense {
		return int(l.denseCuts[i+1] - l.denseCuts[i])
	}
	if l.IsPage(i) {
		return int(l.pageExtent(i).Length)
	}
	return int(l.routed[(i-l.firstExpert)/l.rules.Experts].expertBytes)
}

// Extents returns the ranges of the model's files that, joined in order, make up slice i.
func (l *Layout) Extents(i int) []Extent {
	if i < l.dense {
		return l.denseExtents(l.denseCuts[i], int64(l.SliceBytes(i)))
	}
	if l.IsPage(i) {
		return []Extent{l.pageExtent(i)}
	}
	expert := int64((i - l.firstExpert) % l.rules.Experts)
	extents := slices.Clone(l.rules.Layers[l.Layer(i)])
	for j := range extents {
		extents[j].Offset += expert * extents[j].Length
	}
	return extents
}

// denseExtents returns the ranges of the model's files that hold a given range of the dense stream.
func (l *Layout) denseExtents(offset, length int64) (extents []Extent) {
	j := sort.Search(len(l.stream), func(j int) bool { return l.streamEnds[j] > offset })
	for ; length > 0; j++ {
		e := l.stream[j]
		left := l.streamEnds[j] - offset
		e.Offset += e.Length - left
		e.Length = min(left, length)
		extents = append(extents, e)
		offset += e.Length
		length -= e.Length
	}
	return extents
}

// DenseOffset returns the offset in the dense stream at which a range of a file begins. It returns
// false unless the whole range is in the dense stream.
func (l *Layout) DenseOffset(e Extent) (offset int64, ok bool) {
	for j, gap := range l.stream {
		end := gap.Offset + gap.Length
		inGap := gap.File == e.File && gap.Offset <= e.Offset && e.Offset+e.Length <= end
		if inGap {
			return l.streamEnds[j] - (end - e.Offset), true
		}
	}
	return 0, false
}

// DenseSliceOffset returns where dense slice i begins in the dense stream.
func (l *Layout) DenseSliceOffset(i int) int64 { return l.denseCuts[i] }

// DenseSliceAt returns the index of the slice that holds a given offset of the dense stream. The
// offset must be below DenseBytes.
func (l *Layout) DenseSliceAt(offset int64) int {
	next, _ := slices.BinarySearch(l.denseCuts, offset+1)
	return next - 1
}
