package metadata

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A fixture holds an operator's keys and next catalogue, and one node's Store.
type fixture struct {
	*Store
	t      *testing.T
	dir    string
	root   catalog.Signer
	signer catalog.Signer
	next   catalog.Catalog
	invite catalog.Invite
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, dir: filepath.Join(t.TempDir(), "library"), root: catalog.NewSigner(), signer: catalog.NewSigner()}
	f.charter(0, wire.Peer{ID: wire.PeerID{1}, Addrs: []string{"old:1"}})
	f.invite = f.next.Invite()
	f.restart()
	return f
}

func (f *fixture) restart() {
	f.t.Helper()
	var err error
	f.Store, err = Open(f.dir, f.invite)
	if err != nil {
		f.t.Fatal(err)
	}
}

// sign returns the next version of the catalogue, signed, with the given models in it.
func (f *fixture) sign(models ...*manifest.Manifest) []byte {
	f.t.Helper()
	f.next.Version++
	f.next.Models = nil
	for _, m := range models {
		f.next.Models = append(f.next.Models, catalog.Entry(m))
	}
	envelope, err := f.next.Sign(f.signer)
	if err != nil {
		f.t.Fatal(err)
	}
	return envelope
}

func (f *fixture) rotate() {
	f.signer = catalog.NewSigner()
	f.charter(f.next.Epoch+1, f.next.Trackers...)
}

func (f *fixture) charter(epoch uint64, trackers ...wire.Peer) {
	f.t.Helper()
	if err := f.next.SetCharter(catalog.Charter{Epoch: epoch, Key: f.signer.Key(), Trackers: trackers}, f.root); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) offer(envelope []byte, wantChanged bool, wantErr error) {
	f.t.Helper()
	if changed, err := f.Offer(envelope); changed != wantChanged || !errors.Is(err, wantErr) {
		f.t.Fatalf("Offer = %t, %v; want %t, %v", changed, err, wantChanged, wantErr)
	}
}

func (f *fixture) add(m *manifest.Manifest, wantErr error) {
	f.t.Helper()
	if _, err := f.Add(m.Raw()); !errors.Is(err, wantErr) {
		f.t.Fatalf("Add(%s) = %v, want %v", m.Name(), err, wantErr)
	}
}

func (f *fixture) expect(version uint64, names ...string) {
	f.t.Helper()
	var got []string
	for _, m := range f.Models() {
		got = append(got, m.Name())
	}
	if f.Catalog().Version != version || !slices.Equal(got, names) {
		f.t.Fatalf("at version %d with %v; want %d with %v", f.Catalog().Version, got, version, names)
	}
}

// model returns the manifest of a model with one expert and one dense slice. The dense slice is the
// same in every model that it returns.
func model(t *testing.T, name string) *manifest.Manifest {
	h := &gguf.Header{Tensors: []gguf.Tensor{{Name: "blk.0.ffn_up_exps.weight", Type: gguf.I8, Dims: []int64{8, 1, 1}, Offset: 8}}}
	layout, err := manifest.LayOut(gguf.Model{{Header: h, Size: 16}}, manifest.Options{})
	if err != nil {
		t.Fatal(err)
	}
	m, err := manifest.New(name, manifest.EngineSynth, layout, []manifest.Hash{{1}, manifest.Sum([]byte(name))})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestACatalogueIsNeverSeenWithoutTheManifestsThatCameWithIt(t *testing.T) {
	f := newFixture(t)
	a := model(t, "a")
	b := model(t, "b")
	f.offer(f.sign(a), true, nil)
	f.add(a, nil)
	if _, err := f.Offer(f.sign(a, b), a, b, model(t, "unlisted")); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		f.expect(2, "a", "b")
		if all := f.All(); len(all) != 2 {
			t.Errorf("the store has %d manifests, want 2", len(all))
		}
		f.restart()
	}
}

