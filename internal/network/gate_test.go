package network

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// echoHost starts a host with no trackers.
func echoHost(t *testing.T, cfg Config) *Host {
	cfg.Key, cfg.Listen = newKey(), "127.0.0.1:0"
	h, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { h.Close() })
	h.Handle(Exchange, echo)
	return h
}

// talks returns nil if one host can dial another and be answered.
func talks(t *testing.T, from, to *Host) error {
	c, err := from.Dial(t.Context(), to.Self(), Exchange, DialOptions{})
	if err != nil {
		return err
	}
	defer c.Close()
	return roundTrip(c, 100)
}

func TestTheGateBreaksConnectionsAndRefusesBothWays(t *testing.T) {
	ticket := newKey()
	keeper, invited, other := echoHost(t, Config{}), echoHost(t, Config{Ticket: ticket}), echoHost(t, Config{})
	kept, in, out := dial(t, invited, keeper.Self(), Direct), dial(t, other, keeper.Self(), Direct), dial(t, keeper, other.Self(), Direct)

	keeper.SetGate(func(_ wire.PeerID, _ netip.Addr, shown Ticket) wire.Denial {
		if shown == Ticket(idOf(ticket)) {
			return wire.Admitted
		}
		return wire.Uninvited
	})
	if err := errors.Join(roundTrip(kept, 100), talks(t, invited, keeper), talks(t, keeper, invited)); err != nil {
		t.Errorf("with the invited peer: %v", err)
	}
	if roundTrip(in, 100) == nil || roundTrip(out, 100) == nil {
		t.Error("a connection with the other peer still works")
	}
	if talks(t, other, keeper) == nil || !errors.Is(talks(t, keeper, other), ErrDenied) {
		t.Error("a new connection with the other peer works")
	}
}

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
	current := echoHost(t, Config{})
	for name, c := range map[string]struct {
		extension []byte
		want      string
	}{
		"the first version":         {nil, "its kestrel is too old"},
		"a much later one":          {[]byte{0, 99, 0, 98}, "this kestrel is too old"},
		"somebody else's invite":    {extensionFor(current.id, newKey()).Value, "not its own"},
		"a later one that suits us": {[]byte{0, 99, 0, wire.Version, 7, 7}, ""},
	} {
		key := newKey()
		s, err := listen(Config{Key: key, Listen: "127.0.0.1:0"}, newAdmission(10, 1, usualShare))
		if err != nil {
			t.Fatal(err)
		}
		defer s.close()
		s.tls.Certificates[0].Certificate[0] = certificateWith(t, key, c.extension)
		s.accept(func(*pipe) {})

		for transport, dial := range map[string]dialer{"TCP": current.dialTCP, "QUIC": current.dialQUIC} {
			_, err := dial(t.Context(), idOf(key), s.addr)
			_, isVersion := errors.AsType[*VersionError](err)
			if (err == nil) != (c.want == "") || (err != nil && !strings.Contains(err.Error(), c.want)) || isVersion != strings.Contains(c.want, "too old") {
				t.Errorf("%s, over %s: got %v, want %q", name, transport, err, c.want)
			}
		}
	}
}

func TestTrafficIsCountedOnceBySubnet(t *testing.T) {
	a, b := echoHost(t, Config{}), echoHost(t, Config{})
	c := dial(t, a, b.Self(), Direct)
	a.TakeTraffic(1)
	if err := roundTrip(c, notableBytes); err != nil {
		t.Fatal(err)
	}
	c.Close()
	var got []wire.Traffic
	eventually(t, "it is counted", func() bool { got = append(got, a.TakeTraffic(1)...); return len(got) > 0 })
	if got[0].Network != c.Subnet() || got[0].ReceivedBytes < notableBytes {
		t.Errorf("counted %+v", got)
	}
	if again := a.TakeTraffic(1); slices.ContainsFunc(again, func(t wire.Traffic) bool { return t.ReceivedBytes > 0 }) {
		t.Errorf("counted again: %+v", again)
	}
}

func FuzzCertified(f *testing.F) {
	key := newKey()
	f.Add(extensionFor(idOf(newKey()), newKey()).Value)
	f.Fuzz(func(t *testing.T, value []byte) {
		c, err := certified([]*x509.Certificate{{PublicKey: key.Public(), Extensions: []pkix.Extension{{Id: extensionID(), Value: value}}}})
		if err == nil && c.id != idOf(key) {
			t.Errorf("the id is %v", c.id)
		}
	})
}
