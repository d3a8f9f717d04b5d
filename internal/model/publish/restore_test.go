package publish

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func publishTiny(t *testing.T, f *Folder, name string, seed uint64) manifest.Hash {
	return must(f.Publish(t.Context(), tiny(seed).Write(t), Options{Name: name})).Hash()
}

// sendInterim gives the folder that stands for a tracker the interim catalogue of f.
func sendInterim(t *testing.T, f, tracker *Folder) {
	envelope, _, err := hearing(f, tracker).Interim()
	check(t, err, os.WriteFile(tracker.path(catalogFile), envelope, 0o644))
}

func TestARestoreDoesNotBringBackAWaitingVersionThatWasUndone(t *testing.T) {
	for next, heardFirst := range map[string]bool{"m": false, "n": true} {
		f := newFolder(t)
		served := publishTiny(t, f, "m", 1)
		publishTiny(t, f, "n", 2)
		tracker := backUp(t, f)
		publishTiny(t, f, "m", 3)
		restored := backUp(t, f)
		if heardFirst {
			sendInterim(t, f, tracker)
		}
		publishTiny(t, f, "m", 1)
		publishTiny(t, f, next, 4)
		sendInterim(t, f, tracker)

		must(hearing(restored, tracker).CatchUp(Unchosen, false))
		if m, _ := must(restored.Catalog()).Named("m"); m.Manifest != served {
			t.Errorf("with %s waiting, the version that was undone is back", next)
		}
	}
}

func TestTheSwarmsCatalogueInPlaceOfALostOneDropsNoPublish(t *testing.T) {
	for _, interim := range []bool{false, true} {
		f := newFolder(t)
		publishTiny(t, f, "m", 1)
		tracker := backUp(t, f)
		waiting := publishTiny(t, f, "m", 2)
		if interim {
			sendInterim(t, f, tracker)
		}
		check(t, os.WriteFile(f.path(catalogFile), must(tracker.Envelope()), 0o644))

		f = hearing(f, tracker)
		if err := f.Ban(nil, networks("10.0.0.0/8")); !errors.Is(err, ErrBehind) {
			t.Errorf("a ban without the publish gave %v", err)
		}
		must(f.CatchUp(Unchosen, false))
		if m, _ := must(f.Catalog()).Named("m"); m.Manifest != waiting {
			t.Fatal("the publish is lost")
		}
		must(f.Snapshot())
		check(t, f.CheckCurrent())
	}
}

func TestARestoredTicketThatWasRevokedDoesNotShutTheOperatorOut(t *testing.T) {
	for _, rotated := range []bool{false, true} {
		swarm := newFolder(t)
		check(t, swarm.Revoke(PublicInvite))
		f := hearing(backUp(t, swarm), swarm)
		check(t, swarm.Revoke(OperatorInvite))
		if rotated {
			check(t, swarm.RotateKey())
		}
		must(f.CatchUp(Unchosen, false))
		if rotated {
			check(t, f.RotateKey()) // The folder lacks the swarm's signing key.
		}
		if !must(f.Catalog()).Honours(must(f.Invite()).Ticket.Key()) {
			t.Errorf("after %t for a rotation, the operator is shut out", rotated)
		}
	}
}

func TestCatchingUpDeletesTheKeyThatTheSwarmHasReplaced(t *testing.T) {
	swarm := newFolder(t)
	f := backUp(t, swarm)
	old := f.signerPath(must(f.Catalog()).Key)
	check(t, swarm.Ban(nil, networks("10.0.0.0/8")))
	must(hearing(f, swarm).CatchUp(Unchosen, false))
	must(f.Signer())

	check(t, swarm.Ban(nil, networks("192.0.2.0/24")), swarm.RotateKey())
	must(hearing(f, swarm).CatchUp(Unchosen, false))
	if _, err := os.Stat(old); err == nil {
		t.Error("the old key is still in the folder")
	}
}

