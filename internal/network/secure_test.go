package network

import (
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/apernet/quic-go"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Certificates are public, so showing one must prove nothing without its key.
func TestABorrowedCertificateIsRefused(t *testing.T) {
	var hosts [2]*Host
	for i := range hosts {
		h, err := New(Config{Key: newKey(), Listen: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { h.Close() })
		hosts[i] = h
	}
	judge, victim := hosts[0], hosts[1]
	thief, err := listen(Config{Key: newKey(), Listen: "127.0.0.1:0"}, newAdmission(10, 1, usualShare))
	if err != nil {
		t.Fatal(err)
	}
	defer thief.close()
	thief.tls.Certificates[0].Certificate = victim.sockets.tls.Certificates[0].Certificate
	thief.quic.Close() // to listen again with what it has borrowed
	if thief.quic, err = thief.udp.Listen(thief.tls, quicConfig(wire.Chatter)); err != nil {
		t.Fatal(err)
	}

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

	if _, err := judge.sockets.dialQUIC(t.Context(), victim.id, thief.addr); err == nil || !strings.Contains(err.Error(), "invalid signature") {
		t.Errorf("by the dialler, over QUIC: got %v, want an invalid signature", err)
	}
	// A dialler's handshake ends before it has been judged.
	p, err := thief.dialQUIC(t.Context(), judge.id, judge.sockets.addr)
	if err == nil {
		_, err = p.Read(make([]byte, 1))
	}
	if refusal, ok := errors.AsType[*quic.TransportError](err); !ok || !refusal.Remote || !refusal.ErrorCode.IsCryptoError() {
		t.Errorf("by the listener, over QUIC: got %v, want its refusal of the handshake", err)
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
