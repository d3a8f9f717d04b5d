package network

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// pingEvery is shorter than any NAT's memory of a UDP mapping.
	pingEvery = 10 * time.Second

	// pingTimeout is how long a tracker may take to answer a ping.
	pingTimeout = 5 * time.Second

	// lineBacklog is the most messages that wait for a slow reader. Further ones
	// are dropped, and the calls that they belong to time out.
	lineBacklog = 64
)

// A line is either end of a rendezvous. Sending on it never blocks.
type line struct {
	conn   Conn
	reader *wire.Reader
	outbox chan wire.Message
	done   chan struct{}
}

func newLine(c Conn) *line {
	l := &line{c, wire.NewReader(c), make(chan wire.Message, lineBacklog), make(chan struct{})}
	l.reader.FieldLimit = wire.MaxRendezvousBytes
	l.reader.Weights = refuseWeights
	go l.write()
	return l
}

func refuseWeights(*wire.Chunks, int) ([]byte, error) { return nil, wire.ErrMalformed }

func (l *line) send(m wire.Message) {
	select {
	case l.outbox <- m:
	default:
	}
}

func (l *line) write() {
	for {
		select {
		case <-l.done:
			return
		case m := <-l.outbox:
			if l.conn.SetWriteDeadline(time.Now().Add(pingEvery)) != nil || wire.Write(l.conn, m) != nil {
				l.cut()
				return
			}
		}
	}
}

func (l *line) read(timeout time.Duration) (wire.Message, error) {
	if err := l.conn.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return nil, err
	}
	return l.reader.Read()
}

// cut makes read fail. Anybody may call it.
func (l *line) cut() { _ = l.conn.Close() }

// close is called once, by the reader.
func (l *line) close() {
	l.cut()
	close(l.done)
}
