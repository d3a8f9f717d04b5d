//go:build linux

package link

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// size says how many bytes some frames have, and which chunks they carry.
type size struct {
	// weights and control are how many of the frames' bytes are weights, and how many are anything else.
	weights, control uint32

	// ref names the slice that the weights belong to, and first and count say which of its chunks they are.
	ref          manifest.Ref
	first, count uint16
}

// cost returns the bytes of a link that the frames take up.
func (s size) cost(scale float64) float64 { return float64(s.weights)*scale + float64(s.control) }

// meter splits the bytes of frames into weights and the rest. It reuses its readers, so that a frame costs few allocations.
type meter struct {
	source bytes.Reader
	frames *wire.Reader
	// A frame without weights, such as a manifest, may be written in pieces. If the last write ended within its header,
	// head holds that much of it. Otherwise left is how many of its bytes are still to come.
	head []byte
	left int
}

// skipControl returns how many bytes at the start of p belong to one frame of a known kind without weights, whole or not.
func (m *meter) skipControl(p []byte) (n int) {
	const maxHeaderBytes = 1 + 2*binary.MaxVarintLen32
	if m.left == 0 {
		had := len(m.head)
		m.head = append(m.head, p[:min(len(p), maxHeaderBytes)]...)
		m.source.Reset(m.head)
		h, err := wire.ReadHeader(&m.source)
		kind := wire.Kind(m.head[0])
		isControl := kind.Known() && kind != wire.KindChunks
		if isControl && errors.Is(err, io.ErrUnexpectedEOF) {
			return len(m.head) - had
		}
		if isControl && err == nil {
			m.left = len(m.head) - m.source.Len() - had + h.FieldBytes
		}
		m.head = m.head[:0]
	}
	n = min(m.left, len(p))
	m.left -= n
	return n
}

// weigh measures the frames at the start of p, up to and including the first that
// carries weights, and returns how many bytes they are. Whatever is not part of a
// control message, nor a whole frame of chunks, counts as weights, so that nothing travels free.
func (m *meter) weigh(p []byte) (s size, n int) {
	for n < len(p) && s.weights == 0 {
		if control := m.skipControl(p[n:]); control > 0 {
			s.control += uint32(control)
			n += control
			continue
		}
		m.source.Reset(p[n:])
		h, err := wire.ReadHeader(&m.source)
		length := len(p) - n - m.source.Len() + h.FieldBytes + h.WeightBytes
		switch {
		case err != nil || n+length > len(p):
			length = len(p) - n
			s.weights = uint32(length)
		case !h.Kind.Known():
			s.weights = uint32(length)
		default:
			s.weights = uint32(h.WeightBytes)
			s.control += uint32(length - h.WeightBytes)
			if s.weights > 0 {
				m.name(&s, p[n:n+length-h.WeightBytes])
			}
		}
		n += length
	}
	return s, n
}

// name notes which chunks a Chunks frame carries, given all of it but the weights.
func (m *meter) name(s *size, frame []byte) {
	if m.frames == nil {
		m.frames = wire.NewReader(&m.source)
		m.frames.Weights = func(*wire.Chunks, int) ([]byte, error) { return nil, nil }
	}
	m.source.Reset(frame)
	message, _ := m.frames.Read() // A malformed frame is counted without saying which chunks it has.
	if c, ok := message.(*wire.Chunks); ok {
		s.ref = c.Ref
		s.first = uint16(c.First)
		s.count = uint16(c.Count)
	}
}
