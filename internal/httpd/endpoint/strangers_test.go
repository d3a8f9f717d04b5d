package endpoint

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"
)

const (
	keyedRequest = "GET / HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer key\r\n"
	// stalledRequest has no key. It is refused, but the server then waits for its body with no deadline.
	stalledRequest = "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 10\r\n\r\n"
)

// keyedEndpoint returns a function that sends some text to a new endpoint, on a new connection each time.
func keyedEndpoint(t *testing.T) (connect func(text string) net.Conn) {
	server, err := Listen("127.0.0.1:0", Access{Key: "key"}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	return func(text string) net.Conn {
		conn, err := net.Dial("tcp", strings.TrimPrefix(server.URL(), "http://"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(30 * time.Second))
		io.WriteString(conn, text)
		return conn
	}
}

func isServed(conn net.Conn) bool {
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
}

func TestALongHeaderIsRefused(t *testing.T) {
	connect := keyedEndpoint(t)
	for cookieBytes, want := range map[int]bool{16 << 10: true, 2 * maxHeaderBytes: false} {
		if isServed(connect(keyedRequest+"Cookie: "+strings.Repeat("a", cookieBytes)+"\r\n\r\n")) != want {
			t.Errorf("a request with a cookie of %d bytes is served: %t", cookieBytes, !want)
		}
	}
}

func TestStrangersHoldFewConnectionsAndShutNobodyOut(t *testing.T) {
	connect := keyedEndpoint(t)
	owner := connect(keyedRequest + "\r\n")
	if !isServed(owner) {
		t.Fatal("the owner is not served")
	}
	oldest := connect(stalledRequest)
	for range maxStrangers {
		connect(stalledRequest)
	}
	if _, err := io.Copy(io.Discard, oldest); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the oldest stranger has kept its connection")
	}
	if !isServed(connect(keyedRequest + "\r\n")) {
		t.Error("a new connection with the key is not served")
	}
	owner.SetDeadline(time.Now().Add(30 * time.Second))
	io.WriteString(owner, keyedRequest+"\r\n")
	if !isServed(owner) {
		t.Error("the owner has lost its connection")
	}
}
