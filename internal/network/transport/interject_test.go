package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// readThrough reads a lanedConn's bytes one at a time, with a timeout after each. It marks where in the stream each interjection came.
func readThrough(sent []byte) (stream string, _ error) {
	c := &lanedConn{Conn: readerConn{reader: &stutterer{from: bytes.NewReader(sent)}}}
	c.interjected = func(m wire.Message) error {
		stream += fmt.Sprintf("<%v>", m)
		return nil
	}
	for b := make([]byte, 1); ; {
		n, err := c.Read(b)
		stream += string(b[:n])
		if err != nil && !errors.Is(err, iotest.ErrTimeout) {
			return stream, err
		}
	}
}

type stutterer struct {
	from     io.Reader
	timedOut bool
}

func (s *stutterer) Read(b []byte) (int, error) {
	if s.timedOut = !s.timedOut; s.timedOut {
		return 0, iotest.ErrTimeout
	}
	return s.from.Read(b[:min(len(b), 1)])
}

func TestInterjectionsArePinnedAndPrecedeTheNextWrite(t *testing.T) {
	const want = "0002" + "6869" + "0000" + "0008" + "09010001" + "09010000" + "0001" + "21"
	var sent tape
	c := &lanedConn{Conn: &sent}
	c.Write([]byte("hi"))
	c.writing.Lock()
	c.interject(wire.Append(nil, &wire.Ping{Reply: true}))
	c.interject(wire.Append(nil, &wire.Ping{}))
	c.writing.Unlock()
	c.Write([]byte("!"))
	if got := fmt.Sprintf("%x", sent.bytes.Bytes()); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if got, err := readThrough(sent.bytes.Bytes()); got != "hi<&{true}><&{false}>!" || !errors.Is(err, io.EOF) {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestInterjectionsAreBounded(t *testing.T) {
	c := &lanedConn{Conn: new(tape)}
	c.writing.Lock()
	if !c.interject(make([]byte, governor.ControlBytes)) || c.interject([]byte{0}) {
		t.Error("a stalled connection must take ControlBytes, and no more")
	}
	c.writing.Unlock()

	weights := wire.Append(nil, &wire.Chunks{Data: []byte("x")})
	for name, sent := range map[string][]byte{
		"too long": {0, 0, governor.ControlBytes >> 8, 1},
		"weights":  slices.Concat([]byte{0, 0, 0, byte(len(weights))}, weights),
	} {
		if _, err := readThrough(sent); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func FuzzLanedRead(f *testing.F) {
	f.Add([]byte{0, 1, 'x', 0, 0, 0, 4, 9, 1, 0, 1})
	f.Fuzz(func(t *testing.T, sent []byte) {
		if _, err := readThrough(sent); err == nil {
			t.Error("the stream never ended")
		}
	})
}

func TestAMessageOvertakesALongWrite(t *testing.T) { overtakeALongWrite(t, (*Sockets).DialQUIC) }

func TestAMessageOvertakesALongWriteWithoutUDP(t *testing.T) {
	overtakeALongWrite(t, (*Sockets).DialTCP)
}

func overtakeALongWrite(t *testing.T, dial func(*Sockets, context.Context, wire.PeerID, netip.AddrPort) (*Stream, error)) {
	t.Helper()
	// At the governor's first rates the write would take half a minute.
	const writeBytes = 32 << 20
	subnet := netip.MustParsePrefix("192.0.2.0/24")
	key := newKey()
	receiver := listen(t, key)
	accepted := make(chan *Stream, 1)
	receiver.Accept(func(s *Stream) { accepted <- NewPacer(governor.Polite).PaceWithLane(s, subnet, nil) })
	stream, err := dial(listen(t, newKey()), t.Context(), idOf(key), receiver.Addr())
	if err != nil {
		t.Fatal(err)
	}
	sender := NewPacer(governor.Polite).PaceWithLane(stream, subnet, nil)
	defer sender.Abort()
	go sender.Write(make([]byte, writeBytes))
	far := <-accepted
	defer far.Abort()
	var got wire.Message
	errHeard := errors.New("a message has come")
	far.OnInterjection(func(m wire.Message) error {
		got = m
		return errHeard
	})

	want := &wire.Follow{UrgencyMs: 7}
	stream.version = interjectionsSince - 1
	if sender.Interject(want) {
		t.Error("a peer that cannot read an interjection was sent one")
	}
	stream.version = wire.Version
	if !sender.Interject(want) {
		t.Fatal("the message was declined")
	}
	if _, err := io.CopyN(io.Discard, far, writeBytes); !errors.Is(err, errHeard) || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}
