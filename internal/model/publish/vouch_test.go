package publish

import (
	"net/netip"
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
