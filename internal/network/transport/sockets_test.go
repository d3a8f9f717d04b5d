package transport

import (
	"crypto/ed25519"
	"net/netip"
	"testing"
	"time"
)

// patience bounds waits for what must happen, generously enough for a loaded machine.
const patience = 30 * time.Second

type admitAll struct{}

func (admitAll) Admit(netip.Addr, bool) (func(), bool)    { return func() {}, true }
func (admitAll) Crowded(netip.Addr) bool                  { return false }
func (admitAll) Paused() bool                             { return false }
func (admitAll) AdmitHandshake(netip.Addr) (func(), bool) { return func() {}, true }
func (admitAll) AdmitSession(netip.Addr) (func(), bool)   { return func() {}, true }

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

func listen(t *testing.T, key ed25519.PrivateKey) *Sockets {
	t.Helper()
	s, err := Listen(Config{Key: key, Addr: "127.0.0.1:0", Admission: admitAll{}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

// showCertificate has s show another certificate than its own.
func showCertificate(t *testing.T, s *Sockets, der []byte) {
	t.Helper()
	s.quic.Close()
	s.tls.Certificates[0].Certificate[0] = der
	var err error
	s.quic, err = s.udp.Listen(s.tls, s.quicConfig)
	if err != nil {
		t.Fatal(err)
	}
}

// A circuit's handshake may end just as the Host begins to close.
func TestACircuitThatComesTooLateDoesNotBlockClosing(t *testing.T) {
	s, err := Listen(Config{Key: newKey(), Addr: "127.0.0.1:0", Admission: admitAll{}})
	if err != nil {
		t.Fatal(err)
	}
	leg, err := s.adopt(&Stream{from: func() netip.AddrPort { return s.addr }, abort: func() {}})
	if err != nil {
		t.Fatal(err)
	}
	s.cancel()
	closed := make(chan error)
	go func() {
		if _, err := s.adopt(Tunnel(leg, s.addr.Addr())); err == nil {
			t.Error("the circuit was let in")
		}
		closed <- s.Close()
	}()
	select {
	case <-closed:
	case <-time.After(patience):
		t.Fatal("closing is stuck")
	}
}
