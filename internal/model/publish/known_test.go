package publish

import (
	"errors"
	"os"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAReplacementWaitsForItsFileBesideASecondSeed(t *testing.T) {
	f := newPublicFolder(t)
	var seed loneSeed
	served := publishTiny(t, f, "m", 1)
	check(t, f.ListSeed(wire.PeerID{3}, wire.PeerID{}, "second.example:1"))
	seed.announce(f)
	_, file := replaceWithFile(t, f)
	check(t, os.Remove(file))
	var err error
	if versionOf(seed.announce(f), "m") != served {
		err = errors.New("it has gone out without its file")
	}
	knownbug.Shows(t, "second-seed-lets-a-fileless-replacement-out", err, "without its file")
}

func TestAJoinUndoesTheWithdrawalOfARevokedPublisher(t *testing.T) {
	f := newPublicFolder(t)
	publishTiny(t, f, "m", 1)
	ticket := must(AllowPublisher(f, "alice", []string{"m"})).Ticket.Key()
	swarm := backUp(t, f)
	check(t, swarm.Revoke("alice"), Submit(f, ticket, Submission{Action: Withdraw, Entry: catalog.Model{Name: "m"}}))
	_, err := hearing(f, swarm).CatchUp(Unchosen, false)
	if _, listed := must(f.Catalog()).Named("m"); err == nil && !listed {
		err = errors.New("her withdrawal stands")
	}
	knownbug.Shows(t, "revoked-publishers-withdrawal-outlasts-a-join", err, "her withdrawal stands")
}

func TestTheAnswerToATheftInABackupListsNoRemovedSeed(t *testing.T) {
	swarm := newPublicFolder(t)
	removed := wire.PeerID{3}
	check(t, swarm.ListSeed(removed, wire.PeerID{}, "second.example:1"))
	f := backUp(t, swarm)
	check(t, swarm.RemoveSeed(removed))
	err := hearing(f, swarm).RotateStolenKey()
	if err == nil && must(f.Catalog()).IsOperator(removed) {
		err = errors.New("the seed is trusted again")
	}
	knownbug.Shows(t, "stolen-in-a-backup-lists-a-removed-seed", err, "trusted again")
}

func TestRevokingANameThatASuccessorHasUsedAgainEndsTheEarlierInviteOrFails(t *testing.T) {
	swarm := newPublicFolder(t)
	first := must(swarm.NamedInvite("bob")).Ticket.Key()
	f := must(takeOver(t, swarm, appointed(t, swarm)))
	must(f.NamedInvite("bob"))
	var err error
	if f.Revoke("bob") == nil && CheckNoNamesake(f, "bob", false, catalog.Catalog.Lists) == nil && must(f.Catalog()).Honours(first) {
		err = errors.New("the earlier invite still works")
	}
	knownbug.Shows(t, "revoking-a-reused-name-leaves-the-lost-invite", err, "still works")
}
