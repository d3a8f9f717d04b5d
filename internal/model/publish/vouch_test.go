package publish

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func admitsWithPublicInvite(f *Folder, id wire.PeerID) bool {
	c := must(f.Catalog())
	return c.Denies(id, netip.Addr{}, c.PublicTicket) == wire.Admitted
}

func TestADonorWhoseIDIsRevokedIsOutForGood(t *testing.T) {
	f := newPublicFolder(t)
	revoked, other := wire.PeerID{7}, wire.PeerID{8}
	check(t, f.Vouch(revoked, other))
	swarm := backUp(t, f)
	check(t, swarm.Revoke(catalog.Key(revoked.VouchKey()).String()))
	must(hearing(f, swarm).CatchUp(Mine, false))
	check(t, f.RotateStolenKey(), f.ReplaceNodesAndInvites(NodeKeys{Tracker: wire.PeerID{1}}, NodeKeys{wire.PeerID{3}, wire.PeerID{4}}))
	if admitsWithPublicInvite(f, revoked) || f.Vouch(revoked) == nil {
		t.Error("the revoked donor is admitted, or can be enrolled again")
	}
	if !admitsWithPublicInvite(f, other) {
		t.Error("the remedy for a theft has shut out a donor that uses the public invite")
	}
}

func TestAfterATheftDonorsCanBeEnrolledByTheirIDsAgain(t *testing.T) {
	f := newPublicFolder(t)
	donor := wire.PeerID{7}
	check(t, f.Vouch(donor), f.RotateStolenKey(), f.ReplaceNodesAndInvites(NodeKeys{Tracker: wire.PeerID{1}}, NodeKeys{wire.PeerID{3}, wire.PeerID{4}}))
	restored := backUp(t, f)
	check(t, f.Vouch(donor), restored.Ban(nil, networks("10.0.0.0/8")))
	if !must(f.Catalog()).IsEnrolled(donor.VouchKey()) {
		t.Error("the donor does not count")
	}
	must(hearing(restored, f).CatchUp(Unchosen, false))
	if !must(restored.Catalog()).IsEnrolled(donor.VouchKey()) {
		t.Error("a join has revoked the donor again")
	}
}

func TestRemovingADonorByNameRemovesItsIDToo(t *testing.T) {
	f := newPublicFolder(t)
	alice := wire.Member{ID: wire.PeerID{7}, Invite: must(f.Enrol("alice")).Ticket.Key()}
	other := wire.Member{ID: wire.PeerID{8}}
	check(t, f.Vouch(alice.ID, other.ID), f.Unenrol("alice", alice, other))
	if c := must(f.Catalog()); len(c.Enrolled) != 1 || !c.IsEnrolled(other.ID.VouchKey()) {
		t.Errorf("the enrolled keys are %v", c.Enrolled)
	}
}

func TestADonorThatAnEarlierBuildRevokedIsOutUntilItHasAnEnrolledInvite(t *testing.T) {
	f := newPublicFolder(t)
	donor := wire.PeerID{7}
	check(t, f.Vouch(donor), f.update(func(d *draft) error {
		d.revoke(donor.VouchKey())
		return nil
	}))
	before := admitsWithPublicInvite(f, donor)
	check(t, f.RotateStolenKey())
	if after := admitsWithPublicInvite(f, donor); before || after {
		t.Errorf("the donor is admitted before a theft (%v), or after it (%v)", before, after)
	}
	ticket := must(f.Enrol("alice")).Ticket.Key()
	if must(f.Catalog()).Denies(donor, netip.Addr{}, ticket) != wire.Admitted {
		t.Error("its new invite does not let it in")
	}
}

