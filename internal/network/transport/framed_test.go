package transport

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/iotest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

func TestAProbeDoesNotTripOverAnOldDeadline(t *testing.T) {
	a, b := net.Pipe()
	defer a.Close()
	heard := make(chan governor.Probe, 1)
	go io.Copy(io.Discard, &framedConn{Conn: b, heard: func(m governor.Probe) { heard <- m }})
	c := &framedConn{Conn: a}
	c.SetWriteDeadline(time.Unix(1, 0))
	c.sendProbe(governor.Probe{SentAt: 7})
	select {
	case m := <-heard:
		if m.SentAt != 7 {
			t.Errorf("heard %+v", m)
		}
	case <-time.After(patience):
		t.Fatal("the probe did not come")
	}
	if _, err := c.Write([]byte{1}); err == nil {
		t.Error("the caller's deadline was forgotten")
	}
}

type readerConn struct {
	net.Conn
	reader io.Reader
}

func (c readerConn) Read(b []byte) (int, error) { return c.reader.Read(b) }

// FuzzFrames checks that a stream gives the same bytes however it is cut up and interrupted.
func FuzzFrames(f *testing.F) {
	f.Add(bytes.Join([][]byte{{0, 2, 'h', 'i', 0, 0}, make([]byte, governor.ProbeBytes), {0, 1, '!'}}, nil))
	f.Fuzz(func(t *testing.T, stream []byte) {
		read := func(r io.Reader) (data []byte, probes int) {
			c := &framedConn{Conn: readerConn{reader: r}, heard: func(governor.Probe) { probes++ }}
			for {
				more, err := io.ReadAll(c)
				data = append(data, more...)
				if err != iotest.ErrTimeout { //nolint:errorlint // it is never wrapped
					return data, probes
				}
			}
		}
		whole, probes := read(bytes.NewReader(stream))
		pieces, again := read(iotest.TimeoutReader(iotest.OneByteReader(bytes.NewReader(stream))))
		if !bytes.Equal(whole, pieces) || probes != again {
			t.Errorf("%q and %d probes, then %q and %d", whole, probes, pieces, again)
		}
	})
}
