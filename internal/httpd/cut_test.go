package httpd

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/endpoint"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
)

// These tests speak for a proxy that uses HTTP/1.0, to which the end of the connection is the end of the body.

func TestAStreamThatAShutdownCutsEndsWithAnError(t *testing.T) {
	if rest, _ := shutDownInMidStream(t, func(ctx context.Context) { <-ctx.Done() }); !strings.Contains(rest, "shutting down") {
		t.Errorf("the stream ends with %q", rest)
	}
}

func TestAStreamWhoseEngineIsSlowToStopIsReset(t *testing.T) {
	if rest, err := shutDownInMidStream(t, func(context.Context) { <-t.Context().Done() }); err == nil {
		t.Errorf("the stream ends in order, with %q", rest)
	}
}

// shutDownInMidStream closes a server while its engine calls compute after half a reply. It returns the rest of the stream.
func shutDownInMidStream(t *testing.T, compute func(context.Context)) (string, error) {
	server, err := endpoint.Listen("127.0.0.1:0", endpoint.Access{}, handler(chatFunc(func(ctx context.Context, _ engine.Request, out chatter.Callbacks) error {
		out.Piece(engine.Piece{Content: "half a"})
		compute(ctx)
		return ctx.Err()
	})))
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	conn, err := net.Dial("tcp", strings.TrimPrefix(server.URL(), "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	const body = `{"model": "big", "stream": true, "messages": [{"role": "user", "content": "hello"}]}`
	fmt.Fprintf(conn, "POST /v1/chat/completions HTTP/1.0\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	stream := bufio.NewReader(conn)
	for line := ""; !strings.Contains(line, "half a"); {
		if line, err = stream.ReadString('\n'); err != nil {
			t.Fatal(err)
		}
	}
	server.Close()
	rest, err := io.ReadAll(stream)
	return string(rest), err
}

func TestALateFailureIsNotValidJSON(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := httptest.NewRecorder()
		defer func() {
			if recover() == nil || json.Valid(w.Body.Bytes()) {
				t.Errorf("the failure passes for an answer: %q", strings.TrimSpace(w.Body.String()))
			}
		}()
		const body = `{"model": "big", "stream": false, "messages": [{"role": "user", "content": "hello"}]}`
		handler(chatFunc(func(context.Context, engine.Request, chatter.Callbacks) error {
			time.Sleep(time.Hour)
			return errNoHolder
		})).ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/api/chat", strings.NewReader(body)))
	})
}