func TestAnInviteThatWasEnrolledEarlierDoesNotLetARevokedDonorIn(t *testing.T) {
	f := newPublicFolder(t)
	donor := wire.PeerID{7}
	check(t, f.Vouch(donor))
	shared := must(f.Enrol("club")).Ticket.Key()
	check(t, f.Revoke(catalog.Key(donor.VouchKey()).String()))
	if must(f.Catalog()).Denies(donor, netip.Addr{}, shared) == wire.Admitted {
		t.Error("the revoked donor is admitted")
	}
	check(t, f.Unenrol(catalog.Key(donor.VouchKey()).String()))
	if must(f.Catalog()).Denies(donor, netip.Addr{}, shared) == wire.Admitted {
		t.Error("removing the revoked donor has let it in")
	}
}

func vouchName(id wire.PeerID) string { return catalog.Key(id.VouchKey()).String() }

func admits(f *Folder, id wire.PeerID, invite catalog.Invite) bool {
	return must(f.Catalog()).Denies(id, netip.Addr{}, invite.Ticket.Key()) == wire.Admitted
}

func TestOnlyAnInviteThatWasMadeSinceLetsARevokedDonorIn(t *testing.T) {
	donor := wire.PeerID{7}
	for _, steps := range []string{"enrol revoke remove", "enrol remove revoke", "revoke enrol remove", "remove revoke enrol"} {
		f := newPublicFolder(t)
		club := must(f.NamedInvite("club"))
		check(t, f.Vouch(donor))
		for step := range strings.FieldsSeq(steps) {
			switch step {
			case "enrol":
				must(f.Enrol("club"))
			case "revoke":
				check(t, f.Revoke(vouchName(donor)))
			case "remove":
				check(t, f.Unenrol(vouchName(donor)))
			}
		}
		if enrolled := must(f.Catalog()).Enrolled; admits(f, donor, club) || len(enrolled) != 1 {
			t.Errorf("%s: the donor is admitted, or its key is among %v", steps, enrolled)
		}
		own := must(f.Enrol("alice"))
		check(t, f.Vouch(wire.PeerID{8}), f.Revoke(vouchName(wire.PeerID{8})))
		if !admits(f, donor, own) || admits(f, wire.PeerID{8}, own) {
			t.Errorf("%s: the new invite does not let the donor in, or lets in one that was revoked later", steps)
		}
	}
}

func TestNoInviteOfOneBranchLetsInADonorThatTheOtherHasRevoked(t *testing.T) {
	for _, keep := range []Side{Both, Mine, Swarms} {
		swarm := newPublicFolder(t)
		earlier, ours, theirs := wire.PeerID{7}, wire.PeerID{8}, wire.PeerID{9}
		check(t, swarm.Vouch(earlier, ours, theirs), swarm.Revoke(vouchName(earlier)))
		returned := must(swarm.Enrol("returned"))
		f := backUp(t, swarm)
		check(t, f.Revoke(vouchName(ours)), swarm.Revoke(vouchName(theirs)))
		ourInvite, theirInvite := must(f.Enrol("alice")), must(swarm.Enrol("bob"))
		must(hearing(f, swarm).CatchUp(keep, false))
		// An invite stays only if its side is kept.
		allAreBack := admits(f, earlier, returned) && admits(f, ours, ourInvite) == (keep != Swarms) && admits(f, theirs, theirInvite) == (keep != Mine)
		if admits(f, theirs, ourInvite) || admits(f, ours, theirInvite) || !allAreBack {
			t.Errorf("keeping %s gives the generations %v", keep, must(f.Catalog()).Generations)
		}
	}
}

func TestNoChangeOfEnrolmentUndoesAnEarlierBuildsRevocation(t *testing.T) {
	f := newPublicFolder(t)
	donor := wire.PeerID{7}
	before := must(f.NamedInvite("club"))
	check(t, f.Vouch(donor), f.update(func(d *draft) error {
		d.revoke(donor.VouchKey())
		return nil
	}))
	after := must(f.updateInvite("alice", func(d *draft, key catalog.Key) error {
		d.Enrolled = append(d.Enrolled, key) // This is all that an earlier build did.
		return nil
	}))
	must(f.Enrol("club"))
	check(t, f.Unenrol(vouchName(donor)))
	if c := must(f.Catalog()); admits(f, donor, before) || !admits(f, donor, after) || len(c.Enrolled) != 2 {
		t.Errorf("%v are enrolled, with the generations %v", c.Enrolled, c.Generations)
	}
}

