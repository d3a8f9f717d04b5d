package publish

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// newPublicFolder returns a swarm as kestrel init makes it.
func newPublicFolder(t *testing.T) *Folder {
	return must(InitClosed(t.TempDir(), []wire.Peer{{ID: wire.PeerID{1}, Addrs: []string{"tracker.example:4100"}}}, wire.PeerID{2}, "tracker.example:4101", true))
}

// publicInviteKnownTo returns the public invite as a node knows it that has joined with an invite, or "" if it does not.
func publicInviteKnownTo(t *testing.T, f *Folder, joinedWith catalog.Invite) string {
	node := must(metadata.Open(t.TempDir(), joinedWith))
	must(node.Offer(must(f.Envelope())))
	if invite, known := node.PublicInvite(); known {
		return invite.String()
	}
	return ""
}

func TestANamedInviteRevealsNoOtherThatWorks(t *testing.T) {
	f := newPublicFolder(t)
	public := must(f.NamedInvite(PublicInvite))
	bob := must(f.NamedInvite("bob"))
	if publicInviteKnownTo(t, f, bob) != "" || publicInviteKnownTo(t, f, public) != public.String() {
		t.Error("a node knows the public invite without having been given it, or does not know it although it was")
	}
	check(t, f.Revoke("bob"))
	c := must(f.Catalog())
	for what, ticket := range map[string]catalog.Key{"its": bob.Ticket.Key(), "no": {}, "a made-up": catalog.NewSigner().Key()} {
		if c.Honours(ticket) {
			t.Errorf("a revoked invite still works with %s ticket", what)
		}
	}
	if !c.Honours(public.Ticket.Key()) || must(f.Invite()).String() != public.String() {
		t.Error("the public invite no longer works, or the operator does not use it")
	}
	if got, want := must(f.Invites()), []InviteState{{Name: PublicInvite}, {Name: "bob", Revoked: true}}; !slices.Equal(got, want) {
		t.Errorf("the invites are %+v", got)
	}
}

func TestAPublicInviteWithATicketIsRevokedForGood(t *testing.T) {
	for _, byText := range []bool{false, true} {
		swarm := newPublicFolder(t)
		public := must(swarm.Invite())
		restored := backUp(t, swarm)
		name := PublicInvite
		if byText {
			name = public.String()
		}
		check(t, swarm.Revoke(name), restored.Ban(nil, networks("10.0.0.0/8")))
		must(hearing(restored, swarm).CatchUp(Mine, false))
		for _, f := range []*Folder{swarm, restored} {
			c := must(f.Catalog())
			_, err := f.NamedInvite(PublicInvite)
			if !errors.Is(err, ErrRevoked) || c.Honours(public.Ticket.Key()) || publicInviteKnownTo(t, f, public) != "" {
				t.Errorf("the public invite still works or is shown (%v)", err)
			}
			if !c.Honours(must(f.Invite()).Ticket.Key()) {
				t.Error("the operator is shut out")
			}
		}
	}
}

func TestThePublicInviteOutlivesEveryOtherChange(t *testing.T) {
	f := newPublicFolder(t)
	public := must(f.Invite()).Ticket.Key()
	_, closed, err := f.LinkInvite(true)
	check(t, err, f.RotateKey(), f.RotateStolenKey(), f.ReplaceNodesAndInvites(NodeKeys{wire.PeerID{1}, wire.PeerID{2}}, NodeKeys{wire.PeerID{3}, wire.PeerID{4}}))
	restored := backUp(t, f)
	check(t, f.Ban(nil, networks("10.0.0.0/8")), restored.Ban(nil, networks("192.0.2.0/24")))
	must(hearing(restored, f).CatchUp(Unchosen, false))
	if closed || must(restored.NamedInvite(PublicInvite)).Ticket.Key() != public {
		t.Error("the public invite has changed")
	}

	check(t, os.Remove(f.tickets.path(PublicInvite)))
	if _, err := f.NamedInvite(PublicInvite); err == nil || !must(f.Catalog()).Honours(public) {
		t.Error("without its ticket's file, the public invite is printed or no longer works")
	}
}

func TestAnInterruptedInitLeavesNoPublicTicketInTheWay(t *testing.T) {
	f := newPublicFolder(t)
	check(t, os.Rename(f.path(catalogFile), f.path(unfinishedFile)))
	must(must(InitClosed(f.dir, nil, wire.PeerID{2}, "tracker.example:4101", true)).NamedInvite(PublicInvite))
}
