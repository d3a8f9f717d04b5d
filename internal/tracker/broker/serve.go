package broker

import (
	"io"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A Conn is a peer's whole session. A network.Conn is one.
type Conn interface {
	Source
	io.ReadWriteCloser
}

// Serve runs a session until it fails, for a test bench whose tracker is a broker and nothing more.
func (b *Broker) Serve(c Conn) {
	const backlog = 64
	defer c.Close()
	queue := make(chan wire.Message, backlog)
	done := make(chan struct{})
	defer close(done)
	go func() {
		for {
			select {
			case message := <-queue:
				// If the write fails, so does reading, which ends the session.
				_ = wire.Write(c, message)
			case <-done:
				return
			}
		}
	}()
	m := b.Join(c, func(message wire.Message) {
		select {
		case queue <- message:
		default:
		}
	})
	defer m.Leave()
	r := wire.NewReader(c)
	r.Weights = wire.RefuseWeights
	for message, err := r.Read(); err == nil; message, err = r.Read() {
		m.NoteAlive(time.Now())
		m.Hear(message)
	}
}
