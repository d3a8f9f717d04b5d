package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"net/netip"
	"reflect"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// sample returns a catalogue of epoch 3, whose charter is signed by root and appoints signer as the
// signing key.
func sample(root, signer Signer) Catalog {
	c := Catalog{
		Seeds:  []wire.PeerID{{9}},
		Models: []Model{{Name: "big", Manifest: manifest.Hash{1}, Slices: 15000}},
		Access: Access{BannedPeers: []wire.PeerID{{5}}, BannedNetworks: []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")}},
	}
	c.SetCharter(Charter{Epoch: 3, Key: signer.Key(), Trackers: []wire.Peer{
		{ID: wire.PeerID{1}, Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: []string{"one.example:4100", "[2001:db8::1]:4100"}},
		{ID: wire.PeerID{2}, Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: []string{"192.0.2.2:4100"}},
	}}, root)
	c.Version += 7
	return c
}

func sign(tb testing.TB, c Catalog, s Signer) []byte {
	tb.Helper()
	envelope, err := c.Sign(s)
	if err != nil {
		tb.Fatal(err)
	}
	return envelope
}

func TestNoChangeToAnEnvelopeChangesWhatItSays(t *testing.T) {
	root := NewSigner()
	signer := NewSigner()
	want := sample(root, signer)
	envelope := sign(t, want, signer)
	payload, _ := json.Marshal(want)
	want.digest = digestOf(payload)
	if got, err := Verify(envelope, root.Key()); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v; want %+v", got, err, want)
	}
	for i := range envelope {
		altered := bytes.Clone(envelope)
		altered[i] ^= 1
		if got, err := Verify(altered, root.Key()); err == nil && !reflect.DeepEqual(got, want) {
			t.Fatalf("with byte %d changed it says %+v", i, got)
		}
	}
}

func TestForgeriesAreRefused(t *testing.T) {
	root := NewSigner()
	signer := NewSigner()
	forger := NewSigner()
	sealed := func(payloadType string, c Catalog, s Signer) []byte {
		e, _ := s.seal(payloadType, c)
		raw, _ := json.Marshal(e)
		return raw
	}
	withCharter := func(payloadType string, by Signer) []byte {
		c := sample(root, forger)
		c.SealedCharter, _ = by.seal(payloadType, c.Charter)
		return sign(t, c, forger)
	}
	withVersion := func(version uint64) []byte {
		c := sample(root, signer)
		c.Version = version
		return sealed(catalogType, c, signer)
	}
	for name, envelope := range map[string][]byte{
		"empty":                           nil,
		"unsigned":                        []byte(`{"payloadType":"` + catalogType + `","payload":"e30=","signatures":[]}`),
		"another swarm":                   sign(t, sample(forger, forger), forger),
		"borrowed charter":                sealed(catalogType, sample(root, signer), forger),
		"other payload type":              sealed(charterType, sample(root, signer), signer),
		"forged charter":                  withCharter(charterType, forger),
		"charter from the signing key":    withCharter(charterType, signer),
		"charter of other payload type":   withCharter(catalogType, root),
		"a version of the next charter":   withVersion(4 * EpochVersions),
		"a version of the last charter":   withVersion(3*EpochVersions - 1),
		"the highest version that can be": withVersion(math.MaxUint64),
	} {
		if _, err := Verify(envelope, root.Key()); !errors.Is(err, ErrForged) {
			t.Errorf("%s: got %v, want ErrForged", name, err)
		}
	}
}

func TestTheSigningKeyCannotMoveTheTrackers(t *testing.T) {
	root := NewSigner()
	signer := NewSigner()
	c := sample(root, signer)
	want := c.Trackers
	c.Trackers = []wire.Peer{{ID: wire.PeerID{66}}}
	if got, err := Verify(sign(t, c, signer), root.Key()); err != nil || !reflect.DeepEqual(got.Trackers, want) {
		t.Errorf("trackers are %v, %v", got.Trackers, err)
	}
}

