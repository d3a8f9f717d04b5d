package manifest

import (
	"bytes"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// ReadHeaders returns the GGUF header of each of the model's files. It calls readSlice for the dense slices that hold them.
func (l *Layout) ReadHeaders(readSlice func(slice int) ([]byte, error)) ([]*gguf.Header, error) {
	var headers []*gguf.Header
	for file := range l.FileBytes() {
		start, ok := l.DenseOffset(Extent{File: file, Length: 1})
		if !ok {
			return nil, gguf.ErrMalformed
		}
		header, err := gguf.Read(&denseReader{layout: l, readSlice: readSlice, offset: start})
		if err != nil {
			return nil, err
		}
		headers = append(headers, header)
	}
	return headers, nil
}

// A denseReader reads a model's dense slices as one stream of bytes, and holds one slice at a time.
type denseReader struct {
	layout    *Layout
	readSlice func(slice int) ([]byte, error)
	// offset is the position in the model's dense bytes up to which the reader has fetched. The bytes in rest end there.
	offset int64
	rest   bytes.Reader
}

func (r *denseReader) Read(p []byte) (int, error) {
	if r.rest.Len() == 0 && r.offset < r.layout.DenseBytes() {
		slice := r.layout.DenseSliceAt(r.offset)
		data, err := r.readSlice(slice)
		if err != nil {
			return 0, err
		}
		r.rest.Reset(data[r.offset-r.layout.DenseSliceOffset(slice):])
		r.offset += r.rest.Size()
	}
	return r.rest.Read(p)
}