func TestTheRemedyForAStolenFolderFreesTheNamesOfDamagedTickets(t *testing.T) {
	f := newFolder(t)
	must(f.NamedInvite("bob"))
	check(t, f.Revoke(PublicInvite))
	for _, name := range []string{"bob", OperatorInvite} {
		check(t, os.WriteFile(f.tickets.path(name), []byte("damaged"), 0o600))
	}
	check(t, f.RotateStolenKey(), f.ReplaceNodesAndInvites(NodeKeys{Tracker: wire.PeerID{1}}, NodeKeys{wire.PeerID{2}, wire.PeerID{3}}))
	if !must(f.Catalog()).Honours(must(f.Invite()).Ticket.Key()) {
		t.Error("the operator is shut out")
	}
	_, err := f.NamedInvite("bob")
	check(t, err)
}

func TestCatchingUpWithATheftKeepsTheRestoredServersNewTracker(t *testing.T) {
	for name, c := range map[string]struct {
		stolenFolder bool
		restored     []wire.Peer
		want         []byte
	}{
		"the lost tracker was removed": {false, []wire.Peer{{ID: wire.PeerID{5}}}, []byte{5}},
		"the stolen tracker was moved": {true, []wire.Peer{{ID: wire.PeerID{1}, Addrs: []string{"moved:1"}}, {ID: wire.PeerID{5}}}, []byte{2, 5}},
	} {
		swarm := newFolder(t)
		restored := backUp(t, swarm)
		check(t, swarm.RotateStolenKey(), restored.SetTrackers(c.restored))
		if c.stolenFolder {
			check(t, swarm.ReplaceNodesAndInvites(NodeKeys{Tracker: wire.PeerID{1}}, NodeKeys{wire.PeerID{2}, wire.PeerID{3}}))
		}
		must(hearing(restored, swarm).CatchUp(Swarms, false))
		joined := must(restored.Catalog())
		if !slices.Equal(trackerIDs(joined), c.want) || !joined.Follows(must(swarm.Catalog())) {
			t.Errorf("if %s, the trackers are %v, want %v", name, trackerIDs(joined), c.want)
		}
	}
}

func TestAWebAddressIsKeptWhileItsLocalCopyWaitsForTheSeed(t *testing.T) {
	f := newFolder(t)
	publishTiny(t, f, "m", 1)
	check(t, f.update(func(d *draft) error {
		d.Models[0].URL = "https://example.org/m.gguf"
		return nil
	}))
	tracker, early := backUp(t, f), backUp(t, f)
	publishTiny(t, f, "m", 1)
	late := backUp(t, f)
	sendInterim(t, f, tracker)
	if must(tracker.Catalog()).Models[0].URL == "" || must(f.Catalog()).Models[0].URL != "" {
		t.Fatal("the swarm has lost the web address, or the folder has kept it")
	}
	for restored, onWeb := range map[*Folder]bool{early: true, late: false} {
		must(hearing(restored, tracker).CatchUp(Unchosen, false))
		if got := must(restored.Catalog()).Models[0].URL; (got != "") != onWeb {
			t.Errorf("a backup that had the web address (%t) now has %q", onWeb, got)
		}
	}
}

func TestCatchingUpKeepsThePrecautionsTakenInARestoredFolder(t *testing.T) {
	banned := networks("10.0.0.0/8")
	take := func(f *Folder) { check(t, f.Ban(nil, banned), f.TrustEveryone(false)) }
	undo := func(f *Folder) { check(t, f.Lift(nil, banned), f.TrustEveryone(true)) }
	kept := func(restored, swarm *Folder, keep Side) bool {
		must(hearing(restored, swarm).CatchUp(keep, false))
		c := must(restored.Catalog())
		if isBanned := len(c.BannedNetworks) > 0; isBanned == c.TrustsEveryone {
			t.Errorf("the bans are %v, and the trust in everyone is %v", c.BannedNetworks, c.TrustsEveryone)
		}
		return len(c.BannedNetworks) > 0
	}
	for _, inBackup := range []bool{true, false} {
		swarm := newFolder(t)
		if inBackup {
			take(swarm)
		}
		restored := backUp(t, swarm)
		if !inBackup {
			take(swarm)
		}
		undo(swarm)
		take(restored)
		undoneSince := backUp(t, restored)
		undo(undoneSince)
		if kept(backUp(t, restored), undoneSince, Unchosen) {
			t.Error("precautions that came with a backup outlast the swarm's later changes")
		}
		if !kept(restored, swarm, Unchosen) {
			t.Errorf("precautions are undone (in the backup too: %v)", inBackup)
		}
	}

	swarm := newFolder(t)
	take(swarm)
	restored := backUp(t, swarm)
	undo(swarm)
	take(restored)
	if kept(restored, swarm, Swarms) {
		t.Error("the folder's precautions stay although only the swarm's changes are to")
	}
}

