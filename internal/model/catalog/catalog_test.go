package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func sample(s Signer) Catalog {
	return Catalog{
		Version: 7, TrackersSince: 3, Key: s.Key(), Seeds: []wire.PeerID{{9}},
		Models: []Model{{Name: "big", Manifest: manifest.Hash{1}, Slices: 15000}},
		Trackers: []wire.Peer{
			{ID: wire.PeerID{1}, Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: []string{"one.example:4100", "[2001:db8::1]:4100"}},
			{ID: wire.PeerID{2}, Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: []string{"192.0.2.2:4100"}},
		},
	}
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
	operator := NewSigner()
	want := sample(operator)
	envelope := sign(t, want, operator)
	if got, err := Verify(envelope, operator.Key()); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v; want %+v", got, err, want)
	}
	for i := range envelope {
		altered := bytes.Clone(envelope)
		altered[i] ^= 1
		if got, err := Verify(altered, operator.Key()); err == nil && !reflect.DeepEqual(got, want) {
			t.Fatalf("with byte %d changed it says %+v", i, got)
		}
	}
}

func TestHandoversLeadFromEveryEarlierKey(t *testing.T) {
	keys := []Signer{NewSigner(), NewSigner(), NewSigner()}
	c := sample(keys[0])
	first := sign(t, c, keys[0])
	c.HandOver(keys[0], keys[1].Key())
	c.HandOver(keys[1], keys[2].Key())
	last := sign(t, c, keys[2])
	for i, trusted := range keys {
		if got, err := Verify(last, trusted.Key()); err != nil || got.Key != keys[2].Key() {
			t.Errorf("trusting key %d: %v", i, err)
		}
	}
	if _, err := Verify(first, keys[2].Key()); !errors.Is(err, ErrForged) {
		t.Errorf("a retired key was believed: %v", err)
	}
}

func TestForgeriesAreRefused(t *testing.T) {
	operator, heir, forger := NewSigner(), NewSigner(), NewSigner()
	sealed := func(payloadType string, c Catalog, s Signer) []byte {
		e, _ := s.seal(payloadType, c)
		raw, _ := json.Marshal(e)
		return raw
	}
	withHandover := func(by Signer, from, to Key) []byte {
		c := sample(forger)
		e, _ := by.seal(handoverType, succession{From: from, To: to})
		c.Handovers = []Handover{Handover(e)}
		return sign(t, c, forger)
	}
	for name, envelope := range map[string][]byte{
		"empty":              nil,
		"unsigned":           []byte(`{"payloadType":"` + catalogType + `","payload":"e30=","signatures":[]}`),
		"another swarm":      sign(t, sample(forger), forger),
		"operator's name":    sealed(catalogType, sample(operator), forger),
		"other payload type": sealed(handoverType, sample(operator), operator),
		"forged handover":    withHandover(forger, operator.Key(), forger.Key()),
		"borrowed handover":  withHandover(operator, operator.Key(), heir.Key()),
	} {
		if _, err := Verify(envelope, operator.Key()); !errors.Is(err, ErrForged) {
			t.Errorf("%s: got %v, want ErrForged", name, err)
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
	want := sample(NewSigner()).Invite()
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
	operator, heir := NewSigner(), NewSigner()
	c := sample(operator)
	c.HandOver(operator, heir.Key())
	f.Add(sign(f, c, heir))
	stranger := NewSigner().Key()
	f.Fuzz(func(t *testing.T, envelope []byte) {
		if _, err := Verify(envelope, stranger); err == nil {
			t.Fatal("verified against a key that has signed nothing")
		}
	})
}

func FuzzParseInvite(f *testing.F) {
	f.Add(sample(NewSigner()).Invite().String())
	f.Fuzz(func(t *testing.T, text string) {
		ParseInvite(text)
		// The checksum would keep the fuzzer from the decoder behind it.
		if in, ok := decodeInvite([]byte(text)); ok && checkTrackers(in.Trackers) == nil {
			if again, err := ParseInvite(in.String()); err != nil || !reflect.DeepEqual(again, in) {
				t.Fatalf("%+v came back as %+v, %v", in, again, err)
			}
		}
	})
}
