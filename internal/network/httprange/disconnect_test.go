package httprange

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

var errPaused = errors.New("paused")

func haltedIf(paused *atomic.Bool) func() error {
	return func() error {
		if paused.Load() {
			return errPaused
		}
		return nil
	}
}

func TestAHaltEndsADialAndAllowsNoOther(t *testing.T) {
	var paused atomic.Bool
	c := NewClient(Config{Halted: haltedIf(&paused)})
	dial := c.dialWith(&net.Dialer{Timeout: time.Minute, ControlContext: func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
		paused.Store(true)
		c.DisconnectIfHalted()
		<-ctx.Done()
		return ctx.Err()
	}})
	for _, want := range []error{context.Canceled, errPaused} {
		if _, err := dial(t.Context(), "tcp", "127.0.0.1:0"); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAHaltEndsARequestThatTheServerHasNotAnswered(t *testing.T) {
	var paused, asked atomic.Bool
	var client atomic.Pointer[Client]
	f := fileOn(t, Config{Halted: haltedIf(&paused), Silence: time.Hour}, func(w http.ResponseWriter, r *http.Request) {
		first := !asked.Swap(true)
		paused.Store(first)
		client.Load().DisconnectIfHalted()
		if !first {
			serveContents(w, r)
			return
		}
		select {
		case <-r.Context().Done():
		case <-time.After(time.Minute):
			t.Error("the connection stayed open")
		}
	})
	client.Store(f.client)
	if _, err := read(t, f); !errors.Is(err, errPaused) {
		t.Errorf("got %v, want the reason for the halt", err)
	}
	paused.Store(false)
	if got, err := read(t, f); got != "5678" {
		t.Errorf("after the halt, got %q and %v", got, err)
	}
}
