package transport

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"
)

func TestAReaderParksOverTCPOnlyWhileThereIsNothingToRead(t *testing.T) {
	server, key, accepted := listen(t, newKey()), newKey(), make(chan *Stream, 1)
	peer := listen(t, key)
	peer.Accept(func(p *Stream) { accepted <- p })
	writer, err := server.DialTCP(t.Context(), idOf(key), peer.addr)
	if err != nil {
		t.Fatal(err)
	}
	reader := <-accepted
	parkUntil := func(event func() error) {
		t.Helper()
		resumed := make(chan struct{})
		if !reader.Park(func() { close(resumed) }) {
			t.Fatal("an idle reader could not park")
		}
		if err := event(); err != nil {
			t.Fatal(err)
		}
		select {
		case <-resumed:
		case <-time.After(patience):
			t.Fatal("it was not resumed")
		}
	}
	read := func(want string, wantErr error) {
		t.Helper()
		got := make([]byte, max(len(want), 1))
		if n, err := io.ReadFull(reader, got); string(got[:n]) != want || !errors.Is(err, wantErr) {
			t.Fatalf("read %q and %v, want %q and %v", got[:n], err, want, wantErr)
		}
	}

	parkUntil(func() error { _, err := writer.Write([]byte("abc")); return err })
	read("a", nil)
	for range 2 {
		if reader.Park(nil) {
			t.Fatal("it parked while TLS had bytes for it")
		}
	}
	read("bc", nil)

	parkUntil(func() error { return reader.SetReadDeadline(time.Now()) })
	read("", os.ErrDeadlineExceeded)
	if err := reader.SetReadDeadline(time.Time{}); err != nil {
		t.Fatal(err)
	}
	parkUntil(writer.Close)
	read("", io.EOF)
}
