package publish

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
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
	swarm := newFolder(t)
	f := backUp(t, swarm)
	check(t, swarm.RotateKey())
	move(t, f, 1)
	check(t, inTouch(f).RotateKey())
	var err error
	if must(f.Catalog()).Retires(must(swarm.Catalog()).Charter) {
		err = errors.New("the swarm's key is retired")
	}
	knownbug.Shows(t, "rotation-retires-a-newer-key-with-no-theft", err, "key is retired")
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