func TestWhoIsAdmitted(t *testing.T) {
	open := sample(NewSigner(), NewSigner())
	open.Invites = []Key{{1}}
	open.Revoked = []Key{{2}}
	closed := open
	closed.Closed = true
	home := netip.MustParseAddr("192.0.2.7")
	banned := netip.MustParseAddr("198.51.100.7")
	for name, c := range map[string]struct {
		id           wire.PeerID
		addr         netip.Addr
		ticket       Key
		open, closed bool
	}{
		"the public invite":         {wire.PeerID{7}, home, Key{}, true, false},
		"a named invite":            {wire.PeerID{7}, home, Key{1}, true, true},
		"a revoked invite":          {wire.PeerID{7}, home, Key{2}, false, false},
		"a made-up invite":          {wire.PeerID{7}, home, Key{3}, true, false},
		"a banned peer":             {wire.PeerID{5}, home, Key{1}, false, false},
		"a banned network":          {wire.PeerID{7}, banned, Key{1}, false, false},
		"a seed in that network":    {wire.PeerID{9}, banned, Key{}, true, true},
		"a tracker in that network": {wire.PeerID{2}, banned, Key{}, true, true},
		"the operator":              {wire.PeerID(open.Key), banned, Key{}, true, true},
	} {
		a := open.Denies(c.id, c.addr, c.ticket) == wire.Admitted
		b := closed.Denies(c.id, c.addr, c.ticket) == wire.Admitted
		if a != c.open || b != c.closed {
			t.Errorf("%s: admitted to an open swarm: %t, to a closed one: %t", name, a, b)
		}
	}
}

func TestSignerSurvivesPEM(t *testing.T) {
	s := NewSigner()
	text, _ := s.PEM()
	if got, err := ParseSigner(text); err != nil || got.Key() != s.Key() {
		t.Errorf("got %v", err)
	}
}

func TestInvite(t *testing.T) {
	want := sample(NewSigner(), NewSigner()).Invite()
	want.Ticket = NewSigner()
	text := want.String()
	if got, err := ParseInvite(" " + text + "\n"); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v; want %+v", got, err, want)
	}
	for i := range len(text) {
		for _, slip := range []string{text[:i], text[:i] + string(text[i]^1) + text[i+1:]} {
			if _, err := ParseInvite(slip); !errors.Is(err, ErrBadInvite) {
				t.Fatalf("%q: got %v, want ErrBadInvite", slip, err)
			}
		}
	}
}

func FuzzVerify(f *testing.F) {
	signer := NewSigner()
	f.Add(sign(f, sample(NewSigner(), signer), signer))
	stranger := NewSigner().Key()
	f.Fuzz(func(t *testing.T, envelope []byte) {
		if _, err := Verify(envelope, stranger); err == nil {
			t.Fatal("verified against a key that has signed nothing")
		}
	})
}

func FuzzParseInvite(f *testing.F) {
	f.Add(sample(NewSigner(), NewSigner()).Invite().String())
	f.Fuzz(func(t *testing.T, text string) {
		ParseInvite(text)
		// Also call the decoder directly, because the fuzzer would almost never get past
		// ParseInvite's checksum.
		if in, ok := decodeInvite([]byte(text)); ok && checkTrackers(in.Trackers) == nil {
			if again, err := ParseInvite(in.String()); err != nil || !reflect.DeepEqual(again, in) {
				t.Fatalf("%+v came back as %+v, %v", in, again, err)
			}
		}
	})
}

func TestInviteCarriesSeedsAndAnOlderOneStillParses(t *testing.T) {
	tracker := wire.Peer{ID: wire.PeerID{1}, Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: []string{"example.org:4100"}}
	seed := wire.Peer{ID: wire.PeerID{2}, Role: wire.Seed, Reach: wire.ReachDialable, Addrs: []string{"example.org:4101"}}
	const olderText = "kestrel2AwAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAABAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAASABBleGFtcGxlLm9yZzo0MTAwalOxcg"
	older := Invite{Root: Key{3}, Trackers: []wire.Peer{tracker}}
	newer := Invite{Root: Key{3}, Trackers: []wire.Peer{tracker}, Seeds: []wire.Peer{seed}}
	for text, want := range map[string]Invite{olderText: older, newer.String(): newer} {
		if got, err := ParseInvite(text); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s gave %+v, %v", text, got, err)
		}
	}
}
