package transport

import (
	"crypto/ed25519"
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A peer whose clock is wrong must still get in. The clock of a synctest bubble starts in the year 2000.
func TestCertificatesSuitAnyClock(t *testing.T) {
	key := newKey()
	ends := [2]*Sockets{listen(t, key), listen(t, newKey())}
	ends[0].Accept(func(*Stream) {})
	p, err := ends[1].DialQUIC(t.Context(), wire.PeerID(key.Public().(ed25519.PublicKey)), ends[0].addr)
	if err != nil {
		t.Fatal(err)
	}
	overQUIC := p.Conn.(quicStream).conn.ConnectionState().TLS.PeerCertificates
	overTCP, err := x509.ParseCertificates(ends[0].tls.Certificates[0].Certificate[0])
	if err != nil {
		t.Fatal(err)
	}

	synctest.Test(t, func(t *testing.T) {
		for range 2 {
			if _, err := certified(overQUIC); err != nil {
				t.Errorf("over QUIC in %d: %v", time.Now().Year(), err)
			}
			if _, err := certified(overTCP); err != nil {
				t.Errorf("over TCP in %d: %v", time.Now().Year(), err)
			}
			time.Sleep(100 * 365 * 24 * time.Hour)
		}
	})
}