func TestADonorThatBothSidesHaveRevokedDoesNotReturnByTheSwarmsInvite(t *testing.T) {
	for _, keep := range []Side{Unchosen, Swarms, Both} {
		swarm := newPublicFolder(t)
		donor := wire.PeerID{7}
		check(t, swarm.Vouch(donor))
		f := backUp(t, swarm)
		if keep == Both { // The original folder stands for a snapshot, which notes no precautions.
			f, swarm = swarm, f
			check(t, swarm.Ban(nil, networks("10.0.0.0/8")))
		}
		check(t, swarm.Revoke(vouchName(donor)), f.Revoke(vouchName(donor)))
		returned := must(swarm.Enrol("alice"))
		wantConflict(t, must(hearing(f, swarm).CatchUp(keep, false)), "stays shut out")
		if admits(f, donor, returned) || !admits(f, donor, must(f.Enrol("again"))) {
			t.Errorf("keeping %q gives the generations %v", keep, must(f.Catalog()).Generations)
		}
	}
}

func TestARevocationThatWasRepeatedWithNoNonceOutlastsCatchingUp(t *testing.T) {
	swarm := newPublicFolder(t)
	donor := wire.PeerID{7}
	check(t, swarm.Vouch(donor))
	f := backUp(t, swarm)
	check(t, f.Revoke(vouchName(donor)))
	must(hearing(swarm, f).CatchUp(Unchosen, false)) // So both have the same bytes, as if each had signed them.
	returned := must(swarm.Enrol("alice"))
	if must(hearing(f, swarm).CatchUp(Unchosen, false)); admits(f, donor, returned) {
		t.Error("the donor is back")
	}
}

func TestRevokingANameThatMayHaveBeenUsedAgainFails(t *testing.T) {
	swarm := newPublicFolder(t)
	must(swarm.Enrol("alice"))
	f := backUp(t, swarm)
	stolen, fresh := NodeKeys{wire.PeerID{7}, wire.PeerID{8}}, NodeKeys{wire.PeerID{9}, wire.PeerID{10}}
	check(t, swarm.RotateStolenKey(), swarm.ReplaceNodesAndInvites(stolen, fresh))
	renewed := must(swarm.Enrol("alice")).Ticket.Key()
	must(hearing(f, swarm).CatchUp(Unchosen, false))
	check(t, f.RotateKey())
	if err := f.Revoke("alice"); err == nil || !strings.Contains(err.Error(), "revoked already") {
		t.Errorf("revoking the name gives %v", err)
	}
	if err := f.Unenrol("alice"); err == nil || !strings.Contains(err.Error(), "revoked already") {
		t.Errorf("removing the name gives %v", err)
	}
	check(t, f.Revoke(renewed.String()), f.Revoke("alice"), f.Unenrol(renewed.String()), f.Unenrol("alice"))
}

func TestADryRunShowsTheRevocationOfADonorThatWasNeverEnrolled(t *testing.T) {
	f := newPublicFolder(t)
	thief, donor := backUp(t, f), wire.PeerID{7}
	check(t, thief.Vouch(donor), thief.Revoke(vouchName(donor)), thief.Unenrol(vouchName(donor)))
	if shown := must(hearing(f, thief).CatchUp(Unchosen, true)).Folder; len(shown) != 1 || !strings.Contains(shown[0], vouchName(donor)) {
		t.Errorf("it shows %q", shown)
	}
}

func TestAfterATheftARevokedInviteCanBeRemovedByItsName(t *testing.T) {
	f := newPublicFolder(t)
	must(f.Enrol("alice"))
	check(t, f.RotateStolenKey(), f.Vouch(wire.PeerID{7}), f.Revoke("alice"), f.Revoke("alice"), f.Unenrol("alice"))
}
