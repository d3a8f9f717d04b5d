package gguf

import (
	"encoding/binary"
	"fmt"
	"io"
	"reflect"
	"slices"
)

// NewHeader lays out a file that holds the tensors in the order given. The result has every size
// and offset, so they are known before anything is written.
func NewHeader(metadata Metadata, tensors []Tensor) (*Header, error) {
	alignment, err := metadata.alignment()
	if err != nil {
		return nil, err
	}
	h := &Header{Metadata: metadata, Tensors: slices.Clone(tensors)}
	// Encode the header once to learn its length. Offsets have a fixed width, so filling them in
	// later does not change that.
	raw, err := h.encode()
	if err != nil {
		return nil, err
	}
	h.DataOffset = roundUp(int64(len(raw)), alignment)
	next := h.DataOffset
	for i := range h.Tensors {
		t := &h.Tensors[i]
		if err := t.check(); err != nil {
			return nil, err
		}
		t.Offset = next
		next = roundUp(next+t.Bytes(), alignment)
	}
	if err := h.checkDistinct(); err != nil {
		return nil, err
	}
	return h, nil
}

// Write streams the file that a header from NewHeader describes. It calls fill
// for each tensor in order, which must write exactly that tensor's bytes.
func Write(w io.Writer, h *Header, fill func(Tensor, io.Writer) error) error {
	alignment, err := h.Metadata.alignment()
	if err != nil {
		return err
	}
	raw, err := h.MarshalBinary()
	if err != nil {
		return err
	}
	out := &counter{w: w}
	if _, err := out.Write(raw); err != nil {
		return err
	}
	for _, t := range h.Tensors {
		if err := out.pad(alignment); err != nil {
			return err
		}
		if err := fill(t, out); err != nil {
			return fmt.Errorf("writing tensor %s: %w", t.Name, err)
		}
		if got := out.n - t.Offset; got != t.Bytes() {
			return fmt.Errorf("tensor %s was given %d bytes instead of %d", t.Name, got, t.Bytes())
		}
	}
	return out.pad(alignment)
}

// A counter is a writer that counts the bytes written through it.
type counter struct {
	w io.Writer
	n int64
}

func (c *counter) Write(p []byte) (int, error) {
	n, err := c.w.Write(p)
	c.n += int64(n)
	return n, err
}

func (c *counter) pad(alignment int64) error {
	_, err := c.Write(make([]byte, roundUp(c.n, alignment)-c.n))
	return err
}

// MarshalBinary returns the encoded header with its padding, which is the first DataOffset bytes of
// the file.
func (h *Header) MarshalBinary() ([]byte, error) {
	raw, err := h.encode()
	if err != nil {
		return nil, err
	}
	return append(raw, make([]byte, h.DataOffset-int64(len(raw)))...), nil
}

// encode returns the header without its padding.
func (h *Header) encode() ([]byte, error) {
	le := binary.LittleEndian
	b := le.AppendUint32([]byte(magic), version)
	b = le.AppendUint64(b, uint64(len(h.Tensors)))
	b = le.AppendUint64(b, uint64(len(h.Metadata)))
	for _, kv := range h.Metadata {
		var err error
		b, err = appendValue(appendString(b, kv.Key), kv.Value)
		if err != nil {
			return nil, fmt.Errorf("writing the metadata key %s: %w", kv.Key, err)
		}
	}
	for _, t := range h.Tensors {
		b = le.AppendUint32(appendString(b, t.Name), uint32(len(t.Dims)))
		for _, d := range t.Dims {
			b = le.AppendUint64(b, uint64(d))
		}
		b = le.AppendUint32(b, uint32(t.Type))
		b = le.AppendUint64(b, uint64(t.Offset-h.DataOffset))
	}
	return b, nil
}

func appendString(b []byte, s string) []byte {
	return append(binary.LittleEndian.AppendUint64(b, uint64(len(s))), s...)
}

func appendValue(b []byte, value any) ([]byte, error) {
	le := binary.LittleEndian
	v := reflect.ValueOf(value)
	element := reflect.TypeOf(value)
	if v.Kind() == reflect.Slice {
		b = le.AppendUint32(b, uint32(tagArray))
		element = element.Elem()
	}
	t := slices.Index(valueTypes[:], element)
	if t < 0 || element == nil {
		return nil, fmt.Errorf("GGUF cannot hold a value of type %T", value)
	}
	b = le.AppendUint32(b, uint32(t))
	if v.Kind() == reflect.Slice {
		b = le.AppendUint64(b, uint64(v.Len()))
	}
	switch value := value.(type) {
	case string:
		return appendString(b, value), nil
	case []string:
		for _, s := range value {
			b = appendString(b, s)
		}
		return b, nil
	}
	return binary.Append(b, le, value)
}
