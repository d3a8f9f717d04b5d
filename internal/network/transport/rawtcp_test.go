package transport

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestAQuietConnBehavesLikeAnyOther(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	sender, receiver := rawTCP(dialled.(*net.TCPConn)), rawTCP(accepted.(*net.TCPConn))

	receiver.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
	if _, err := receiver.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read past its deadline gave %v", err)
	}
	receiver.SetReadDeadline(time.Time{})

	// The data is larger than the sockets' buffers.
	sent := make([]byte, 16<<20)
	rand.Read(sent)
	go func() {
		sender.Write(sent)
		sender.Close()
	}()
	if got, err := io.ReadAll(receiver); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d bytes of %d came, with error %v", len(got), len(sent), err)
	}

	receiver.Close()
	if _, err := receiver.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read after Close gave %v", err)
	}
}