func TestADescriptionOutweighsNoChangeOfWeights(t *testing.T) {
	swarm := newFolder(t)
	publishTiny(t, swarm, "m", 1)
	publishTiny(t, swarm, "n", 2)
	restored := backUp(t, swarm)
	license := func(about *catalog.About) { about.License = "MIT" }
	check(t, swarm.Describe("m", license), swarm.Describe("n", license), restored.Withdraw("n"))
	replacement := publishTiny(t, restored, "m", 3)
	must(hearing(restored, swarm).CatchUp(Unchosen, false))
	if models := must(restored.Catalog()).Models; len(models) != 1 || models[0].Manifest != replacement || models[0].License != "MIT" {
		t.Errorf("the joined catalogue lists %+v", models)
	}
}

func TestAWebAddressOutweighsNoChangeOfWeights(t *testing.T) {
	listing := func(version byte, url string) catalog.Catalog {
		return catalog.Catalog{Models: []catalog.Model{{Name: "m", Manifest: manifest.Hash{version}, URL: url}}}
	}
	base := listing(1, "a")
	for _, c := range []struct{ ours, theirs, want catalog.Catalog }{
		{catalog.Catalog{}, listing(1, "b"), catalog.Catalog{}},
		{listing(2, ""), listing(1, "b"), listing(2, "")},
		{listing(1, "b"), listing(2, "a"), listing(2, "a")},
		{listing(1, "b"), base, listing(1, "b")},
		{listing(1, "b"), listing(1, "c"), listing(1, "c")},
	} {
		if got := merge(base, c.ours, c.theirs).Models; !slices.Equal(got, c.want.Models) {
			t.Errorf("%+v and %+v were joined to %+v", c.ours.Models, c.theirs.Models, got)
		}
	}
}

func TestCatchingUpWithATheftKeepsTheRestoredServersNewAddress(t *testing.T) {
	swarm := newFolder(t)
	restored := backUp(t, swarm)
	moved := []string{"moved:1"}
	check(t, swarm.RotateStolenKey(), restored.SetTrackers([]wire.Peer{{ID: wire.PeerID{1}, Addrs: moved}}))
	must(hearing(restored, swarm).CatchUp(Swarms, false))
	if trackers := must(restored.Catalog()).Trackers; len(trackers) != 1 || !slices.Equal(trackers[0].Addrs, moved) {
		t.Errorf("the trackers are %v", trackers)
	}
}

func TestAChangeThatIsRepeatedAfterARollbackOutlastsItsUndoing(t *testing.T) {
	donor := wire.PeerID{7}
	var returned catalog.Invite
	for name, c := range map[string]struct {
		change func(*Folder) error
		undo   func(*Folder)
		stands func(*Folder) bool
	}{
		"revocation": {
			func(f *Folder) error { return f.Revoke(vouchName(donor)) },
			func(f *Folder) { returned = must(f.Enrol("returned")) },
			func(f *Folder) bool { return !admits(f, donor, returned) },
		},
		"ban": {
			func(f *Folder) error { return f.Ban([]wire.PeerID{donor}, nil) },
			func(f *Folder) { check(t, f.Lift([]wire.PeerID{donor}, nil)) },
			func(f *Folder) bool { return !admitsWithPublicInvite(f, donor) },
		},
		"removal": {
			func(f *Folder) error { return f.Unenrol(vouchName(donor)) },
			func(f *Folder) { check(t, f.Vouch(donor)) },
			func(f *Folder) bool { return !must(f.Catalog()).IsEnrolled(donor.VouchKey()) },
		},
		"withdrawal": {
			func(f *Folder) error { return f.Withdraw("m") },
			func(f *Folder) { publishTiny(t, f, "m", 1) },
			func(f *Folder) bool { return len(must(f.Catalog()).Models) == 0 },
		},
	} {
		// The original folder stands for a disk that was rolled back to a snapshot, which leaves no sign of a restore.
		rolledBack := newPublicFolder(t)
		publishTiny(t, rolledBack, "m", 1)
		check(t, rolledBack.Vouch(donor))
		swarm := backUp(t, rolledBack)
		check(t, c.change(swarm))
		c.undo(swarm)
		check(t, c.change(rolledBack))
		if must(hearing(rolledBack, swarm).CatchUp(Unchosen, false)); !c.stands(rolledBack) {
			t.Errorf("catching up has undone the %s", name)
		}
	}
}

