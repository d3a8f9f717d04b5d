package publish

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestKeepingTheSwarmsSideLiftsNoBanOfASplitSwarm(t *testing.T) {
	swarm := newFolder(t)
	abandoned, f := backUp(t, swarm), backUp(t, swarm)
	check(t, swarm.Ban(nil, networks("10.0.0.0/8")))
	move(t, abandoned, 1)
	f = hearing(f, swarm, abandoned)
	if _, err := f.CatchUp(Swarms, false); err == nil || !strings.Contains(err.Error(), "without --keep") {
		t.Errorf("keeping one of two sides gives %v", err)
	}
	if must(f.CatchUp(Unchosen, false)); len(must(f.Catalog()).BannedNetworks) == 0 {
		t.Error("the ban is lifted")
	}
}

func TestARotationDoesNotRetireAKeyThatTheFolderNeverHad(t *testing.T) {
	for moves, keep := range map[int]Side{1: Unchosen, 3: Mine} {
		swarm := newFolder(t)
		f, old := backUp(t, swarm), must(swarm.Catalog())
		check(t, swarm.RotateKey(), swarm.Ban(nil, networks("10.0.0.0/8")))
		move(t, f, moves)
		check(t, inTouch(f).RotateKey())
		if c := must(f.Catalog()); c.Retires(must(swarm.Catalog()).Charter) || !c.Retires(old.Charter) {
			t.Fatal("the swarm's key is retired, or the folder's former one is not")
		}
		f = hearing(f, swarm)
		if err := f.CheckCurrent(); !errors.Is(err, ErrBehind) {
			t.Errorf("a change gives %v", err)
		}
		must(f.CatchUp(keep, false))
		c := must(f.Catalog())
		if dismissed := keep == Mine; c.Retires(must(swarm.Catalog()).Charter) != dismissed || (len(c.BannedNetworks) == 0) != dismissed || !c.Retires(old.Charter) {
			t.Errorf("keeping %q gives the charter %+v, and %q", keep, c.Charter, facts(c))
		}
	}
}

func TestAKeyIsRetiredAlthoughTheHistoryThatShowedItIsLost(t *testing.T) {
	f := newFolder(t)
	first := must(f.Catalog()).Charter
	check(t, inTouch(f).RotateKey())
	second := must(f.Catalog()).Charter
	check(t, f.RotateKey(), os.RemoveAll(f.path(historyDir)), inTouch(f).RotateKey())
	if c := must(f.Catalog()); !c.Retires(first) || !c.Retires(second) {
		t.Errorf("the charter is %+v", c.Charter)
	}
}

func TestABackupFromBeforeATheftCatchesUpWithASplitSwarm(t *testing.T) {
	swarm := newFolder(t)
	f := backUp(t, swarm)
	check(t, swarm.RotateStolenKey())
	rolledBack := backUp(t, swarm)
	check(t, swarm.Ban(nil, networks("10.0.0.0/8")), swarm.Ban(nil, networks("12.0.0.0/8")), rolledBack.Ban(nil, networks("11.0.0.0/8")))
	_, refusal := hearing(f, rolledBack, swarm).CatchUp(Swarms, false)
	for kept, lost := range map[*Folder]string{swarm: "- ban of 11.0.0.0/8", rolledBack: "- ban of 12.0.0.0/8"} {
		side := must(kept.Catalog())
		if refusal == nil || !strings.Contains(refusal.Error(), "`kestrel catch-up --keep "+side.Stamp().String()+"`") {
			t.Fatalf("with no side named, catching up gives %v", refusal)
		}
		restored := hearing(backUp(t, f), rolledBack, swarm)
		for _, dryRun := range []bool{true, false} {
			wantConflict(t, must(restored.CatchUp(Side(side.Stamp().String()), dryRun)), lost)
		}
		c := must(restored.Catalog())
		if !c.Follows(must(swarm.Catalog())) || !c.Follows(must(rolledBack.Catalog())) || !slices.Equal(c.BannedNetworks, side.BannedNetworks) {
			t.Errorf("some nodes would refuse the result, or it lacks the named side's bans: %q", facts(c))
		}
		check(t, restored.Ban(nil, networks("10.0.0.0/8", "11.0.0.0/8", "12.0.0.0/8")))
	}
}

func TestASideThatLacksATheftCannotBeNamed(t *testing.T) {
	swarm := newFolder(t)
	f, thief := backUp(t, swarm), backUp(t, swarm)
	check(t, swarm.RotateStolenKey())
	move(t, thief, 2)
	if _, err := hearing(f, thief, swarm).CatchUp(Side(must(thief.Catalog()).Stamp().String()), false); err == nil {
		t.Error("the stolen key's side is kept")
	}
}

func TestKeepingOneSideOfASplitBringsBackNoTrackerThatTheOtherHasRemoved(t *testing.T) {
	kept := newFolder(t)
	trackers := must(kept.Catalog()).Trackers
	check(t, addTracker(kept, 2))
	f, other := backUp(t, kept), backUp(t, kept)
	check(t, kept.Ban(nil, networks("10.0.0.0/8")), other.SetTrackers(trackers))
	must(hearing(f, kept, other).CatchUp(Side(must(kept.Catalog()).Stamp().String()), false))
	if ids := trackerIDs(must(f.Catalog())); len(ids) != 1 {
		t.Errorf("the trackers are %v", ids)
	}
}