func TestModelsComeAndGo(t *testing.T) {
	f := newFixture(t)
	a := model(t, "a")
	b := model(t, "b")
	f.add(a, ErrUnlisted)
	changed := f.Changed()
	f.offer(f.sign(a, b), true, nil)
	<-changed
	f.add(b, nil)
	if missing := f.Missing(); len(missing) != 1 || missing[0].Name != "a" {
		t.Errorf("missing %v", missing)
	}
	f.add(a, nil)
	f.restart()
	f.expect(1, "a", "b")
	want := []manifest.Ref{a.Ref(0), b.Ref(0)}
	if got := f.Refs(manifest.Hash{1}); !slices.Equal(got, want) {
		t.Errorf("the shared slice is at %v, want %v", got, want)
	}
	if _, ok := f.Slice(a.Ref(2)); ok {
		t.Error("resolved a slice past the end")
	}

	f.offer(f.sign(b), true, nil)
	f.expect(2, "b")
	f.Forget(a.ID())
	// Forgetting a model that is still listed must do nothing.
	f.Forget(b.ID())
	if files, _ := os.ReadDir(f.dir); len(files) != 4 { // They are the catalogue and b's manifest, each with its spare file.
		t.Errorf("with the withdrawn model forgotten, the folder holds %v", files)
	}
}

func TestAWithdrawnManifestIsKeptUntilItIsListedAgain(t *testing.T) {
	f := newFixture(t)
	a := model(t, "a")
	f.offer(f.sign(a), true, nil)
	f.add(a, nil)
	f.rotate()
	f.offer(f.sign(), true, nil)
	os.WriteFile(filepath.Join(f.dir, retiredFile(a.Hash())), []byte("rot"), 0o644)
	if err := f.RewriteIfDamaged(f.Retired()[0].Manifest); err != nil {
		t.Fatal(err)
	}
	// Restart with an invite of the new epoch, which is later than that of the catalogue that
	// listed the model.
	f.invite = f.next.Invite()
	f.restart()
	f.expect(catalog.EpochVersions + 1)
	if versions := f.Versions("a"); len(versions) != 1 || versions[0].Hash() != a.Hash() || len(f.Refs(manifest.Hash{1})) > 0 {
		t.Fatalf("after a restart its versions are %v", versions)
	}

	stranger := newFixture(t)
	stranger.dir = f.dir
	stranger.restart()
	if len(stranger.Retired()) > 0 {
		t.Error("another swarm's manifest was taken")
	}

	f.offer(f.sign(a), true, nil)
	f.restart()
	f.expect(catalog.EpochVersions+2, "a")
	if len(f.Retired()) > 0 {
		t.Error("it is both listed and retired")
	}
}

func TestOlderAndForeignCataloguesAreRefused(t *testing.T) {
	f := newFixture(t)
	older := f.sign()
	newer := f.sign()
	f.offer(newer, true, nil)
	f.restart()
	f.offer(older, false, nil)
	stranger := newFixture(t)
	stranger.next.Version = 9
	f.offer(stranger.sign(), false, catalog.ErrForged)
	f.expect(2)
}

func TestANodeThatMissedVersionsFollowsKeysAndTrackers(t *testing.T) {
	f := newFixture(t)
	thief := *f
	f.offer(f.sign(), true, nil)
	f.rotate()
	f.sign()
	f.rotate()
	f.charter(3, wire.Peer{ID: wire.PeerID{2}, Addrs: []string{"new:1"}})
	f.offer(f.sign(), true, nil)
	f.restart()
	if got := f.Trackers(); len(got) != 1 || !slices.Equal(got[0].Addrs, []string{"new:1"}) {
		t.Errorf("trackers are %v", got)
	}

	// A thief who steals the first signing key after it was replaced can neither sign a catalogue
	// nor appoint another key.
	thief.next.Version = catalog.EpochVersions - 2
	f.offer(thief.sign(), false, nil)
	thief.root = thief.signer
	thief.charter(9)
	f.offer(thief.sign(), false, catalog.ErrForged)
	f.expect(3*catalog.EpochVersions + 1)
}

func TestANewcomerTakesNothingFromAKeyThatItsInviteHasOutlived(t *testing.T) {
	f := newFixture(t)
	thief := *f
	f.rotate()
	f.invite = f.next.Invite()
	f.restart()
	f.offer(thief.sign(), false, nil)
	f.offer(f.sign(), true, nil)
}

