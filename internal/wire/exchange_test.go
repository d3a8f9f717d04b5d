package wire_test

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func exchangeMessages() []wire.Message {
	peer := wire.Peer{ID: wire.PeerID{1}, Role: wire.Seed, Reach: wire.ReachDialable, Addrs: []string{"192.0.2.1:4100"}}
	ref, chunks := manifest.Ref{Model: 1 << 63, Index: 7}, manifest.ChunkRange(60, 196)
	ask := wire.Ask{Ref: ref, Chunks: chunks, Class: wire.ClassPrefetch, Hashes: true, Common: true}
	return []wire.Message{
		&wire.Greeting{Self: peer, UpBytesPerS: 9},
		&wire.Ping{Reply: true},
		&wire.Lead{Model: 3},
		&wire.Follow{Model: 3, Stop: true},
		&wire.Watch{Refs: []manifest.Ref{ref}},
		&wire.Have{Model: 3, Whole: []uint32{5, 900, 2}, Parts: []wire.Part{{Index: 1, Chunks: chunks}}},
		&wire.Request{Received: 1, UrgencyMs: 2, UpBytesPerS: 3, DownBytesPerS: 5, Batch: 4, Full: true, Cancels: []wire.Ask{ask}, Asks: []wire.Ask{ask, {}}},
		&wire.Hashes{Ref: ref, Data: []byte("hashes")},
		&wire.Chunks{Ref: ref, First: 250, Count: 6, HeldMs: 7, Data: []byte("weights")},
		&wire.Refuse{Ref: ref, Chunks: chunks, Busy: true, Others: []wire.Peer{peer}},
	}
}

func TestExchangeMessagesSurviveTheWire(t *testing.T) {
	var stream bytes.Buffer
	stream.Write([]byte{255, 2, 0, 'h', 'i'}) // a kind of some later version
	if err := wire.Write(&stream, exchangeMessages()...); err != nil {
		t.Fatal(err)
	}
	r := wire.NewReader(&stream)
	for _, sent := range exchangeMessages() {
		if got, err := r.Read(); err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("sent %+v, got %+v, %v", sent, got, err)
		}
	}
	if _, err := r.Read(); !errors.Is(err, io.EOF) {
		t.Errorf("at the end, got %v", err)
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
		{"no such class", wire.Append(nil, &wire.Request{Asks: []wire.Ask{{Class: 9}}}), wire.ErrMalformed},
	} {
		if _, err := readOne(c.frame); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, err, c.want)
		}
	}
}

func FuzzExchangeMessages(f *testing.F) {
	for _, m := range exchangeMessages() {
		f.Add(wire.Append(nil, m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		m, err := readOne(frame)
		if err != nil || m.Kind() > wire.KindLead {
			return
		}
		if again, err := readOne(wire.Append(nil, m)); err != nil || !reflect.DeepEqual(again, m) {
			t.Errorf("%+v came back as %+v, %v", m, again, err)
		}
	})
}
