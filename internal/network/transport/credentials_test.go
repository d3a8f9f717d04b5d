package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// certificateWith returns a certificate for key, with this in place of the usual extension.
func certificateWith(t *testing.T, key ed25519.PrivateKey, value []byte) []byte {
	var template x509.Certificate
	if value != nil {
		template.ExtraExtensions = []pkix.Extension{{Id: extensionID(), Value: value}}
	}
	der, err := x509.CreateCertificate(rand.Reader, &template, &template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	return der
}

func TestCertificatesThatAreRefused(t *testing.T) {
	current := listen(t, newKey())
	for name, c := range map[string]struct {
		extension []byte
		want      string
	}{
		"the first version":         {nil, "the other machine's kestrel is too old"},
		"a much later one":          {[]byte{0, 99, 0, 98}, "this kestrel is too old"},
		"somebody else's invite":    {extensionFor(idOf(newKey()), newKey(), nil).Value, "does not prove that the peer holds that invite"},
		"a later one that suits us": {[]byte{0, 99, 0, wire.Version, 7, 7}, ""},
	} {
		key := newKey()
		s := listen(t, key)
		showCertificate(t, s, certificateWith(t, key, c.extension))
		s.Accept(func(*Stream) {})

		for transport, dial := range map[string]func(context.Context, wire.PeerID, netip.AddrPort) (*Stream, error){"TCP": current.DialTCP, "QUIC": current.DialQUIC} {
			_, err := dial(t.Context(), idOf(key), s.addr)
			_, isVersion := errors.AsType[*VersionError](err)
			if (err == nil) != (c.want == "") || (err != nil && !strings.Contains(err.Error(), c.want)) || isVersion != strings.Contains(c.want, "too old") {
				t.Errorf("%s, over %s: got %v, want %q", name, transport, err, c.want)
			}
		}
	}
}

func TestOnlyItsOwnEndorsementPutsATicketInABatch(t *testing.T) {
	key, ticket, batch := newKey(), newKey(), newKey()
	shown := func(endorsement []byte) (credentials, error) {
		return certified([]*x509.Certificate{{PublicKey: key.Public(), Extensions: []pkix.Extension{extensionFor(idOf(key), ticket, endorsement)}}})
	}
	own := wire.Endorse(batch, idOf(ticket))
	if c, err := shown(own); err != nil || c.ticket != wire.EndorsedName(idOf(ticket), own) {
		t.Errorf("its own endorsement gives %x and %v", c.ticket, err)
	}
	if _, err := shown(wire.Endorse(batch, idOf(newKey()))); err == nil {
		t.Error("another ticket's endorsement was taken")
	}
}

func FuzzCertified(f *testing.F) {
	key := newKey()
	f.Add(extensionFor(idOf(newKey()), newKey(), nil).Value)
	f.Fuzz(func(t *testing.T, value []byte) {
		c, err := certified([]*x509.Certificate{{PublicKey: key.Public(), Extensions: []pkix.Extension{{Id: extensionID(), Value: value}}}})
		if err == nil && c.id != idOf(key) {
			t.Errorf("the id is %v", c.id)
		}
	})
}

func TestThoseWhoDialAreShownTheOldestVersionThatIsAdmittedNow(t *testing.T) {
	var oldest atomic.Int64
	s, err := Listen(Config{Key: newKey(), Addr: "127.0.0.1:0", Admission: admitAll{}, OldestVersion: func() int { return int(oldest.Load()) }})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	s.Accept(func(*Stream) {})
	dialler := listen(t, newKey())
	for _, admitted := range []int64{0, wire.OldestVersion + 1} {
		oldest.Store(admitted)
		config := dialler.tls.Clone()
		var shown int64
		config.VerifyConnection = func(state tls.ConnectionState) error {
			for _, e := range state.PeerCertificates[0].Extensions {
				if e.Id.Equal(extensionID()) {
					shown = int64(binary.BigEndian.Uint16(e.Value[2:]))
				}
			}
			return nil
		}
		conn, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", s.addr.String())
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
		if shown != max(admitted, wire.OldestVersion) {
			t.Errorf("version %d is admitted, and %d is shown", admitted, shown)
		}
	}
}
