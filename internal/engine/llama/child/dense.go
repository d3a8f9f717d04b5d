//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

var errLayoutMismatch = errors.New("the model's manifest and its GGUF header disagree about where a tensor lies in the file")

// A denseStream copies the headers and the dense tensors out of a model's dense slices, keeping
// only a few slices in memory at a time.
type denseStream struct {
	layout   *manifest.Layout
	fetch    fetcher
	expected []expectation
}

// An expectation is a range of the model's dense (non-expert) bytes that must be copied to a
// destination, such as a tensor. Its set function stores a piece of the range there, and get reads
// a piece back.
type expectation struct {
	start, end int64
	set, get   transfer
}

// A transfer copies a piece of a dense range to or from that range's destination. The offset counts
// from the start of the range.
type transfer func(piece []byte, offset int64)

// readHeaders reads the headers of all the model's files. It returns one merged header, as if the
// model were a single file, and each tensor's position in the real files.
func (d *denseStream) readHeaders() (*gguf.Header, map[string]manifest.Extent, error) {
	headers, err := d.layout.ReadHeaders(func(slice int) ([]byte, error) {
		buf := make([]byte, d.layout.SliceBytes(slice))
		return buf, d.fetch([]int{slice}, func(_ int, read reader) error { return read(buf) })
	})
	if err != nil {
		return nil, nil, err
	}
	var tensors []gguf.Tensor
	extents := make(map[string]manifest.Extent)
	for file, h := range headers {
		if err := d.retain(manifest.Extent{File: file, Length: min(h.DataOffset, d.layout.FileBytes()[file])}); err != nil {
			return nil, nil, err
		}
		tensors = append(tensors, h.Tensors...)
		for _, t := range h.Tensors {
			extents[t.Name] = manifest.Extent{File: file, Offset: t.Offset, Length: t.Bytes()}
		}
	}
	header, err := gguf.NewHeader(headers[0].Metadata, tensors)
	return header, extents, err
}

// retain keeps a copy of a range of the model that llama.cpp does not keep, such as a header, so
// that rebuild can use it.
func (d *denseStream) retain(e manifest.Extent) error {
	kept := make([]byte, e.Length)
	set := func(piece []byte, offset int64) { copy(kept[offset:], piece) }
	get := func(piece []byte, offset int64) { copy(piece, kept[offset:]) }
	return d.expect(e, set, get)
}

// expect registers a range of one of the model's files. Later, deliver passes that range's bytes to
// set, and rebuild reads them back through get.
func (d *denseStream) expect(e manifest.Extent, set, get transfer) error {
	start, ok := d.layout.DenseOffset(e)
	if !ok {
		return errLayoutMismatch
	}
	d.expected = append(d.expected, expectation{start, start + e.Length, set, get})
	return nil
}

// deliver fetches every dense slice, and passes its bytes to the destinations that expect has
// registered.
func (d *denseStream) deliver() error {
	buffers := sync.Pool{New: func() any { return new([]byte) }}
	// This lock serializes the calls of set, because a GPU's backend takes one call at a time.
	var setting sync.Mutex
	return d.fetch(d.layout.DenseSlices(), func(slice int, read reader) error {
		buf := buffers.Get().(*[]byte)
		defer buffers.Put(buf)
		*buf = slices.Grow((*buf)[:0], d.layout.SliceBytes(slice))
		data := (*buf)[:d.layout.SliceBytes(slice)]
		if err := read(data); err != nil {
			return err
		}
		setting.Lock()
		defer setting.Unlock()
		d.eachPiece(slice, data, func(e expectation, piece []byte, offset int64) { e.set(piece, offset) })
		return nil
	})
}

// rebuild reassembles a dense slice from the loaded tensors and the headers, with zeros for
// padding. The result is wrong if the slice has a tensor that llama.cpp did not load, so the caller
// must verify it.
func (d *denseStream) rebuild(slice int) []byte {
	data := make([]byte, d.layout.SliceBytes(slice))
	d.eachPiece(slice, data, func(e expectation, piece []byte, offset int64) { e.get(piece, offset) })
	return data
}

// eachPiece calls visit for each part of a slice's data that lies in a registered range, with that
// part's offset in the range.
func (d *denseStream) eachPiece(slice int, data []byte, visit func(e expectation, piece []byte, offset int64)) {
	start := d.layout.DenseSliceOffset(slice)
	for _, e := range d.expected {
		from := max(start, e.start)
		to := min(start+int64(len(data)), e.end)
		if from < to {
			visit(e, data[from-start:to-start], from-e.start)
		}
	}
}
