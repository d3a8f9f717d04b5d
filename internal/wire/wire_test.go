package wire_test

import (
	"bytes"
	"errors"
	"io"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func readOne(frame []byte) (wire.Message, error) {
	return wire.NewReader(bytes.NewReader(frame)).Read()
}

func TestEveryKindHasASample(t *testing.T) {
	for k := range 256 {
		kind := wire.Kind(k)
		if sampled := slices.ContainsFunc(samples(), func(m wire.Message) bool { return m.Kind() == kind }); sampled != kind.Known() {
			t.Errorf("kind %d: known %v, sampled %v", kind, kind.Known(), sampled)
		}
	}
}

func TestMessagesSurviveTheWire(t *testing.T) {
	var stream bytes.Buffer
	// This frame is of a kind that only a later version knows.
	stream.Write([]byte{255, 2, 0, 'h', 'i'})
	if err := wire.Write(&stream, samples()...); err != nil {
		t.Fatal(err)
	}
	r := wire.NewReader(&stream)
	for _, sent := range samples() {
		if got, err := r.Read(); err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("sent %+v, got %+v, %v", sent, got, err)
		}
	}
	if _, err := r.Read(); !errors.Is(err, io.EOF) {
		t.Errorf("at the end, got %v", err)
	}
}

func TestSourcesSpellEachPeerOnce(t *testing.T) {
	list := []wire.Source{{Peer: wire.Peer{ID: wire.PeerID{1}, Addrs: []string{"192.0.2.1:4100"}}}}
	frame := wire.Append(nil, &wire.Sources{Lists: slices.Repeat([][]wire.Source{list}, 100)})
	if len(frame) > 400 {
		t.Errorf("one peer in 100 lists takes %d bytes", len(frame))
	}
}

func TestBadFramesAreRefused(t *testing.T) {
	good := wire.Append(nil, &wire.Chunks{Count: 1, Data: []byte("weights")})
	for _, c := range []struct {
		name  string
		frame []byte
		want  error
	}{
		{"cut short", good[:len(good)-1], io.ErrUnexpectedEOF},
		{"too long", []byte{byte(wire.KindChunks), 0, 0xff, 0xff, 0xff, 0x7f}, wire.ErrMalformed},
		{"weights in another kind", []byte{byte(wire.KindPing), 1, 1, 0, 0}, wire.ErrMalformed},
		{"fields missing", []byte{byte(wire.KindRequest), 1, 0, 0}, wire.ErrMalformed},
		{"chunks past the last", wire.Append(nil, &wire.Chunks{First: 255, Count: 2}), wire.ErrMalformed},
		{"too many asks", wire.Append(nil, &wire.Request{Asks: slices.Repeat([]wire.Ask{{}}, wire.MaxAsks+1)}), wire.ErrMalformed},
		{"an escape in a build's name", wire.Append(nil, &wire.Hello{Software: wire.Software{Build: "\x1b[2J"}}), wire.ErrMalformed},
		{"no such class", wire.Append(nil, &wire.Request{Asks: []wire.Ask{{Class: 9}}}), wire.ErrMalformed},
	} {
		if _, err := readOne(c.frame); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, err, c.want)
		}
	}
}

func TestTheLargestMessagesBetweenPeersFitTheirLimit(t *testing.T) {
	ask := wire.Ask{
		Ref:    manifest.Ref{Model: math.MaxUint64, Index: math.MaxUint32},
		Chunks: manifest.ChunkRange(0, manifest.MaxChunks),
	}
	asks := slices.Repeat([]wire.Ask{ask}, wire.MaxAsks)
	have := &wire.Have{Parts: slices.Repeat([]wire.Part{{Index: ask.Ref.Index, Chunks: ask.Chunks}}, wire.MaxAsks)}
	for i := range uint32(wire.MaxWhole) {
		// Descending indexes take the most bytes to encode.
		have.Whole = append(have.Whole, wire.MaxWhole-i)
	}
	for _, m := range []wire.Message{have, &wire.Request{Asks: asks, Cancels: asks}} {
		if _, err := wire.ReadOne[wire.Message](bytes.NewReader(wire.Append(nil, m)), wire.MaxPeerFieldBytes); err != nil {
			t.Errorf("%T: %v", m, err)
		}
	}
}

func FuzzMessages(f *testing.F) {
	for _, m := range samples() {
		f.Add(wire.Append(nil, m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		m, err := readOne(frame)
		if err != nil {
			return
		}
		again, err := readOne(wire.Append(nil, m))
		// A Sources message writes each peer out once, so a peer with two descriptions is decoded with the first.
		if err != nil || (m.Kind() != wire.KindSources && !reflect.DeepEqual(again, m)) {
			t.Errorf("%+v came back as %+v, %v", m, again, err)
		}
	})
}
