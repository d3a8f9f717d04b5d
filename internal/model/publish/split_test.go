package publish

import (
	"errors"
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
	done, err := hearing(f, rolledBack, swarm).CatchUp(Swarms, false)
	check(t, err)
	wantConflict(t, done, "- ban of 11.0.0.0/8")
	c := must(f.Catalog())
	if !c.Follows(must(swarm.Catalog())) || !c.Follows(must(rolledBack.Catalog())) || len(c.BannedNetworks) < 2 {
		t.Errorf("some nodes would refuse the result, or it lacks the longer side's bans: %q", facts(c))
	}
	if len(c.BannedNetworks) < 3 {
		err = errors.New("the shorter side's ban is lifted")
	}
	knownbug.Shows(t, "split-after-a-theft-loses-one-side", err, "ban is lifted")
}
