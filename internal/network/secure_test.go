package network

import (
	"net"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Certificates are public, so showing one must prove nothing without its key.
func TestABorrowedCertificateIsRefused(t *testing.T) {
	var hosts [3]*Host
	for i := range hosts {
		h, err := New(Config{Key: newKey(), Listen: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { h.Close() })
		hosts[i] = h
	}
	judge, victim := hosts[0], hosts[1]
	thief := hosts[2].sockets
	thief.tls.Certificates[0].Certificate = victim.sockets.tls.Certificates[0].Certificate

	for name, wants := range map[string]struct{ judge, thief *wire.PeerID }{
		"by the dialler":  {judge: &victim.id},
		"by the listener": {thief: &judge.id},
	} {
		a, b := socketPair(t)
		end := func(c net.Conn) *pipe { return &pipe{Conn: c, abort: func() { c.Close() }} }
		go thief.secure(t.Context(), end(b), wants.thief)
		if _, err := judge.sockets.secure(t.Context(), end(a), wants.judge); err == nil || !strings.Contains(err.Error(), "invalid signature") {
			t.Errorf("%s: got %v, want an invalid signature", name, err)
		}
	}
}

func socketPair(t *testing.T) (a, b net.Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if a, err = net.Dial("tcp", l.Addr().String()); err == nil {
		b, err = l.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	return a, b
}
