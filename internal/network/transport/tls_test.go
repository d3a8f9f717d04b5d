package transport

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
	judgeKey, victimKey := newKey(), newKey()
	judge, victim, thief := listen(t, judgeKey), listen(t, victimKey), listen(t, newKey())
	judgeID, victimID := idOf(judgeKey), idOf(victimKey)
	judge.Accept(func(*Stream) {})
	showCertificate(t, thief, victim.tls.Certificates[0].Certificate[0])

	for name, wants := range map[string]struct{ judge, thief *wire.PeerID }{
		"by the dialler":  {judge: &victimID},
		"by the listener": {thief: &judgeID},
	} {
		a, b := socketPair(t)
		end := func(c net.Conn) *Stream { return &Stream{Conn: c, abort: func() { c.Close() }} }
		go thief.Secure(t.Context(), end(b), wants.thief)
		if _, err := judge.Secure(t.Context(), end(a), wants.judge); err == nil || !strings.Contains(err.Error(), "invalid signature") {
			t.Errorf("%s: got %v, want an invalid signature", name, err)
		}
	}

	if _, err := judge.DialQUIC(t.Context(), victimID, thief.addr); err == nil || !strings.Contains(err.Error(), "invalid signature") {
		t.Errorf("by the dialler, over QUIC: got %v, want an invalid signature", err)
	}
	// A dialler's handshake finishes before the other end has checked its certificate.
	p, err := thief.DialQUIC(t.Context(), judgeID, judge.addr)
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
	a, err = net.Dial("tcp", l.Addr().String())
	if err == nil {
		b, err = l.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	return a, b
}
