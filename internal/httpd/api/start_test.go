package api

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// A slowStarter takes a minute to find that its chatter cannot start.
type slowStarter struct {
	Backend
	err error
}

func (s slowStarter) Chatter() (Chatter, error) {
	time.Sleep(time.Minute + time.Second)
	return nil, s.err
}

func TestAStreamIsKeptAliveWhileADonorsChatterStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Conn{Request: httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)}
		backend := slowStarter{err: errors.New("no disk")}
		turn := Turn{Model: "m"}
		turn.Messages = []engine.Message{{Role: "user", Content: "hello"}}
		keepAlives := 0
		_, err := c.chat(backend, turn, nil, func() { keepAlives++ })
		if want := int(time.Minute / KeepAliveInterval); keepAlives != want || !errors.Is(err, backend.err) {
			t.Errorf("%d keep-alives were sent, want %d; the error is %v", keepAlives, want, err)
		}
	})
}