func TestANewerInviteRescuesANodeWhoseTrackersAreAllGone(t *testing.T) {
	f := newFixture(t)
	f.offer(f.sign(), true, nil)
	f.charter(5, wire.Peer{ID: wire.PeerID{2}})
	f.invite = f.next.Invite()
	f.restart()
	f.expect(1)
	if got := f.Trackers(); len(got) != 1 || got[0].ID != (wire.PeerID{2}) {
		t.Errorf("trackers are %v", got)
	}
}

func TestRottenFilesCountAsAbsent(t *testing.T) {
	f := newFixture(t)
	a := model(t, "a")
	envelope := f.sign(a)
	for name, version := range map[string]uint64{manifestFile(a.Hash()): 1, catalogFile: 0} {
		f.Offer(envelope)
		f.add(a, nil)
		data := f.folder.read(name)
		data[len(data)/2] ^= 1
		os.WriteFile(filepath.Join(f.dir, name), data, 0o644)
		f.restart()
		f.expect(1, "a")

		os.Remove(filepath.Join(f.dir, spareCatalogFile))
		os.Remove(filepath.Join(f.dir, spareFile(a.Hash())))
		f.restart()
		f.expect(version)
	}
}

func TestRewriteIfDamagedRestoresWhatARestartNeeds(t *testing.T) {
	f := newFixture(t)
	a := model(t, "a")
	f.Offer(f.sign(a))
	f.add(a, nil)
	for _, name := range []string{manifestFile(a.Hash()), catalogFile} {
		os.WriteFile(filepath.Join(f.dir, name), []byte("rot"), 0o644)
		if err := f.RewriteIfDamaged(a); err != nil {
			t.Fatal(err)
		}
		f.restart()
		f.expect(1, "a")
	}
}

func TestAFailingDiskOnlyDelaysSaving(t *testing.T) {
	f := newFixture(t)
	a := model(t, "a")
	envelope := f.sign(a)
	os.Remove(f.dir)
	f.offer(envelope, true, ErrNotSaved)
	f.add(a, ErrNotSaved)
	f.expect(1, "a")

	os.Mkdir(f.dir, 0o755)
	f.offer(envelope, false, nil)
	f.restart()
	f.expect(1, "a")
}

func TestASpareFileThatCannotBeWrittenIsNoFailure(t *testing.T) {
	f := newFixture(t)
	os.MkdirAll(filepath.Join(f.dir, spareCatalogFile, "in the way"), 0o755)
	f.offer(f.sign(), true, nil)
}

func TestALostCatalogueIsReadFromItsSpareFile(t *testing.T) {
	f := newFixture(t)
	f.offer(f.sign(), true, nil)
	os.Remove(CatalogPath(f.dir))
	f.restart()
	f.expect(1)
}

func TestADamagedSpareFileIsWrittenAgain(t *testing.T) {
	f := newFixture(t)
	a := model(t, "a")
	f.offer(f.sign(a), true, nil)
	f.add(a, nil)
	os.WriteFile(filepath.Join(f.dir, spareFile(a.Hash())), []byte("rot"), 0o644)
	f.restart()
	f.offer(f.sign(), true, nil)
	os.WriteFile(filepath.Join(f.dir, manifestFile(a.Hash())), []byte("rot"), 0o644)
	f.restart()
	if len(f.Retired()) != 1 {
		t.Error("the retired version has been lost")
	}
}

func TestAManifestsFilesAreRewrittenAtItsWithdrawalIfTheyHaveRotted(t *testing.T) {
	for _, order := range [][]func(manifest.Hash) string{{spareFile, manifestFile}, {manifestFile, spareFile}} {
		f := newFixture(t)
		a := model(t, "a")
		f.offer(f.sign(a), true, nil)
		f.add(a, nil)
		os.WriteFile(filepath.Join(f.dir, order[0](a.Hash())), []byte("rot"), 0o644)
		f.offer(f.sign(), true, nil)
		os.WriteFile(filepath.Join(f.dir, order[1](a.Hash())), []byte("rot"), 0o644)
		f.restart()
		if len(f.Retired()) != 1 {
			t.Errorf("the retired version has been lost after %s rotted first", order[0](a.Hash()))
		}
	}
}
