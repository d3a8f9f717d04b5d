package publish

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// killedAfterSaving makes a change as a command does that is killed once it has saved the catalogue.
func killedAfterSaving(t *testing.T, f *Folder, edit func(*draft) error) {
	check(t, f.update(func(d *draft) error {
		err := edit(d)
		d.after = nil
		return err
	}))
}

func TestAKilledRenewalOfTheOperatorsInviteKeepsItsTicket(t *testing.T) {
	f := newFolder(t)
	check(t, f.Revoke(PublicInvite))
	killedAfterSaving(t, f, func(d *draft) error {
		d.revoke(d.Invites...)
		return d.close()
	})
	for range 2 {
		if c := must(f.Catalog()); !slices.Equal(c.Invites, []catalog.Key{must(f.Invite()).Ticket.Key()}) {
			t.Fatalf("the operator lacks the ticket of %v", c.Invites)
		}
		must(f.NamedInvite(OperatorInvite))
	}
}

func TestTheNextChangeRemovesWhatKilledCommandsLeft(t *testing.T) {
	f := newFolder(t)
	must(f.NamedInvite("bob"))
	left := []string{f.signerPath(must(f.Catalog()).Key)}
	killedAfterSaving(t, f, func(d *draft) error {
		charter := d.Charter
		charter.Epoch++
		return d.recharterWithNewKey(charter)
	})
	for _, name := range []string{"catalog.json.1.tmp", "invites/bob.pem.2.tmp", "models/ab.manifest.3.tmp"} {
		left = append(left, f.path(name))
		check(t, os.WriteFile(f.path(name), nil, 0o600))
	}
	// Another command may be hashing, and the swarm may have a key that a restored catalogue does not name yet.
	unknown := catalog.NewSigner()
	kept := []string{filepath.Join(f.dir, ModelsDir, "slicing.4.tmp"), f.signerPath(unknown.Key()), f.signerPath(must(f.Catalog()).Key)}
	check(t, os.WriteFile(kept[0], nil, 0o600), saveKey(kept[1], unknown))

	check(t, f.Ban(nil, networks("10.0.0.0/8")))
	for _, path := range slices.Concat(left, kept) {
		if _, err := os.Stat(path); (err == nil) != slices.Contains(kept, path) {
			t.Errorf("%s is there: %t", path, err == nil)
		}
	}
}

func TestCatchingUpBringsNoRemovedSeedOrTrackerBack(t *testing.T) {
	for _, keep := range []Side{Mine, Swarms} {
		seed, stolenSeed, stolenTracker := wire.PeerID{7}, wire.PeerID{8}, wire.PeerID{9}
		kept := newFolder(t)
		check(t, kept.SetSeeds([]wire.PeerID{seed, stolenSeed}))
		honest := must(kept.Catalog()).Trackers
		check(t, kept.SetTrackers(append(slices.Clone(honest), wire.Peer{ID: stolenTracker})))
		dropped := backUp(t, kept)
		check(t, kept.Ban(nil, networks("10.0.0.0/8")), dropped.RemoveSeed(stolenSeed), dropped.SetTrackers(honest), addTracker(dropped, 2))
		f := hearing(kept, dropped)
		if keep == Swarms {
			f = hearing(dropped, kept)
		}
		must(f.CatchUp(keep, false))
		c := must(f.Catalog())
		if c.IsOperator(stolenSeed) || c.IsOperator(stolenTracker) || !slices.Contains(c.BannedPeers, stolenSeed) {
			t.Errorf("keeping %s, the seeds are %v and the trackers %v", keep, c.Seeds, c.Trackers)
		}
		if !c.IsOperator(seed) || len(c.Trackers) != 1 || len(c.BannedNetworks) != 1 {
			t.Errorf("keeping %s, the wrong side's other changes were kept", keep)
		}
	}
}

// A restored server whose tracker has heard only from its own seed takes that for the swarm's word.
func TestARotationOnTheWordOfTheServersOwnSeedUndoesNothing(t *testing.T) {
	swarm := newFolder(t)
	restored := backUp(t, swarm)
	check(t, swarm.Ban(nil, networks("10.0.0.0/8")), swarm.RotateKey(), swarm.RotateKey())
	for _, rotate := range []func(*Folder) error{(*Folder).RotateKey, (*Folder).RotateStolenKey} {
		f := backUp(t, restored)
		own := []Copy{{Envelope: must(f.Envelope()), Confirmed: true}}
		check(t, rotate(f.WithCopies(func() []Copy { return own })))
		if err := hearing(f, swarm).CheckCurrent(); !errors.Is(err, ErrBehind) || must(f.Catalog()).Follows(must(swarm.Catalog())) {
			t.Errorf("the swarm's changes are undone, or the operator is told: %v", err)
		}
	}
}

func TestAFolderThatCatchesUpWithAClosedSwarmHasAnInvite(t *testing.T) {
	for _, rotated := range []bool{false, true} {
		swarm := newFolder(t)
		f := hearing(backUp(t, swarm), swarm)
		check(t, swarm.Revoke(PublicInvite))
		if rotated {
			check(t, swarm.RotateKey())
		}
		must(f.CatchUp(Unchosen, false))
		if rotated {
			check(t, f.RotateKey()) // The folder lacks the swarm's signing key.
		}
		if c := must(f.Catalog()); !c.Honours(must(f.Invite()).Ticket.Key()) || !c.Follows(must(swarm.Catalog())) {
			t.Errorf("after %t for a rotation, the operator is shut out", rotated)
		}
	}
}

func TestAnInterimCatalogueDoesNotListAWithdrawnVersion(t *testing.T) {
	f := newFolder(t)
	withdrawn := must(f.Publish(t.Context(), tiny(1).Write(t), Options{Name: "m"})).ID()
	tracker := backUp(t, f)
	check(t, f.Withdraw("m"))
	must(f.Publish(t.Context(), tiny(2).Write(t), Options{Name: "m"}))
	envelope, _, err := hearing(f, tracker).Interim()
	check(t, err)
	if _, listed := must(catalog.Inspect(envelope)).Model(withdrawn); listed {
		t.Error("the withdrawn version is still listed")
	}
}

func TestCatchingUpKeepsASeedThatHasComeBack(t *testing.T) {
	for _, keep := range []Side{Unchosen, Swarms} {
		seed := wire.PeerID{8}
		swarm := newFolder(t)
		check(t, swarm.SetSeeds([]wire.PeerID{{7}, seed}), swarm.RemoveSeed(seed))
		restored := backUp(t, swarm)
		check(t, swarm.Lift([]wire.PeerID{seed}, nil), swarm.ListSeed(seed, wire.PeerID{}, ""), restored.Ban(nil, networks("10.0.0.0/8")))
		must(hearing(restored, swarm).CatchUp(keep, false))
		if c := must(restored.Catalog()); !c.IsOperator(seed) || len(c.BannedPeers) > 0 {
			t.Errorf("keeping %q, the seeds are %v and the bans %v", keep, c.Seeds, c.BannedPeers)
		}
	}
}
