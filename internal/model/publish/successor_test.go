package publish

import (
	"errors"
	"slices"
	"strings"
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

// appointed returns a folder that has named a successor, and that one's key.
func appointed(t *testing.T, f *Folder) catalog.Signer {
	key := catalog.NewSigner()
	check(t, NameSuccessor(f, key.Key()))
	return key
}

func TestEndingAnAppointmentEndsADiscard(t *testing.T) {
	for _, next := range []catalog.Key{{}, {1}} {
		f := newPublicFolder(t)
		appointed(t, f)
		check(t, f.DiscardRetired(), NameSuccessor(f, next))
		if must(f.Catalog()).DiscardsRetired() {
			t.Error("the discard covers what the successor has published")
		}
	}
}

func TestABackupFromBeforeAnAppointmentCanEndIt(t *testing.T) {
	for earlierOnes := range 2 {
		f := newPublicFolder(t)
		backup := backUp(t, f)
		for range earlierOnes {
			appointed(t, f)
		}
		heir := must(takeOver(t, f, appointed(t, f)))
		if earlierOnes > 0 {
			backup = hearing(backup, heir)
		}
		check(t, NameSuccessor(backup, catalog.Key{}))
		if !must(backup.Catalog()).Follows(must(heir.Catalog())) {
			t.Errorf("after %d earlier successors, the takeover stands", earlierOnes)
		}
	}
}

func TestARemovedSuccessorIsToldSoAndSignsNothing(t *testing.T) {
	f := newPublicFolder(t)
	heir := hearing(must(takeOver(t, f, appointed(t, f))), f)
	was := must(heir.Catalog()).Stamp()
	check(t, NameSuccessor(f, catalog.Key{}))
	_, err := heir.CatchUp(Unchosen, false)
	if err == nil || !strings.Contains(err.Error(), "has ended") || heir.RotateStolenKey() == nil || must(heir.Catalog()).Stamp() != was {
		t.Errorf("catching up gives %v", err)
	}
}

func TestTheAnswerToATheftAppointsNoRemovedSuccessor(t *testing.T) {
	f := newPublicFolder(t)
	backup := backUp(t, f)
	appointed(t, f)
	check(t, addTracker(f, 7))
	thief := backUp(t, f)
	check(t, thief.Ban(nil, networks("10.0.0.0/8")), f.SetTrackers(must(backup.Catalog()).Trackers), NameSuccessor(f, catalog.Key{}))
	check(t, hearing(backup, thief, f).RotateStolenKey())
	if c := must(backup.Catalog()); c.Successor != (catalog.Key{}) || slices.Contains(trackerIDs(c), 7) {
		t.Errorf("the successor is %v, and the trackers are %v", c.Successor, trackerIDs(c))
	}
}

func TestASuccessorThatMissedATheftKeepsTheSwarmsSideAndItsServer(t *testing.T) {
	f := newPublicFolder(t)
	bad := publishTiny(t, f, "bad", 1)
	heir := must(takeOver(t, f, appointed(t, f)))
	check(t, f.Withdraw("bad"), f.RotateStolenKey())
	must(hearing(heir, f).CatchUp(Swarms, false))
	c := must(heir.Catalog())
	if !c.Withdraws(bad) || !c.Follows(must(f.Catalog())) || !slices.Equal(trackerIDs(c), []byte{5}) || !slices.Equal(c.Seeds, []wire.PeerID{{6}}) {
		t.Errorf("the swarm's side has changed by %q", changes(must(f.Catalog()), c))
	}
}

func TestASuccessorWithANamedInviteCanOfferAndRevokeThePublicOne(t *testing.T) {
	f := newPublicFolder(t)
	former := must(f.NamedInvite(PublicInvite)).Ticket.Key()
	heir := must(takeOver(t, f, appointed(t, f)))
	offered := must(heir.NamedInvite(PublicInvite)).Ticket.Key()
	if c := must(heir.Catalog()); !c.Honours(former) || !c.Honours(offered) {
		t.Error("one of the two public invites does not work")
	}
	check(t, heir.Revoke(PublicInvite))
	if c := must(heir.Catalog()); c.Honours(former) || c.Honours(offered) {
		t.Error("one of the two has outlasted the revocation")
	}
}

func TestARemovalInABackupOutlastsAJoinAndATheft(t *testing.T) {
	for earlierOnes := range 3 {
		for name, step := range map[string]func(*Folder) error{
			"a join":  func(f *Folder) error { return second(f.CatchUp(Unchosen, false)) },
			"a theft": (*Folder).RotateStolenKey,
		} {
			swarm := newPublicFolder(t)
			f := backUp(t, swarm)
			for range earlierOnes {
				appointed(t, swarm)
			}
			heir := must(takeOver(t, swarm, appointed(t, swarm)))
			check(t, NameSuccessor(f, catalog.Key{}), step(hearing(f, swarm)))
			if c := must(f.Catalog()); c.Successor != (catalog.Key{}) || !c.Follows(must(heir.Catalog())) {
				t.Errorf("after %d earlier successors and %s, the last can take over", earlierOnes, name)
			}
		}
	}
}

func TestASuccessorsPublicInviteIsValidAfterAJoinOnlyIfTheSwarmsWas(t *testing.T) {
	for _, keep := range []Side{Unchosen, Swarms} {
		for _, revoked := range []bool{false, true} {
			f := newPublicFolder(t)
			heir := must(takeOver(t, f, appointed(t, f)))
			offered := must(heir.NamedInvite(PublicInvite)).Ticket.Key()
			check(t, f.TrustEveryone(true))
			if revoked {
				check(t, f.Revoke(PublicInvite))
			}
			must(hearing(heir, f).CatchUp(keep, false))
			if c := must(heir.Catalog()); c.Honours(offered) == revoked || c.HasPublicInvite() == revoked {
				t.Errorf("keeping %q, where the swarm has revoked it: %v, the invite works: %v", keep, revoked, c.Honours(offered))
			}
		}
	}
}
