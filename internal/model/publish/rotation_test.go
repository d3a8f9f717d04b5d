package publish

import (
	"errors"
	"testing"
)

// inTouch returns f as it is while a tracker that has caught up with the swarm has its catalogue.
func inTouch(f *Folder) *Folder {
	return f.WithCopies(func() []Copy { return []Copy{{Envelope: must(f.Envelope()), Confirmed: true}} })
}

func TestARotationAfterARollbackRetiresNoneOfTheSwarmsChanges(t *testing.T) {
	// The original folder stands for a disk that was rolled back to a snapshot, which leaves no sign of a restore.
	rolledBack := newFolder(t)
	publishTiny(t, rolledBack, "m", 1)
	swarm := backUp(t, rolledBack)
	replacement := publishTiny(t, swarm, "m", 2)
	check(t, rolledBack.RotateKey())

	tracker := follow(t, rolledBack)
	must(tracker.Offer(must(swarm.Envelope())))
	if tracker.RivalIsRetired() {
		t.Error("the tracker would confirm a catalogue that lists the replaced version")
	}
	f := hearing(rolledBack, swarm)
	if err := f.Ban(nil, networks("10.0.0.0/8")); !errors.Is(err, ErrBehind) {
		t.Errorf("a change without the swarm's gave %v", err)
	}
	_, err := f.CatchUp(Unchosen, false)
	check(t, err)
	if m, _ := must(f.Catalog()).Named("m"); m.Manifest != replacement {
		t.Error("catching up has not taken the replacement")
	}
}

func TestARotationWithNoTrackerUndoesNothingAndItsOldKeyCanStillBeRetired(t *testing.T) {
	f := newFolder(t)
	old := backUp(t, f)
	check(t, f.RotateKey(), old.Ban(nil, networks("10.0.0.0/8")))
	if must(f.Catalog()).Follows(must(old.Catalog())) {
		t.Error("the nodes that have the other changes would drop them")
	}
	f = hearing(f, old)
	must(f.CatchUp(Mine, false))
	if c := must(f.Catalog()); len(c.BannedNetworks) != 0 || !c.Follows(must(old.Catalog())) {
		t.Errorf("the old key's change is not dismissed: access is %+v", c.Access)
	}
	check(t, old.Ban(nil, networks("10.1.0.0/16", "11.0.0.0/8")), f.Ban(nil, networks("192.0.2.0/24")))
}
