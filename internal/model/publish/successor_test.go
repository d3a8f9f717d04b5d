package publish

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func takeOver(t *testing.T, from *Folder, key catalog.Signer) (*Folder, error) {
	tracker := wire.Peer{ID: wire.PeerID{5}, Addrs: []string{"heir.example:4100"}}
	return TakeOver(t.TempDir(), Takeover{Envelope: must(from.Envelope()), Key: key, Tracker: tracker, Seed: wire.PeerID{6}, SeedAddr: "heir.example:4101"})
}

func TestASuccessorHasTheOperatorsPowersUntilTheRootKeyEndsThem(t *testing.T) {
	for _, caughtUp := range []bool{false, true} {
		f := newPublicFolder(t)
		key := catalog.NewSigner()
		if _, err := takeOver(t, f, key); err == nil {
			t.Fatal("a key that was never named has taken over")
		}
		check(t, f.Ban(nil, networks("10.0.0.0/8")), NameSuccessor(f, key.Key()), f.RotateKey())
		named := must(f.Catalog())
		heir := must(takeOver(t, f, key))
		check(t, addTracker(heir, 7), heir.RotateKey(), heir.Ban(nil, networks("11.0.0.0/8")))
		taken := must(catalog.Verify(must(heir.Envelope()), named.Root))
		if !taken.Follows(named) || len(taken.BannedNetworks) != 2 || !slices.Equal(trackerIDs(taken), []byte{5, 7}) {
			t.Fatalf("the successor's changes are %q", changes(named, taken))
		}
		if NameSuccessor(heir, catalog.Key{1}) == nil || !errors.Is(hearing(f, heir).CheckCurrent(), ErrBehind) {
			t.Error("the successor has named another, or the first folder does not count as behind")
		}
		if caughtUp {
			must(hearing(f, heir).CatchUp(Unchosen, false))
		}

		check(t, NameSuccessor(hearing(f, heir), catalog.Key{}), heir.RotateStolenKey())
		check(t, hearing(f, heir).Ban(nil, networks("12.0.0.0/8")))
		if ended, defiant := must(f.Catalog()), must(heir.Catalog()); !ended.Follows(defiant) || defiant.Follows(ended) {
			t.Error("the root key has not overruled the successor")
		}
	}
}

func TestASuccessorsCharterMustKeepToItsAppointment(t *testing.T) {
	f := newPublicFolder(t)
	key, stranger, signer := catalog.NewSigner(), catalog.NewSigner(), catalog.NewSigner()
	unnamed := must(f.Catalog())
	check(t, NameSuccessor(f, key.Key()))
	for name, change := range map[string]func(*catalog.Charter) catalog.Signer{
		"":            func(*catalog.Charter) catalog.Signer { return key },
		"another key": func(c *catalog.Charter) catalog.Signer { c.Successor = stranger.Key(); return stranger },
		"no mention":  func(c *catalog.Charter) catalog.Signer { c.Appointment = &unnamed.SealedCharter; return key },
		"a later era": func(c *catalog.Charter) catalog.Signer { c.Epoch *= 2; return key },
		"a later theft": func(c *catalog.Charter) catalog.Signer {
			c.Thefts = []catalog.Theft{{Key: unnamed.Key, Epoch: 4 * c.Epoch}}
			return key
		},
	} {
		c := must(f.Catalog())
		charter := c.TakenOver()
		charter.Key = signer.Key()
		holder := change(&charter)
		check(t, c.SetCharter(charter, holder))
		if _, err := catalog.Verify(must(c.Sign(signer)), unnamed.Root); errors.Is(err, catalog.ErrForged) != (name != "") {
			t.Errorf("%q: got %v", name, err)
		}
	}
}
