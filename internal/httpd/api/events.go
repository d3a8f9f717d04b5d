package api

import (
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	// keepAliveInterval is well under the idle limits of proxies and clients. A
	// first chat can wait for weights for minutes between two tokens.
	keepAliveInterval = 10 * time.Second
	// writeTimeout frees the slices of a chat whose client has stopped reading.
	writeTimeout = time.Minute
)

// An eventStream writes server-sent events, and comments while there are none.
// It sends no header before it has to, so that an early failure gets its status.
type eventStream struct {
	mu      sync.Mutex
	w       http.ResponseWriter // nil once the stream has ended
	started bool
	quiet   *time.Timer
}

func newEventStream(w http.ResponseWriter) *eventStream {
	s := &eventStream{w: w}
	s.mu.Lock()
	defer s.mu.Unlock()
	// A failure here also cancels the request, which is what ends the chat.
	s.quiet = time.AfterFunc(keepAliveInterval, func() { _ = s.write(": working") })
	return s
}

func (s *eventStream) send(event any) error {
	data, err := json.Marshal(event)
	if err != nil {
		return err
	}
	return s.write("data: " + string(data))
}

func (s *eventStream) write(line string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.w == nil {
		return io.ErrClosedPipe
	}
	if !s.started {
		s.started = true
		s.w.Header().Set("Content-Type", "text/event-stream")
		s.w.Header().Set("Cache-Control", "no-store")
		s.w.Header().Set("X-Accel-Buffering", "no") // for nginx
	}
	s.quiet.Reset(keepAliveInterval)
	control := http.NewResponseController(s.w)
	_ = control.SetWriteDeadline(time.Now().Add(writeTimeout)) // not every writer has deadlines
	if _, err := io.WriteString(s.w, line+"\n\n"); err != nil {
		return err
	}
	return control.Flush()
}

// fail reports a failure by status if it still can, or else as the last event.
// No [DONE] follows, so even a client that skips the event sees no clean end.
func (s *eventStream) fail(f *failure) {
	s.mu.Lock()
	if !s.started {
		f.write(s.w)
		s.w = nil
	}
	s.mu.Unlock()
	_ = s.send(f.body())
}

func (s *eventStream) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quiet.Stop()
	s.w = nil
}
