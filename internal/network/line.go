package network

import (
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// pingEvery is shorter than any NAT's memory of a UDP mapping.
	pingEvery = 10 * time.Second

	// While a rider's heartbeats keep the mapping open, a ping is needed only so that
	// the tracker will notice if it has moved.
	riddenPingEvery = time.Minute

	// pingTimeout is how long a tracker may take to answer a ping.
	pingTimeout = 5 * time.Second

	// lineBacklog is the most messages that wait for a slow reader. Further ones
	// are dropped, and the calls that they belong to time out.
	lineBacklog = 64
)

// A line is either end of a rendezvous. Sending on it never blocks, and an idle
// one costs only the goroutine that reads it.
type line struct {
	conn   Conn
	reader *wire.Reader

	mu      sync.Mutex
	queue   []wire.Message
	writing bool
}

func newLine(c Conn) *line {
	l := &line{conn: c, reader: wire.NewReader(c)}
	l.reader.FieldLimit = wire.MaxRendezvousBytes
	l.reader.Weights = wire.RefuseWeights
	return l
}

func (l *line) send(m wire.Message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) < lineBacklog {
		l.queue = append(l.queue, m)
	}
	if !l.writing {
		l.writing = true
		go l.write()
	}
}

func (l *line) write() {
	for queue := l.take(); len(queue) > 0; queue = l.take() {
		if l.conn.SetWriteDeadline(time.Now().Add(pingEvery)) != nil || wire.Write(l.conn, queue...) != nil {
			l.cut()
		}
	}
}

// take empties the queue. If it was empty, the writer must stop.
func (l *line) take() (queue []wire.Message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	queue, l.queue, l.writing = l.queue, nil, len(l.queue) > 0
	return queue
}

func (l *line) read(timeout time.Duration) (wire.Message, error) {
	if err := l.conn.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return nil, err
	}
	return l.reader.Read()
}

// cut ends the line, and makes read fail. Anybody may call it.
func (l *line) cut() { _ = l.conn.Close() }
