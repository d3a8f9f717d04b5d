package control

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
)

// talker is a Chatter that can only chat.
type talker struct {
	Chatter
	chat func(ctx context.Context, emit func(engine.Piece) error) error
}

func (c talker) Chat(ctx context.Context, _ string, _ engine.Request, out chatter.Callbacks) (engine.Result, error) {
	return engine.Result{}, c.chat(ctx, out.Piece)
}

func connect(t *testing.T, chat func(context.Context, func(engine.Piece) error) error) (*Server, *Client) {
	t.Helper()
	dir := t.TempDir()
	server, err := Offer(dir, nil, nil, func() (Chatter, error) { return talker{chat: chat}, nil })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	client, ok := Find(t.Context(), dir)
	if !ok {
		t.Fatal("the offer was not found")
	}
	return server, client
}

func TestPiecesKeepTheirBytesAndErrorsTheirWords(t *testing.T) {
	const text = "鷹"
	_, client := connect(t, func(_ context.Context, emit func(engine.Piece) error) error {
		return errors.Join(emit(engine.Piece{Content: text[:1]}), emit(engine.Piece{Content: text[1:]}), errors.New("no reachable holder"))
	})
	var got strings.Builder
	_, err := client.Chat(t.Context(), "m", engine.Request{}, chatter.Callbacks{Piece: func(piece engine.Piece) error { got.WriteString(piece.Content); return nil }})
	if got.String() != text || err == nil || err.Error() != "no reachable holder" {
		t.Errorf("got %q, %v", got.String(), err)
	}
}

func TestEitherEndLeavingEndsTheChat(t *testing.T) {
	for name, leave := range map[string]func(*Server) error{
		"the caller": func(*Server) error { return errors.New("enough") },
		"the holder": (*Server).Close,
	} {
		ended := make(chan struct{})
		server, client := connect(t, func(ctx context.Context, emit func(engine.Piece) error) error {
			defer close(ended)
			emit(engine.Piece{Content: "half a"})
			<-ctx.Done()
			return ctx.Err()
		})
		if _, err := client.Chat(t.Context(), "m", engine.Request{}, chatter.Callbacks{Piece: func(engine.Piece) error { return leave(server) }}); err == nil {
			t.Errorf("%s left, and half a reply passed for a whole one", name)
		}
		<-ended
	}
}

func TestCallsNeedTheSecret(t *testing.T) {
	_, client := connect(t, func(context.Context, func(engine.Piece) error) error { return nil })
	client.at.Secret = "a guess"
	if _, err := client.Chat(t.Context(), "m", engine.Request{}, chatter.Callbacks{}); err == nil {
		t.Error("a stranger was served")
	}
}

// A process that crashes leaves its control file behind, and any program may then listen on the port that the file names.
func TestAStrangerOnTheHoldersPortIsToldNothing(t *testing.T) {
	for name, start := range map[string]func(*httptest.Server){
		"plain": (*httptest.Server).Start,
		"TLS":   (*httptest.Server).StartTLS,
	} {
		var heard atomic.Int32
		stranger := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			heard.Add(1)
			io.WriteString(w, `{"result":true}`)
		}))
		start(stranger)
		defer stranger.Close()
		server, client := connect(t, nil)
		// Listening on the crashed process's own port would race with other tests. So the impostor takes a new port, and the
		// client and the control file are pointed at that.
		client.at.Addr = stranger.Listener.Addr().String()
		raw, _ := json.Marshal(client.at)
		if err := os.WriteFile(server.path, raw, 0o600); err != nil {
			t.Fatal(err)
		}
		_, found := Find(t.Context(), filepath.Dir(server.path))
		_, err := client.Chat(t.Context(), "m", engine.Request{}, chatter.Callbacks{})
		if found || err == nil || heard.Load() > 0 {
			t.Errorf("%s: taken for the holder: %v; the chat ended with %v; it heard %d calls", name, found, err, heard.Load())
		}
	}
}

func TestACallerThatStopsReadingDoesNotHoldTheModel(t *testing.T) {
	const pieces = 300
	text := strings.Repeat("x", 100_000)
	computed := make(chan struct{})
	_, client := connect(t, func(_ context.Context, emit func(engine.Piece) error) (err error) {
		defer close(computed)
		for range pieces {
			err = errors.Join(err, emit(engine.Piece{Content: text}))
		}
		return err
	})
	got := 0
	_, err := client.Chat(t.Context(), "m", engine.Request{}, chatter.Callbacks{Piece: func(engine.Piece) error {
		got++
		select {
		case <-computed:
			return nil
		case <-time.After(time.Minute):
			return errors.New("the model waits for its caller")
		}
	}})
	if err != nil || got != pieces {
		t.Errorf("got %d pieces, and %v", got, err)
	}
}
