// Package wire defines what nodes say to each other.
//
// Every stream carries a sequence of frames, each holding one message:
//
//	kind     1 byte
//	uvarint  length of the fields, at most MaxFieldBytes
//	uvarint  length of the weights, at most MaxWeightBytes
//	fields   the message's fields, in order, without tags
//	weights  model weights; only a Chunks message has any
//
// Weights are set apart so that they need not be copied, and so that a link can
// be metered without understanding the messages.
//
// The bytes of every message are pinned in testdata, so a message changes only by growing:
//
//   - A new field goes at the end, after "if c.ended() { return }". An older reader skips it, and a newer reader
//     leaves it zero when an older peer has not sent it. So zero must mean what the message meant before.
//   - A new field of a list's items goes at the end of the message too, as one value for each item.
//   - A new value of an enumeration would be refused by older readers. Say it in a new field instead.
//   - A new kind is skipped by older readers, so nothing may wait for an answer to it.
//
// Decoding checks form and size only. Nothing read here is yet known to be true.
package wire

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// These constants limit the size of one frame, which is one message on a stream.
const (
	// MaxFieldBytes is the most bytes of fields in one frame. It is enough for a manifest of some 400,000 slices.
	MaxFieldBytes  = 16 << 20
	MaxWeightBytes = 16 << 20

	// MaxPeerFieldBytes is the limit between peers, any of which may be hostile. A frame
	// that is never finished then holds about as much memory as its connection does.
	MaxPeerFieldBytes = 64 << 10
)

// firstReadBytes is the most memory that is allocated for a frame before any of its content has arrived.
const firstReadBytes = 4 << 10

// ErrMalformed reports a frame that no correct peer would send.
var ErrMalformed = errors.New("the peer sent a malformed frame")

// ErrSkip is what Reader.Admit returns for a frame that is to be discarded.
var ErrSkip = errors.New("the frame is not wanted")

// Message is the content of one frame.
type Message interface {
	Kind() Kind
	// fields visits each field in order; one method serves both directions,
	// so that they cannot disagree.
	fields(c *codec)
}

// Header is the start of a frame.
type Header struct {
	Kind        Kind
	FieldBytes  int
	WeightBytes int
}

// ReadHeader reads the start of a frame. It returns io.EOF if the stream ends
// before the frame begins.
func ReadHeader(r io.ByteReader) (Header, error) {
	kind, err := r.ReadByte()
	if err != nil {
		return Header{}, err
	}
	var lengths [2]uint64
	for i := range lengths {
		lengths[i], err = binary.ReadUvarint(r)
		if err != nil {
			return Header{}, cutShort(err)
		}
	}
	tooLong := lengths[0] > MaxFieldBytes || lengths[1] > MaxWeightBytes
	strayWeights := lengths[1] > 0 && Kind(kind) != KindChunks
	if tooLong || strayWeights {
		return Header{}, fmt.Errorf("%w: a message of kind %d claims %d bytes of fields and %d bytes of weights, which is more than that kind allows",
			ErrMalformed, kind, lengths[0], lengths[1])
	}
	return Header{Kind(kind), int(lengths[0]), int(lengths[1])}, nil
}

