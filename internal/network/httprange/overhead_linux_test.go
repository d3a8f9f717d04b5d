package httprange

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestAnAnswerThatIsNotReadCountsAsOverhead(t *testing.T) {
	const bodyBytes = 30_000
	f := fileOn(t, Config{}, func(w http.ResponseWriter, _ *http.Request) {
		var conn net.Conn
		conn, _, _ = http.NewResponseController(w).Hijack()
		defer conn.Close()
		// One write delivers all of this before the client can refuse it.
		fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%*s", 100*bodyBytes, bodyBytes, "")
	})
	if _, err := read(t, f); !errors.Is(err, ErrNoRanges) {
		t.Fatal(err)
	}
	var counted int64
	for deadline := time.Now().Add(time.Minute); counted < bodyBytes; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d of %d bytes were counted", counted, bodyBytes)
		}
		_, received := f.client.TakeOverhead()
		counted += received
	}
}
