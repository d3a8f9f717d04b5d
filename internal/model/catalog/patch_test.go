package catalog

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/secure-systems-lab/go-securesystemslib/dsse"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestABanInALongCatalogueMakesAShortPatch(t *testing.T) {
	signer := NewSigner()
	var c Catalog
	if err := c.SetCharter(Charter{Key: signer.Key()}, NewSigner()); err != nil {
		t.Fatal(err)
	}
	var from []byte
	for range MaxBans - 2 {
		c.BannedPeers = append(c.BannedPeers, wire.PeerID(NewSigner().Key()))
	}
	for i := range 3 {
		c.Version++
		to, err := c.Sign(signer)
		if err != nil {
			t.Fatal(err)
		}
		patch := Diff(from, to)
		if got, err := Patch(from, patch); i > 0 && (err != nil || !bytes.Equal(got, to) || len(patch) > 1000) {
			t.Errorf("a patch of %d bytes gave %v, or another catalogue", len(patch), err)
		}
		from = to
		c.BannedPeers = append([]wire.PeerID{{byte(i)}}, c.BannedPeers...)
	}
}

func TestAPatchCannotMakeACatalogueOverTheLimit(t *testing.T) {
	old := make([]byte, MaxBytes/2)
	step := append(binary.AppendUvarint([]byte{0}, uint64(len(old))), 0)
	if _, err := Patch(withPayload(dsse.Envelope{}, old), withPayload(dsse.Envelope{}, bytes.Repeat(step, 3))); err == nil {
		t.Error("the patch was applied")
	}
}

func FuzzPatch(f *testing.F) {
	long := bytes.Repeat([]byte("0123456789abcdefghij"), 10)
	f.Add(long, append([]byte("x"), long[7:]...))
	f.Add(long, []byte{0, 100, 1, 'x'})
	f.Fuzz(func(t *testing.T, old, next []byte) {
		from := withPayload(dsse.Envelope{}, old)
		to := withPayload(dsse.Envelope{}, next)
		if Diff(from, to) == nil && len(next) <= MaxBytes && len(old) <= MaxBytes {
			t.Error("no patch gives the new payload")
		}
		// Any bytes may come as the steps.
		Patch(from, to)
	})
}

func FuzzUnpack(f *testing.F) {
	f.Add([]byte("{\n}"))
	f.Add(Pack(withPayload(dsse.Envelope{}, make([]byte, 2*MaxBytes))))
	f.Fuzz(func(t *testing.T, data []byte) {
		envelope := withPayload(dsse.Envelope{}, data)
		if got, err := Unpack(Pack(envelope)); len(envelope) <= MaxBytes && (err != nil || !bytes.Equal(got, envelope)) {
			t.Errorf("unpacking gives %v, or another envelope", err)
		}
		if got, _ := Unpack(data); len(got) > 2*MaxBytes {
			t.Errorf("%d bytes unpack to %d", len(data), len(got))
		}
	})
}
