package exchange

import (
	"bytes"
	"math"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestChunksAreFramedWhereTheyWereRead(t *testing.T) {
	cases := map[string]struct {
		earlierBytes, dataBytes, capacity int
		staysInPlace                      bool
	}{
		"the first frame":           {0, 1000, 2000, true},
		"after a few messages":      {100, 1000, 2000, true},
		"after a longer frame":      {1500, 100, 2000, false},
		"no room for the data":      {100, 1000, 500, false},
		"no room even for the head": {100, 10, 110, false},
	}
	for name, c := range cases {
		frames := make([]byte, c.earlierBytes, c.capacity)
		for i := range frames {
			frames[i] = byte(i)
		}
		data := bytes.Repeat([]byte("0123456789"), c.dataBytes/10)
		m := wire.Chunks{Ref: manifest.Ref{Index: 1 << 30}, First: 255, Count: 255, HeldMs: math.MaxInt32, Data: data}
		want := wire.Append(bytes.Clone(frames), &m)

		m.Data = append(roomForChunks(frames), data...)
		got := appendChunks(frames, &m)
		if !bytes.Equal(got, want) {
			t.Errorf("%s: the frames differ", name)
		} else if inPlace := &got[len(got)-c.dataBytes] == &m.Data[0]; inPlace != c.staysInPlace {
			t.Errorf("%s: in place is %t", name, inPlace)
		}
	}
}

// An interjectingConn takes interjections while it is open to them.
type interjectingConn struct {
	network.Conn
	open        bool
	interjected int
}

func (c *interjectingConn) Interject(wire.Message) bool {
	if c.open {
		c.interjected++
	}
	return c.open
}

func TestAMessageOvertakesABatchButNoOtherMessage(t *testing.T) {
	conn := &interjectingConn{open: true}
	l := &link{writing: true, conn: conn}
	send := func(when string, wantOvertakes bool) {
		t.Helper()
		before := conn.interjected
		queued := l.control.count
		l.send(new(wire.Ping))
		overtook := conn.interjected > before
		if waits := l.control.count > queued; overtook != wantOvertakes || waits == wantOvertakes {
			t.Errorf("%s: it overtook: %t; it waits: %t", when, overtook, waits)
		}
	}
	l.upload(batch{})
	send("before the batch has begun", false)
	l.next(true)
	send("while a message is being written", false)
	l.next(true)
	l.next(true)
	send("while the batch is being written", true)
	conn.open = false
	send("when the connection declines", false)
	conn.open = true
	send("behind the one that was declined", false)
}
