package test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func membersOf(invite catalog.Invite) (ids []wire.PeerID) {
	for _, p := range invite.Members {
		ids = append(ids, p.ID)
	}
	return ids
}

func TestAnInviteOutlivesTheOperatorsMachine(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	willing := s.donor(2, "--in-invites")
	shy := s.donor(2)
	s.donor(2)
	s.awaitCopies(3, 3)
	early := mustParseInvite(t, s.operator.run("invite"))
	if !slices.Equal(membersOf(early), []wire.PeerID{willing.ID}) {
		t.Fatalf("the operator's invite names %v, want only %v, whose owner allows it", membersOf(early), willing.ID)
	}
	joiner := newMachine(t)
	joiner.run("join", s.invite.String())
	s.tracker.kill()
	s.seed.kill()

	if passedOn := mustParseInvite(t, joiner.run("invite")); passedOn.String() != early.String() {
		t.Errorf("a member that has never chatted passes on an invite with %v", membersOf(passedOn))
	}
	joiner.beginChat().wantReply(s.want)

	var fresh catalog.Invite
	eventually(t, "a donor's own invite names it", func() bool {
		fresh = mustParseInvite(t, shy.on.run("invite"))
		return slices.Contains(membersOf(fresh), shy.ID)
	})
	if slices.ContainsFunc(membersOf(fresh), func(id wire.PeerID) bool { return id != shy.ID && id != willing.ID }) {
		t.Errorf("a donor's invite names %v, without their owners' consent", membersOf(fresh))
	}
	newMachine(t).beginChat("--join", early.String()).wantReply(s.want)

	s.invite = fresh
	newcomer := s.donor(4)
	eventually(t, "a new donor has slices", func() bool { return len(newcomer.on.slices(wire.Donor)) > 0 })
}

func TestAMemberPassesOnOnlyThePublicInvite(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	bob, carol := newMachine(t), newMachine(t)
	bob.run("join", strings.TrimSpace(s.operator.run("invite", "bob")))
	bob.begin("invite").fail("must not be passed on")
	carol.run("join", s.invite.String())
	carol.begin("invite", "dave").fail("no swarm")
	if got := mustParseInvite(t, carol.run("invite")); got.String() != s.invite.String() {
		t.Errorf("a member prints %v, want %v", got, s.invite)
	}
}
