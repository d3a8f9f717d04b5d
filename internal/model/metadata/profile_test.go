package metadata

import (
	"bytes"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestOnlyTheProfileThatTheCatalogueNamesIsKept(t *testing.T) {
	f := newFixture(t)
	m := model(t, "m")
	signed := []byte("signed")
	f.sign(m)
	f.next.Models[0].Profile = catalog.ProfileDigest(signed)
	envelope, signErr := f.next.Sign(f.signer)
	_, offerErr := f.Offer(envelope)
	_, takeErr := f.Profiles.Take(&wire.Manifest{Raw: m.Raw(), Profile: []byte("forged")})
	if err := errors.Join(signErr, offerErr, takeErr); err != nil || f.Profiles.Of(m.ID()) != nil || !f.Profiles.Lacks(f.next.Models[0]) {
		t.Fatalf("a forged profile gives %q and %v", f.Profiles.Of(m.ID()), err)
	}
	_, err := f.Profiles.Take(&wire.Manifest{Raw: m.Raw(), Profile: signed})
	if f.restart(); err != nil || !bytes.Equal(f.Profiles.Message(m).Profile, signed) {
		t.Fatalf("after a restart, the profile is %q: %v", f.Profiles.Of(m.ID()), err)
	}
}

func TestALongCatalogueIsCopiedOnlyBesideRetiredManifests(t *testing.T) {
	f := newFixture(t)
	for i := range catalog.MaxBans {
		f.next.BannedPeers = append(f.next.BannedPeers, wire.PeerID{byte(i), byte(i >> 8)})
		f.next.BannedNetworks = append(f.next.BannedNetworks, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(i), byte(i >> 8)}), 24))
	}
	listed, retired := model(t, "listed"), model(t, "retired")
	_, firstErr := f.Offer(f.sign(listed, retired), listed, retired)
	_, secondErr := f.Offer(f.sign(listed))
	err := errors.Join(firstErr, secondErr)
	if spare := f.folder.read(spareFile(listed.Hash())); err != nil || len(spare) > maxSpareProofBytes {
		t.Fatalf("the spare file has %d bytes: %v", len(spare), err)
	}
	for _, name := range []string{manifestFile(listed.Hash()), manifestFile(retired.Hash()), retiredFile(retired.Hash())} {
		if err := os.Remove(filepath.Join(f.dir, name)); err != nil {
			t.Fatal(err)
		}
	}
	if f.restart(); len(f.Models()) != 1 || len(f.Retired()) != 1 {
		t.Errorf("the spare files give %d listed and %d retired manifests", len(f.Models()), len(f.Retired()))
	}
}
