package chatter

import (
	"cmp"
	"slices"
	"sort"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// foreignModel finds the slices of a published model in GGUF files that the user already has. It only guesses where
// each slice is, and checks every guess against the slice's hash.
type foreignModel struct {
	manifest *manifest.Manifest
	files    gguf.Model
	// moved lists, for each published file, those of its tensors that the user's files have too, in the order of their
	// offsets. It is nil if the user's files have the same layout as the published ones.
	moved [][]movedTensor
	// header holds the slices of the published header, if they had to be fetched.
	header map[int][]byte
}

// movedTensor says where the user's files have a tensor of a published file.
type movedTensor struct {
	// offset is the tensor's position in the published file.
	offset int64
	// to is the tensor's position in the user's files.
	to manifest.Extent
}

func (f *foreignModel) hasPublishedSizes() bool {
	return slices.EqualFunc(f.files, f.manifest.FileBytes(), func(file *gguf.File, size int64) bool { return file.Size == size })
}

// mayBeUnfinishedMove reports whether the files look like those of a move of this version, which has yet to write their header.
func (f *foreignModel) mayBeUnfinishedMove() bool {
	return f.hasPublishedSizes() && isUnfinishedMove(f.files[0])
}

// hasPublishedHeader reports whether the files have the published sizes, and the published headers.
func (f *foreignModel) hasPublishedHeader() bool { return len(f.publishedHeader()) > 0 }

// publishedHeader returns the indexes of the slices that hold the published headers, or nil unless hasPublishedHeader is true.
func (f *foreignModel) publishedHeader() (indexes []int) {
	if !f.hasPublishedSizes() {
		return nil
	}
	_, err := f.manifest.ReadHeaders(func(i int) ([]byte, error) {
		indexes = append(indexes, i)
		data := make([]byte, f.manifest.SliceBytes(i))
		_, err := f.read(i, data)
		return data, err
	})
	if err != nil {
		return nil
	}
	return indexes
}

// matchTensors pairs each published tensor with the tensor of the same name and size in the user's files.
func (f *foreignModel) matchTensors(published []*gguf.Header) {
	places := make(map[string]manifest.Extent)
	for i, file := range f.files {
		for _, t := range file.Tensors {
			places[t.Name] = manifest.Extent{File: i, Offset: t.Offset, Length: t.Bytes()}
		}
	}
	f.moved = make([][]movedTensor, len(published))
	for i, header := range published {
		for _, t := range header.Tensors {
			if to := places[t.Name]; to.Length > 0 && to.Length == t.Bytes() {
				f.moved[i] = append(f.moved[i], movedTensor{t.Offset, to})
			}
		}
		slices.SortFunc(f.moved[i], func(a, b movedTensor) int { return cmp.Compare(a.offset, b.offset) })
	}
}

// read reads slice i into data, and returns where in the user's files it is. If the bytes are missing or have the
// wrong hash, it returns manifest.ErrMismatch.
func (f *foreignModel) read(i int, data []byte) (store.Link, error) {
	var link store.Link
	for _, e := range f.manifest.Extents(i) {
		link.Extents = append(link.Extents, f.translate(e)...)
	}
	beyondEnd := func(e manifest.Extent) bool {
		return e.File != manifest.Zeros && e.Offset+e.Length > f.files[e.File].Size
	}
	if slices.ContainsFunc(link.Extents, beyondEnd) {
		return link, manifest.ErrMismatch
	}
	if err := manifest.ReadExtents(f.files, link.Extents, 0, data); err != nil {
		return link, err
	}
	link.Hashes = manifest.Cut(data, f.manifest.ChunkBytes())
	if link.Hashes.Slice() != f.manifest.Slice(i) {
		return link, manifest.ErrMismatch
	}
	return link, nil
}

// translate returns the ranges of the user's files that correspond to a range of a published file. Bytes between
// tensors are assumed to be zeros.
func (f *foreignModel) translate(e manifest.Extent) (extents []manifest.Extent) {
	if f.moved == nil {
		return []manifest.Extent{e}
	}
	at := e.Offset
	end := e.Offset + e.Length
	padTo := func(offset int64) {
		if at < offset {
			extents = append(extents, manifest.Extent{File: manifest.Zeros, Length: offset - at})
			at = offset
		}
	}
	tensors := f.moved[e.File]
	first := sort.Search(len(tensors), func(j int) bool { return tensors[j].offset+tensors[j].to.Length > at })
	for _, t := range tensors[first:] {
		if t.offset >= end {
			break
		}
		padTo(t.offset)
		length := min(end, t.offset+t.to.Length) - at
		extents = append(extents, manifest.Extent{File: t.to.File, Offset: t.to.Offset + at - t.offset, Length: length})
		at += length
	}
	padTo(end)
	return extents
}

// paths returns the names of the user's files.
func (f *foreignModel) paths() (paths []string) {
	for _, file := range f.files {
		paths = append(paths, file.Name())
	}
	return paths
}
