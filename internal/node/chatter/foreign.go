package chatter

import (
	"cmp"
	"slices"
	"sort"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// foreignModel finds a published model's slices in a user's files. It only guesses where they are: the hashes decide.
type foreignModel struct {
	manifest *manifest.Manifest
	files    gguf.Model
	// moved lists, for each published file, its tensors that the user's files have too, by offset.
	// It is nil if the user's files are laid out as the published ones are.
	moved [][]movedTensor
}

type movedTensor struct {
	offset int64           // in the published file
	to     manifest.Extent // in the user's
}

func (f *foreignModel) hasPublishedSizes() bool {
	return slices.EqualFunc(f.files, f.manifest.FileBytes(), func(file *gguf.File, size int64) bool { return file.Size == size })
}

// hasPublishedHeader reports whether the files have the published sizes, and begin with the published bytes.
func (f *foreignModel) hasPublishedHeader() bool {
	if !f.hasPublishedSizes() {
		return false
	}
	_, err := f.read(0, make([]byte, f.manifest.SliceBytes(0)))
	return err == nil
}

// matchTensors pairs each published tensor with the user's of the same name and size.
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

// read fills data with slice i and says where that lies, or returns manifest.ErrMismatch.
func (f *foreignModel) read(i int, data []byte) (store.Link, error) {
	var link store.Link
	for _, e := range f.manifest.Extents(i) {
		link.Extents = append(link.Extents, f.translate(e)...)
	}
	rest := data
	for _, e := range link.Extents {
		if e.File == store.Zeros {
			clear(rest[:e.Length])
		} else if _, err := f.files[e.File].ReadAt(rest[:e.Length], e.Offset); err != nil {
			return link, err
		}
		rest = rest[e.Length:]
	}
	link.Hashes = manifest.Cut(data, f.manifest.ChunkBytes())
	if link.Hashes.Slice() != f.manifest.Slice(i) {
		return link, manifest.ErrMismatch
	}
	return link, nil
}

// translate maps a range of a published file to the user's files. What lies between tensors is taken to be padding.
func (f *foreignModel) translate(e manifest.Extent) (extents []manifest.Extent) {
	if f.moved == nil {
		return []manifest.Extent{e}
	}
	at, end := e.Offset, e.Offset+e.Length
	padTo := func(offset int64) {
		if at < offset {
			extents, at = append(extents, manifest.Extent{File: store.Zeros, Length: offset - at}), offset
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