func TestDeclaringATheftDoesNotOverwriteASpareCatalogueThatIsAhead(t *testing.T) {
	f := newFolder(t)
	older := must(f.Envelope())
	check(t, f.Ban(nil, networks("10.0.0.0/8")), os.WriteFile(f.path(catalogFile), older, 0o644))
	if err := f.RotateStolenKey(); err == nil {
		t.Fatal("the ban is lost")
	}
	check(t, os.Rename(f.path(spareFile), f.path(catalogFile)), f.RotateStolenKey())
	if len(must(f.Catalog()).BannedNetworks) != 1 {
		t.Error("the advice loses the ban")
	}
}

func TestAJoinOfTwoMovesBansTheSeedThatWasLeftBehind(t *testing.T) {
	const addr = "swarm.example:4101"
	first, second, third, elsewhere := wire.PeerID{11}, wire.PeerID{12}, wire.PeerID{13}, wire.PeerID{14}
	stay := func(trackers []wire.Peer) ([]wire.Peer, error) { return trackers, nil }
	for _, swarmHasMoved := range []bool{true, false} {
		swarm := newFolder(t)
		check(t, swarm.ListSeed(first, wire.PeerID{}, addr))
		f := backUp(t, swarm)
		if swarmHasMoved {
			check(t, swarm.MoveServer(stay, first, second))
		} else {
			check(t, swarm.ListSeed(second, wire.PeerID{}, "")) // A second seed inherits the first one's address.
		}
		check(t, swarm.ListSeed(elsewhere, wire.PeerID{}, "other.example:4101"), f.MoveServer(stay, first, third))
		must(hearing(f, swarm).CatchUp(Unchosen, false))
		c := must(f.Catalog())
		ended := !c.IsOperator(second) && slices.Contains(c.BannedPeers, second)
		if ended != swarmHasMoved || !c.IsOperator(third) || !c.IsOperator(elsewhere) {
			t.Errorf("after %t for the swarm's move: %q", swarmHasMoved, facts(c))
		}
	}
}

func TestAPrecautionThatRepeatsTheSwarmsVeryCatalogueIsKept(t *testing.T) {
	swarm := newFolder(t)
	check(t, swarm.TrustEveryone(true))
	restored := backUp(t, swarm)
	check(t, swarm.TrustEveryone(false), swarm.TrustEveryone(true), restored.TrustEveryone(false))
	if !must(swarm.Catalog()).Follows(must(restored.Catalog())) {
		t.Fatal("the two folders have signed different catalogues")
	}
	if must(hearing(restored, swarm).CatchUp(Unchosen, false)); must(restored.Catalog()).TrustsEveryone {
		t.Error("every donor is trusted again")
	}
}

func TestACatalogueIsInTheHistoryBeforeItIsReplaced(t *testing.T) {
	f := newFolder(t)
	check(t, f.update(func(d *draft) error {
		d.before = append(d.before, func() error {
			if _, found := f.History.Find(d.Root, d.parent.Stamp()); !found {
				t.Error("a command that is killed after saving would leave no record of the fork")
			}
			return nil
		})
		return nil
	}))
}

func TestTheFirstSeedStaysFirstWithANewAddressOrKey(t *testing.T) {
	f := newPublicFolder(t)
	first := must(f.Catalog()).Seeds[0]
	check(t, f.ListSeed(wire.PeerID{7}, wire.PeerID{}, "b.example:1"), f.ListSeed(first, first, "c.example:1"), f.ListSeed(wire.PeerID{8}, first, ""))
	check(t, f.MoveServer(func(trackers []wire.Peer) ([]wire.Peer, error) { return trackers, nil }, wire.PeerID{8}, wire.PeerID{9}))
	if seeds := must(f.Catalog()).Seeds; !slices.Equal(seeds, []wire.PeerID{{9}, {7}}) {
		t.Errorf("the seeds are %v", seeds)
	}
}
