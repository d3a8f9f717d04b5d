package network

import (
	"errors"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// IdleBufferBytes is the size of buffer for a Listener's Reader. Every Conn has a buffer beneath it, so more would save little.
const IdleBufferBytes = 64

// ErrLater is what a Listener's Handle returns if it has left a message to another goroutine, which must call Resume.
var ErrLater = errors.New("the message is still being handled")

// A Listener reads the messages of a Conn that is mostly idle. Over a lean link it has no
// goroutine between messages, which spares a large tracker a hundred thousand stacks.
type Listener struct {
	Conn    Conn
	Reader  *wire.Reader  // of Conn
	Silence time.Duration // the longest wait for a message

	Handle func(wire.Message) error // is called for one message at a time
	Done   func(error)              // is called once, when reading or Handle has failed
}

// Listen may return before Done is called.
func (l *Listener) Listen() {
	if l.await() {
		l.read()
	}
}

// Resume follows [ErrLater], with what Handle would have returned.
func (l *Listener) Resume(err error) {
	if err != nil {
		l.Done(err)
		return
	}
	l.Listen()
}

func (l *Listener) read() {
	for more := true; more; more = l.await() {
		m, err := l.Reader.Read()
		if err == nil {
			err = l.Handle(m)
		}
		if errors.Is(err, ErrLater) {
			return
		}
		if err != nil {
			l.Done(err)
			return
		}
	}
}

// await reports whether the caller is to read the next message. If not, another goroutine will.
func (l *Listener) await() bool {
	_ = l.Conn.SetReadDeadline(time.Now().Add(l.Silence)) // if this fails, so does the read
	plain, ok := l.Conn.(*conn)
	return !ok || l.Reader.Buffered() > 0 || !plain.Park(l.read)
}
