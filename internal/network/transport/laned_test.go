package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"testing/iotest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A tape is a connection that keeps what is written to it.
type tape struct {
	net.Conn
	bytes bytes.Buffer
}

func (c *tape) Write(b []byte) (int, error) {
	return c.bytes.Write(b)
}

func TestAStreamKeepsItsOrderAsItMovesBetweenCarriers(t *testing.T) {
	var quic tape
	var tcp [3]tape
	sender := &lanedConn{Conn: &quic}
	for i := range tcp {
		sender.lanes[i].Store(&Stream{Conn: &tcp[i]})
		sender.attached.Add(1)
	}
	random := rand.NewChaCha8([32]byte{})
	var sent []byte
	for i, size := range []int{1, 70_000, 0, maxLanedFrameBytes, 3, markReady, 9, 300_000, maxLanedFrameBytes, 1} {
		sender.preferredLanes.Store(int32(i % 4))
		part := make([]byte, size)
		random.Read(part)
		if n, err := sender.Write(part); n != size || err != nil {
			t.Fatal(n, err)
		}
		sent = append(sent, part...)
	}
	if quic.bytes.Len() < maxLanedFrameBytes || tcp[2].bytes.Len() < maxLanedFrameBytes {
		t.Fatalf("%d bytes went over QUIC, and %d over the last lane", quic.bytes.Len(), tcp[2].bytes.Len())
	}

	// Each carrier times out once, in the middle of its first header.
	interrupted := func(c *tape) net.Conn {
		return readerConn{reader: iotest.TimeoutReader(iotest.OneByteReader(&c.bytes))}
	}
	receiver := &lanedConn{Conn: interrupted(&quic)}
	for i := range tcp {
		receiver.lanes[i].Store(&Stream{Conn: interrupted(&tcp[i])})
		receiver.attached.Add(1)
	}
	var got []byte
	for err := iotest.ErrTimeout; errors.Is(err, iotest.ErrTimeout); {
		var more []byte
		more, err = io.ReadAll(receiver)
		got = append(got, more...)
	}
	if !bytes.Equal(got, sent) || receiver.ready() != len(tcp) {
		t.Errorf("%d bytes were sent, and %d others arrived; %d lanes are ready", len(sent), len(got), receiver.ready())
	}
}

func TestAMoveToALaneThatDoesNotExistIsRefused(t *testing.T) {
	c := &lanedConn{Conn: readerConn{reader: bytes.NewReader([]byte{markMove >> 8, markMove&0xff + 1, 0, 1, 'x'})}}
	if _, err := c.Read(make([]byte, 1)); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("got %v", err)
	}
}

func TestALaneKeepsADeadlineFromBeforeItCame(t *testing.T) {
	quic, _ := net.Pipe()
	tcp, _ := net.Pipe()
	defer time.AfterFunc(patience, func() { tcp.Close() }).Stop()
	c := &lanedConn{Conn: quic, in: striper{lanes: 1}}
	c.SetDeadline(time.Unix(1, 0))
	c.attach(0, &Stream{Conn: tcp})
	if _, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("got %v", err)
	}
}

// A spy counts the writes to a connection.
type spy struct {
	net.Conn
	writes int
}

func (c *spy) Write(b []byte) (int, error) {
	c.writes++
	return c.Conn.Write(b)
}

func TestALongWriteOverTLSTakesFewSystemCalls(t *testing.T) {
	key := newKey()
	a, b := socketPair(t)
	socket := &spy{Conn: a}
	sent := make([]byte, 16*gatherBytes+5)
	rand.NewChaCha8([32]byte{}).Read(sent)
	server := listen(t, key)
	arrived := make(chan []byte, 1)
	go func() {
		got := make([]byte, len(sent))
		if p, err := server.Secure(t.Context(), &Stream{Conn: b, abort: func() { b.Close() }}, nil); err == nil {
			io.ReadFull(p, got)
		}
		arrived <- got
	}()
	p, err := listen(t, newKey()).Secure(t.Context(), &Stream{Conn: socket, abort: func() { a.Close() }}, new(idOf(key)))
	if err != nil {
		t.Fatal(err)
	}
	socket.writes = 0
	if n, err := p.Write(sent); n != len(sent) || err != nil {
		t.Fatal(n, err)
	}
	if !bytes.Equal(<-arrived, sent) || socket.writes > 17 {
		t.Errorf("the bytes differ, or %d writes are too many", socket.writes)
	}
}
