package gguf

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"reflect"
	"slices"
)

// Read parses the header at the start of r. It may read beyond the header.
func Read(r io.Reader) (*Header, error) {
	d := &decoder{r: bufio.NewReader(r)}
	if got := d.bytes(uint64(len(magic))); string(got) != magic {
		d.fail(malformed("the file does not begin with %q", magic))
	}
	// Version 2 is also accepted. Version 3 only added big-endian files, which this package does
	// not read.
	if v := d.uint32(); v != 2 && v != version {
		d.fail(malformed("version %d of the GGUF format is not supported", v))
	}
	tensors := d.uint64()
	keys := d.uint64()
	if tensors > maxEntries || keys > maxEntries {
		d.fail(malformed("the file's header claims %d tensors and %d metadata keys, which is too many", tensors, keys))
	}
	h := new(Header)
	for ; keys > 0 && d.err == nil; keys-- {
		h.Metadata = append(h.Metadata, KV{Key: d.string(), Value: d.value()})
	}
	for ; tensors > 0 && d.err == nil; tensors-- {
		h.Tensors = append(h.Tensors, d.tensor())
	}
	if d.err != nil {
		return nil, d.err
	}
	if err := h.locate(d.offset); err != nil {
		return nil, err
	}
	return h, nil
}

// locate validates the tensors that were just read, and converts their offsets to count from the
// start of the file.
func (h *Header) locate(headerBytes int64) error {
	alignment, err := h.Metadata.alignment()
	if err != nil {
		return err
	}
	h.DataOffset = roundUp(headerBytes, alignment)
	for i := range h.Tensors {
		t := &h.Tensors[i]
		if err := t.check(); err != nil {
			return err
		}
		inRange := t.Offset >= 0 && t.Offset <= maxEntries*maxTensorBytes
		if !inRange || t.Offset%alignment != 0 {
			return malformed("tensor %.80q has the impossible offset %d", t.Name, t.Offset)
		}
		t.Offset += h.DataOffset
	}
	return h.checkDistinct()
}

// A decoder reads the values in a header. After its first error it keeps that error and returns
// only zero values, so callers need to check just once.
type decoder struct {
	r      io.Reader
	offset int64
	buf    []byte
	err    error
}

func (d *decoder) fail(err error) {
	if d.err == nil {
		d.err = err
	}
}

// bytes returns the next n bytes, or nil after an error. The result is valid until the next call.
func (d *decoder) bytes(n uint64) []byte {
	if n > uint64(maxHeaderBytes-d.offset) {
		d.fail(malformed("the file's header claims to be longer than the limit of %d MiB", maxHeaderBytes>>20))
	}
	d.buf = d.buf[:0]
	for d.err == nil && uint64(len(d.buf)) < n {
		// Grow the buffer only as fast as bytes arrive, because a malicious header could make n
		// huge.
		have := len(d.buf)
		step := min(int(n)-have, max(have, 4096))
		d.buf = slices.Grow(d.buf, step)[:have+step]
		_, d.err = io.ReadFull(d.r, d.buf[have:])
		if errors.Is(d.err, io.EOF) || errors.Is(d.err, io.ErrUnexpectedEOF) {
			d.err = malformed("the file ends in the middle of its header")
		}
	}
	if d.err != nil {
		return nil
	}
	d.offset += int64(n)
	return d.buf
}

func (d *decoder) uint32() uint32 {
	if b := d.bytes(4); b != nil {
		return binary.LittleEndian.Uint32(b)
	}
	return 0
}

func (d *decoder) uint64() uint64 {
	if b := d.bytes(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

func (d *decoder) string() string { return string(d.bytes(d.uint64())) }

func (d *decoder) value() any {
	t := tag(d.uint32())
	if t == tagArray {
		return d.values(tag(d.uint32()), d.uint64())
	}
	one := d.values(t, 1)
	if d.err != nil {
		return nil
	}
	return reflect.ValueOf(one).Index(0).Interface()
}

// values returns a slice of n values of one type.
func (d *decoder) values(t tag, n uint64) any {
	// The longest real arrays are vocabularies, which have about 1<<18 values.
	const maxValues = 1 << 22
	switch {
	case t >= tag(len(valueTypes)) || valueTypes[t] == nil:
		d.fail(malformed("a metadata value has the unknown type %d", t))
		return nil
	case n > maxValues:
		d.fail(malformed("an array in the file's header claims to have %d values, which is too many", n))
		return nil
	case t == tagString:
		strings := []string{}
		for ; n > 0 && d.err == nil; n-- {
			strings = append(strings, d.string())
		}
		return strings
	}
	raw := d.bytes(n * uint64(valueTypes[t].Size()))
	if d.err != nil {
		return nil
	}
	values := reflect.MakeSlice(reflect.SliceOf(valueTypes[t]), int(n), int(n)).Interface()
	_, d.err = binary.Decode(raw, binary.LittleEndian, values)
	return values
}

func (d *decoder) tensor() Tensor {
	t := Tensor{Name: d.string()}
	dims := d.uint32()
	if dims > maxDims {
		d.fail(malformed("tensor %.80q has %d dimensions", t.Name, dims))
		return t
	}
	for range dims {
		t.Dims = append(t.Dims, int64(d.uint64()))
	}
	t.Type = Type(d.uint32())
	t.Offset = int64(d.uint64())
	return t
}