func cutShort(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// Append appends m's frame to buf.
func Append(buf []byte, m Message) []byte {
	return append(AppendHead(buf, m), weightsOf(m)...)
}

// AppendHead appends m's frame to buf, up to where its weights begin.
func AppendHead(buf []byte, m Message) []byte {
	start := len(buf)
	c := codec{buf: buf}
	m.fields(&c)

	header := append(make([]byte, 0, 1+2*binary.MaxVarintLen32), byte(m.Kind()))
	header = binary.AppendUvarint(header, uint64(len(c.buf)-start))
	header = binary.AppendUvarint(header, uint64(len(weightsOf(m))))
	return slices.Insert(c.buf, start, header...)
}

func weightsOf(m Message) []byte {
	if chunks, ok := m.(*Chunks); ok {
		return chunks.Data
	}
	return nil
}

// Write sends the messages in one call of w.Write.
func Write(w io.Writer, messages ...Message) error {
	var buf []byte
	for _, m := range messages {
		buf = Append(buf, m)
	}
	_, err := w.Write(buf)
	return err
}

// Reader reads messages from a stream.
type Reader struct {
	// FieldLimit is the most bytes of fields that a frame may have.
	FieldLimit int
	// Weights, if set, supplies the n bytes of memory that a Chunks message's
	// data is read into. By returning an error it refuses the frame.
	Weights func(m *Chunks, n int) ([]byte, error)
	// Admit, if set, is called before any of a frame's fields are read. It may block. By returning an error it refuses
	// the frame, and by returning ErrSkip it has the frame discarded, which takes no memory.
	Admit func(Header) error
	// Progress, if set, is called while a frame is incomplete, with how many bytes of its fields and weights have arrived.
	// By returning an error it ends the Read.
	Progress func(h Header, arrivedBytes int) error

	r *bufio.Reader
}

// NewReader returns a Reader with the widest limits.
func NewReader(r io.Reader) *Reader {
	// The read buffer is small, because a node has one for each of its many connections, and large reads bypass it
	// anyway.
	return NewReaderSize(r, 1024)
}

// NewReaderSize is like NewReader, with a read buffer of the given size.
func NewReaderSize(r io.Reader, bufferBytes int) *Reader {
	return &Reader{FieldLimit: MaxFieldBytes, r: bufio.NewReaderSize(r, bufferBytes)}
}

// RefuseWeights rejects every frame that carries weights. Protocols that never carry weights use it as their
// Reader.Weights.
func RefuseWeights(*Chunks, int) ([]byte, error) { return nil, ErrMalformed }

// Read returns the next message of a kind that this version knows. The message
// owns its memory, apart from what Weights supplied.
func (r *Reader) Read() (Message, error) {
	for {
		h, err := ReadHeader(r.r)
		if err != nil {
			return nil, err
		}
		if h.FieldBytes > r.FieldLimit {
			return nil, fmt.Errorf("%w: a message of kind %d has %d bytes of fields, which is over the limit", ErrMalformed, h.Kind, h.FieldBytes)
		}
		m := h.Kind.message()
		if m != nil && r.Admit != nil {
			err = r.Admit(h)
		}
		if m == nil || errors.Is(err, ErrSkip) {
			if _, err := r.r.Discard(h.FieldBytes + h.WeightBytes); err != nil {
				return nil, cutShort(err)
			}
			continue
		}
		if err != nil {
			return nil, err
		}
		fields, err := r.take(h, 0, h.FieldBytes)
		if err != nil {
			return nil, err
		}
		c := codec{buf: fields, decoding: true}
		m.fields(&c)
		if c.failed {
			return nil, fmt.Errorf("%w: the fields of a message of kind %d cannot be decoded", ErrMalformed, h.Kind)
		}
		if chunks, ok := m.(*Chunks); ok {
			chunks.Data, err = r.weights(h, chunks)
			if err != nil {
				return nil, err
			}
		}
		return m, nil
	}
}

// Decode returns the message in the frame at the start of b, and the frame's size. The size is zero if b
// does not begin with a whole, well-formed frame of a known kind without weights, which a Reader must then deal with.
func Decode(b []byte) (m Message, size int) {
	r := bytes.NewReader(b)
	h, err := ReadHeader(r)
	isWhole := err == nil && h.FieldBytes <= r.Len()
	if !isWhole || h.Kind == KindChunks {
		return nil, 0
	}
	m = h.Kind.message()
	if m == nil {
		return nil, 0
	}
	start := len(b) - r.Len()
	// The fields are copied, because the decoded message may keep pointers into them.
	c := codec{buf: slices.Clone(b[start : start+h.FieldBytes]), decoding: true}
	m.fields(&c)
	if c.failed {
		return nil, 0
	}
	return m, start + h.FieldBytes
}

// Buffered returns how many bytes the Reader has taken from the stream and has yet to decode.
func (r *Reader) Buffered() int { return r.r.Buffered() }

// ReadOne reads the only message of a stream, which must be an M with at most
// fieldLimit bytes of fields and no weights.
func ReadOne[M Message](stream io.Reader, fieldLimit int) (M, error) {
	r := NewReader(stream)
	r.FieldLimit = fieldLimit
	r.Weights = RefuseWeights
	m, err := r.Read()
	one, ok := m.(M)
	if err == nil && !ok {
		err = fmt.Errorf("%w: got a message of kind %d, but expected a %T", ErrMalformed, m.Kind(), one)
	}
	return one, err
}

func (r *Reader) weights(h Header, m *Chunks) ([]byte, error) {
	if r.Weights == nil {
		return r.take(h, h.FieldBytes, h.WeightBytes)
	}
	buf, err := r.Weights(m, h.WeightBytes)
	if err != nil {
		return nil, err
	}
	return buf, r.fill(h, h.FieldBytes, buf)
}

// take reads the n bytes at an offset in a frame. It allocates as they arrive, so that a peer cannot cost
// us memory by merely announcing a large frame.
func (r *Reader) take(h Header, offset, n int) ([]byte, error) {
	var buf []byte
	for len(buf) < n {
		had := len(buf)
		step := min(n-had, max(had, firstReadBytes))
		buf = slices.Grow(buf, step)[:had+step]
		if err := r.fill(h, offset+had, buf[had:]); err != nil {
			return nil, err
		}
	}
	return buf, nil
}

// fill reads the bytes at an offset in a frame into buf, and reports the frame's progress.
func (r *Reader) fill(h Header, offset int, buf []byte) error {
	for len(buf) > 0 {
		n, err := io.ReadAtLeast(r.r, buf, 1)
		if err != nil {
			return cutShort(err)
		}
		buf = buf[n:]
		offset += n
		if r.Progress != nil && offset < h.FieldBytes+h.WeightBytes {
			if err := r.Progress(h, offset); err != nil {
				return err
			}
		}
	}
	return nil
}
