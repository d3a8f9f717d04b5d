//go:build (linux || darwin) && (amd64 || arm64)

package child

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/gguf"
	"github.com/kestrel-commons/kestrel/internal/manifest"
)

var errNotPublished = errors.New("the manifest and the model's header disagree about it")

// A denseStream takes the headers and the dense tensors out of the dense slices,
// holding one slice at a time.
type denseStream struct {
	layout   *manifest.Layout
	fetch    fetcher
	buf      []byte
	expected []expectation
}

// An expectation is a range of the stream that someone wants, piece by piece.
type expectation struct {
	start, end int64
	set        func(piece []byte, offset int64)
}

// readHeaders returns the header that the model would have in one file, and where
// each tensor really is.
func (d *denseStream) readHeaders() (*gguf.Header, map[string]manifest.Extent, error) {
	var metadata gguf.Metadata
	var tensors []gguf.Tensor
	extents := make(map[string]manifest.Extent)
	for file := range d.layout.FileBytes() {
		start, ok := d.layout.DenseOffset(manifest.Extent{File: file, Length: 1})
		if !ok {
			return nil, nil, gguf.ErrMalformed
		}
		h, err := gguf.Read(&streamReader{stream: d, offset: start})
		if err != nil {
			return nil, nil, err
		}
		if file == 0 {
			metadata = h.Metadata
		}
		tensors = append(tensors, h.Tensors...)
		for _, t := range h.Tensors {
			extents[t.Name] = manifest.Extent{File: file, Offset: t.Offset, Length: t.Bytes()}
		}
	}
	header, err := gguf.NewHeader(metadata, tensors)
	return header, extents, err
}

// expect has deliver pass a range of a file to set.
func (d *denseStream) expect(e manifest.Extent, set func(piece []byte, offset int64)) error {
	start, ok := d.layout.DenseOffset(e)
	if !ok {
		return errNotPublished
	}
	d.expected = append(d.expected, expectation{start, start + e.Length, set})
	return nil
}

// deliver reads the whole stream once, in order.
func (d *denseStream) deliver() error {
	return d.fetch(d.layout.DenseSlices(), func(slice int, r io.Reader) error {
		if err := d.take(slice, r); err != nil {
			return err
		}
		start := int64(slice) * d.sliceBytes()
		for _, e := range d.expected {
			if from, to := max(start, e.start), min(start+int64(len(d.buf)), e.end); from < to {
				e.set(d.buf[from-start:to-start], from-e.start)
			}
		}
		return nil
	})
}

func (d *denseStream) take(slice int, r io.Reader) error {
	size := d.layout.SliceBytes(slice)
	d.buf = slices.Grow(d.buf[:0], size)[:size]
	_, err := io.ReadFull(r, d.buf)
	return err
}

// sliceBytes returns the size of every dense slice but the last.
func (d *denseStream) sliceBytes() int64 { return int64(d.layout.SliceBytes(0)) }

// A streamReader reads the stream onwards from an offset.
type streamReader struct {
	stream *denseStream
	offset int64 // of the end of rest
	rest   bytes.Reader
}

func (r *streamReader) Read(p []byte) (int, error) {
	if d := r.stream; r.rest.Len() == 0 && r.offset < d.layout.DenseBytes() {
		if err := d.fetch([]int{int(r.offset / d.sliceBytes())}, d.take); err != nil {
			return 0, err
		}
		r.rest.Reset(d.buf[r.offset%d.sliceBytes():])
		r.offset += r.rest.Size()
	}
	return r.rest.Read(p)
}
