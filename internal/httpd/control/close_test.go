package control

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

// closer is a Process that closes its server when it is changed or stopped, and is slow to answer.
type closer struct {
	Process
	server chan *Server
	delay  time.Duration
	closed chan error
}

func (c closer) Change(ctx context.Context, _, _ string, _ bool) (bool, error) {
	return true, c.Stop(ctx)
}

func (c closer) Stop(ctx context.Context) error {
	go func() { c.closed <- (<-c.server).Close() }()
	ctxtime.Sleep(ctx, c.delay)
	return nil
}

// callCloser makes a call on a closer, and returns the call's error once the server has closed.
func callCloser(t *testing.T, delay time.Duration, call func(context.Context, *Client) error) error {
	t.Helper()
	dir := t.TempDir()
	process := closer{server: make(chan *Server, 1), delay: delay, closed: make(chan error)}
	server, err := Offer(dir, nil, process, nil)
	if err != nil {
		t.Fatal(err)
	}
	process.server <- server
	client, ok := FindProcess(t.Context(), dir)
	if !ok {
		t.Fatal("the offer was not found")
	}
	err = call(t.Context(), client)
	if err := <-process.closed; err != nil {
		t.Error(err)
	}
	return err
}

func donate(ctx context.Context, c *Client) error {
	_, err := c.Change(ctx, "donate", "10MB", false)
	return err
}

func TestACallThatClosesTheServerIsAnswered(t *testing.T) {
	stop := func(ctx context.Context, c *Client) error { return c.Stop(ctx) }
	for name, call := range map[string]func(context.Context, *Client) error{"a change": donate, "a stop": stop} {
		if err := callCloser(t, 200*time.Millisecond, call); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAChangeThatHangsDoesNotKeepTheServerOpen(t *testing.T) {
	if callCloser(t, time.Hour, donate) == nil {
		t.Error("a change that was cut short passed for a finished one")
	}
}
