package publish

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// move gives the first tracker a new address several times. Each appoints the folder's signing key for another epoch.
func move(t *testing.T, f *Folder, times int) {
	t.Helper()
	for i := range times {
		check(t, f.SetTrackers([]wire.Peer{{ID: must(f.Catalog()).Trackers[0].ID, Addrs: []string{fmt.Sprintf("192.0.2.%d:7400", i+1)}}}))
	}
}

func TestKeepingTheSwarmsSideKeepsTheOneThatKnowsOfATheft(t *testing.T) {
	for _, rotated := range []bool{false, true} {
		swarm := newFolder(t)
		publishTiny(t, swarm, "m", 1)
		abandoned, f := backUp(t, swarm), backUp(t, swarm)
		check(t, swarm.RotateStolenKey(), swarm.Ban(nil, networks("10.0.0.0/8")))
		replacement := publishTiny(t, swarm, "m", 2)
		if move(t, abandoned, 2); rotated {
			check(t, inTouch(abandoned).RotateKey())
		}
		check(t, abandoned.Ban(nil, networks("11.0.0.0/8")))
		wantConflict(t, must(hearing(f, swarm, abandoned).CatchUp(Swarms, false)), "- ban of 11.0.0.0/8")
		c := must(f.Catalog())
		if versionOf(c, "m") != replacement || !slices.Equal(c.BannedNetworks, networks("10.0.0.0/8")) {
			t.Errorf("the swarm's changes are lost: %q", facts(c))
		}
		if !c.Follows(must(swarm.Catalog())) || !c.Follows(must(abandoned.Catalog())) {
			t.Error("some nodes would refuse the result")
		}
	}
}

func TestAMoveDoesNotReviveAStolenKeyOnANodeThatKnowsOfTheTheft(t *testing.T) {
	swarm := newFolder(t)
	publishTiny(t, swarm, "genuine", 1)
	moved := backUp(t, swarm)
	check(t, swarm.RotateStolenKey())
	move(t, moved, 2)
	server, thief, declared := follow(t, moved), backUp(t, moved), must(swarm.Catalog())
	must(server.Offer(must(swarm.Envelope())))
	forged := publishTiny(t, thief, "m", 2)
	if must(server.Offer(must(thief.Envelope()))) {
		t.Error("the moved server takes the thief's catalogue")
	}
	c := must(thief.Catalog())
	if got := c.RetiredBy(declared, atFork(moved, c, declared)); !slices.Equal(got, []manifest.ModelID{forged.ModelID()}) {
		t.Errorf("a node that heard the thief first suspends %v", got)
	}
	if c.SetParentsSince(math.MaxUint64, declared); c.Follows(declared) {
		t.Error("the thief gets in by claiming the swarm's catalogue as an ancestor")
	}
}

func TestCatchingUpAfterAMoveEndsAStolenKey(t *testing.T) {
	swarm := newPublicFolder(t)
	f := backUp(t, swarm)
	check(t, swarm.RotateStolenKey())
	move(t, f, 1)
	thief := backUp(t, f)
	must(hearing(f, swarm).CatchUp(Swarms, false))
	check(t, thief.Revoke(PublicInvite))
	if err := hearing(f, thief).CheckCurrent(); err != nil || !must(f.Catalog()).Follows(must(thief.Catalog())) {
		t.Errorf("the thief's catalogue is not overruled, and a change gives %v", err)
	}
}

func TestARotationDoesNotRetireACharterThatDeclaresAnUnknownTheft(t *testing.T) {
	swarm := newFolder(t)
	f := backUp(t, swarm)
	check(t, swarm.RotateStolenKey())
	move(t, f, 1)
	check(t, inTouch(f).RotateKey())
	server := follow(t, f)
	must(server.Offer(must(swarm.Envelope())))
	if err := hearing(f, swarm).CheckCurrent(); !errors.Is(err, ErrBehind) || len(server.RivalsInForce()) != 1 {
		t.Errorf("a change gives %v, and the server heeds %d rivals", err, len(server.RivalsInForce()))
	}
}

// declaredTooEarly returns a restored folder that has declared a theft in the very epoch in which the thief has published.
func declaredTooEarly(t *testing.T) (f, thief *Folder) {
	t.Helper()
	thief = newFolder(t)
	f = backUp(t, thief)
	move(t, thief, 1)
	publishTiny(t, thief, "m", 2)
	check(t, f.RotateStolenKey())
	return f, thief
}

func wantSecondDeclaration(t *testing.T, f, thief *Folder) {
	t.Helper()
	server := follow(t, f)
	must(server.Offer(must(thief.Envelope())))
	if err := hearing(f, thief).CheckCurrent(); !errors.Is(err, ErrBehind) || len(server.RivalsInForce()) != 1 {
		t.Errorf("a change gives %v, and the server heeds %d rivals", err, len(server.RivalsInForce()))
	}
	check(t, hearing(f, thief).RotateStolenKey())
	if c, forged := must(f.Catalog()), must(thief.Catalog()); !c.Follows(forged) || c.LatestTheft() <= forged.Epoch {
		t.Error("the second declaration does not overrule the thief")
	}
}

func TestATheftThatHasUndoneNothingLeavesTheFolderBehind(t *testing.T) {
	f, thief := declaredTooEarly(t)
	wantSecondDeclaration(t, f, thief)
}

func TestAMoveDoesNotHideATheftThatHasUndoneNothing(t *testing.T) {
	f, thief := declaredTooEarly(t)
	move(t, f, 1)
	wantSecondDeclaration(t, f, thief)
}

func TestARevocationAfterAMoveFromBeforeATheftStands(t *testing.T) {
	f := newPublicFolder(t)
	moved := backUp(t, f)
	check(t, f.RotateStolenKey())
	move(t, moved, 1)
	check(t, moved.Revoke(PublicInvite))
	if must(hearing(f, moved).CatchUp(Mine, false)); must(f.Catalog()).HasPublicInvite() {
		t.Error("the revoked invite is valid again")
	}
}

// joinedMove returns a folder that has caught up with a theft after a move, and a thief who has published on top of the move.
func joinedMove(t *testing.T) (f, thief *Folder) {
	t.Helper()
	swarm := newFolder(t)
	f = backUp(t, swarm)
	check(t, swarm.RotateStolenKey())
	move(t, f, 1)
	thief = backUp(t, f)
	must(hearing(f, swarm).CatchUp(Swarms, false))
	publishTiny(t, thief, "m", 2)
	return f, thief
}

func TestAJoinedMoveEndsTheThiefsCatalogueInEitherOrder(t *testing.T) {
	f, thief := joinedMove(t)
	ours := must(f.Catalog())
	misled, informed := follow(t, thief), follow(t, f)
	must(misled.Offer(must(f.Envelope())))
	must(informed.Offer(must(thief.Envelope())))
	if misled.Catalog().Stamp() != ours.Stamp() || len(misled.RivalsInForce()) > 0 {
		t.Error("a node that followed the thief does not take the operator's catalogue alone")
	}
	if informed.Catalog().Stamp() != ours.Stamp() || len(informed.RivalsInForce()) > 0 {
		t.Error("a node that followed the operator heeds the thief")
	}
}
