package metadata

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// signAfter is like sign, for a catalogue that names its parents.
func (f *fixture) signAfter(parents [][]byte, models ...*manifest.Manifest) []byte {
	var decoded []catalog.Catalog
	for _, envelope := range parents {
		c, err := catalog.Inspect(envelope)
		if err != nil {
			f.t.Fatal(err)
		}
		decoded = append(decoded, c)
	}
	f.next.SetParentsSince(math.MaxUint64, decoded...)
	return f.sign(models...)
}

func TestACatalogueFromARestoredFolderIsRefusedAndReported(t *testing.T) {
	f := newFixture(t)
	backup := f.sign()
	restored := *f
	newer := f.signAfter([][]byte{backup}, model(t, "a"))
	f.offer(newer, true, nil)

	fork := backup
	for range 2 {
		fork = restored.signAfter([][]byte{fork}, model(t, "b"))
		f.offer(fork, false, nil)
		f.restart()
		if f.expect(2); !bytes.Equal(f.Rival(), fork) {
			t.Fatal("the other catalogue is not reported")
		}
	}
	restored.rotate()
	fork = restored.signAfter([][]byte{fork})
	f.offer(fork, false, nil)

	f.offer(restored.signAfter([][]byte{fork, newer}), true, nil)
	if f.Rival() != nil {
		t.Error("a catalogue that has been joined is still reported")
	}
}

func TestANodeMayMissMoreVersionsThanACatalogueNames(t *testing.T) {
	f := newFixture(t)
	latest := f.sign()
	f.offer(latest, true, nil)
	for range catalog.MaxAncestors + 2 {
		latest = f.signAfter([][]byte{latest})
	}
	f.offer(latest, true, nil)
}

func TestATheftIsRememberedWithoutTheCatalogue(t *testing.T) {
	f := newFixture(t)
	forged := model(t, "a")
	thiefs := f.sign(forged)
	f.offer(thiefs, true, nil)
	f.add(forged, nil)
	theft := catalog.Theft{Key: f.signer.Key(), Epoch: 1}
	f.signer = catalog.NewSigner()
	if err := f.next.SetCharter(catalog.Charter{Epoch: 1, Key: f.signer.Key(), Thefts: []catalog.Theft{theft}}, f.root); err != nil {
		t.Fatal(err)
	}
	f.offer(f.sign(), true, nil)

	os.WriteFile(CatalogPath(f.dir), []byte("rot"), 0o644)
	os.Remove(filepath.Join(f.dir, spareCatalogFile))
	f.restart()
	f.offer(thiefs, false, nil)
	if !f.Disowned(forged.Hash()) {
		t.Error("the thief's model is trusted again")
	}
}

func TestAListedTrackerIsAlsoTriedAtTheInvitesAddress(t *testing.T) {
	f := newFixture(t)
	f.offer(f.sign(), true, nil)
	f.invite.Trackers = []wire.Peer{{ID: wire.PeerID{1}, Addrs: []string{"restored:1"}}, {ID: wire.PeerID{2}, Addrs: []string{"unlisted:1"}}}
	f.restart()
	if got := f.Trackers(); len(got) != 1 || !slices.Equal(got[0].Addrs, []string{"old:1", "restored:1"}) {
		t.Errorf("trackers are %v", got)
	}
}

func TestATheftIsRememberedThoughItsCatalogueWasNotSaved(t *testing.T) {
	f := newFixture(t)
	forged := model(t, "a")
	f.offer(f.sign(forged), true, nil)
	f.add(forged, nil)
	thefts := []catalog.Theft{{Key: f.signer.Key(), Epoch: 1}}
	f.signer = catalog.NewSigner()
	for epoch := uint64(1); epoch <= 2; epoch++ {
		saved := f.Envelope()
		if err := f.next.SetCharter(catalog.Charter{Epoch: epoch, Key: f.signer.Key(), Thefts: thefts}, f.root); err != nil {
			t.Fatal(err)
		}
		newer := f.sign()
		f.offer(newer, true, nil)
		os.WriteFile(CatalogPath(f.dir), saved, 0o644)
		f.restart()
		if _, listed := f.Named("a"); listed || !f.Disowned(forged.Hash()) {
			t.Errorf("in epoch %d, the thief's model is trusted again", epoch)
		}
		if kept := f.Envelope() != nil; kept != (epoch == 2) {
			t.Errorf("in epoch %d, the saved catalogue is kept: %t", epoch, kept)
		}
		f.offer(newer, true, nil)
	}
}

func TestANoticeOfATheftDisownsOnlyTheThiefsModels(t *testing.T) {
	for _, running := range []bool{true, false} {
		f := newFixture(t)
		genuine, forged := model(t, "a"), model(t, "b")
		f.offer(f.sign(genuine, forged), true, nil)
		f.add(genuine, nil)
		f.add(forged, nil)
		thiefsNext := f.sign(forged)
		theft := catalog.Theft{Key: f.signer.Key(), Epoch: 1, Genuine: []manifest.Hash{genuine.Hash()}}
		f.signer = catalog.NewSigner()
		declare := func(root catalog.Signer) {
			if err := f.next.SetCharter(catalog.Charter{Epoch: 1, Key: f.signer.Key(), Thefts: []catalog.Theft{theft}}, root); err != nil {
				t.Fatal(err)
			}
			if running {
				f.OfferTheftNotice(f.next.TheftNotice())
				return
			}
			SaveTheftNotice(f.dir, f.root.Key(), f.next.TheftNotice())
			f.restart()
		}
		declare(catalog.NewSigner())
		f.expect(1, "a", "b")

		declare(f.root)
		for range 2 {
			f.offer(thiefsNext, false, nil)
			if f.expect(1, "a"); !f.Disowned(forged.Hash()) {
				t.Error("the thief's model is trusted")
			}
			f.restart()
		}
		f.offer(f.sign(genuine, forged), true, nil)
		f.restart()
		f.expect(f.next.Version, "a", "b")
	}
}

func TestALaterCharterIsNoNewsOfAnUndatedTheft(t *testing.T) {
	f := newFixture(t)
	m := model(t, "a")
	thefts := []catalog.Theft{{Key: f.signer.Key(), Genuine: []manifest.Hash{m.Hash()}}}
	f.signer = catalog.NewSigner()
	recharter := func(epoch uint64) {
		if err := f.next.SetCharter(catalog.Charter{Epoch: epoch, Key: f.signer.Key(), Thefts: thefts}, f.root); err != nil {
			t.Fatal(err)
		}
	}
	recharter(1)
	f.offer(f.sign(m), true, nil)
	f.add(m, nil)
	f.offer(f.sign(), true, nil)
	recharter(2)
	f.OfferTheftNotice(f.next.TheftNotice())
	if f.Reinstated(m.Hash()) {
		t.Error("a withdrawn version counts as the current one")
	}
}

func TestEveryRivalSurvivesARestart(t *testing.T) {
	f := newFixture(t)
	backup := f.sign()
	restored := *f
	own := f.signAfter([][]byte{backup}, model(t, "a"))
	f.offer(own, true, nil)
	var forks [][]byte
	for range maxRivals {
		fork := restored.signAfter([][]byte{backup})
		f.offer(fork, false, nil)
		forks = append(forks, fork)
	}
	for i, fork := range forks {
		if f.restart(); len(f.RivalsInForce()) != len(forks)-i {
			t.Fatalf("after %d joins there are %d rivals", i, len(f.RivalsInForce()))
		}
		own = restored.signAfter([][]byte{own, fork})
		f.offer(own, true, nil)
	}
}
