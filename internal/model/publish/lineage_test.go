package publish

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

func makeChanges(t *testing.T, f *Folder, count int) {
	for range count {
		check(t, f.TrustEveryone(false))
	}
}

func TestNoNumberOfChangesMakesAnOldFolderPassForTheSwarmsDescendant(t *testing.T) {
	t.Parallel()
	// The original folder stands for a disk that was rolled back to a snapshot, which leaves no sign of a restore.
	rolledBack := newFolder(t)
	swarm := backUp(t, rolledBack)
	check(t, swarm.Ban(nil, networks("192.0.2.0/24")))
	makeChanges(t, rolledBack, 2)
	early := must(rolledBack.Catalog())
	makeChanges(t, rolledBack, catalog.MaxAncestors+2)
	if c := must(rolledBack.Catalog()); c.Follows(must(swarm.Catalog())) || !c.Follows(early) {
		t.Fatal("nodes would take the old folder's catalogue in place of the swarm's, or refuse it in place of its own ancestor")
	}
	must(hearing(rolledBack, swarm).CatchUp(Unchosen, false))
	if c := must(rolledBack.Catalog()); len(c.BannedNetworks) != 1 || !c.Follows(must(swarm.Catalog())) {
		t.Errorf("after catching up, the catalogue says %q", facts(c))
	}
}

func TestADiscardEndsBeforeItCanReachAnotherBranch(t *testing.T) {
	t.Parallel()
	f := newFolder(t)
	check(t, f.DiscardRetired())
	unheard := backUp(t, f)
	publishTiny(t, unheard, "m", 1)
	misled := confirmedAs(f, f)
	makeChanges(t, misled, catalog.MaxAncestors)
	if !must(f.Catalog()).DiscardsRetired() {
		t.Error("the discard has ended early")
	}
	makeChanges(t, misled, 2)
	if c := must(f.Catalog()); !c.Follows(must(unheard.Catalog())) || c.DiscardsRetired() {
		t.Errorf("version %d names its ancestors from %v on, and has a discard in %d", c.Version, c.Ancestors[0], c.DiscardIn)
	}
}

func TestEveryUnconfirmedCatalogueIsFollowedByTheLatest(t *testing.T) {
	t.Parallel()
	f := newFolder(t)
	var line []catalog.Catalog
	for range catalog.MaxAncestors + 10 {
		makeChanges(t, f, 1)
		line = append(line, must(f.Catalog()))
	}
	makeChanges(t, confirmedAs(f, f), 1)
	confirmed := must(f.Catalog())
	for _, old := range line {
		if !line[len(line)-1].Follows(old) || !confirmed.Follows(old) {
			t.Fatalf("a node with version %d sees a conflict", old.Version)
		}
	}
}

// confirmedAs returns f as it is when a tracker is sure that another folder's catalogue is the newest.
func confirmedAs(f, tracker *Folder) *Folder {
	return f.WithCopies(func() []Copy { return []Copy{{Envelope: must(tracker.Envelope()), Newest: true}} })
}

func TestANodeFollowsAnyNumberOfChangesThatATrackerHasPassedOn(t *testing.T) {
	t.Parallel()
	f := newFolder(t)
	unheard := backUp(t, f)
	check(t, unheard.Ban(nil, networks("192.0.2.0/24")))
	var line []catalog.Catalog
	for range catalog.MaxAncestors + 10 {
		makeChanges(t, hearing(f, f), 1)
		line = append(line, must(f.Catalog()))
	}
	makeChanges(t, f, 1)
	latest := must(f.Catalog())
	if latest.Follows(must(unheard.Catalog())) {
		t.Error("the latest catalogue passes for the descendant of another branch")
	}
	for _, old := range line {
		if !latest.Follows(old) {
			t.Fatalf("a node with version %d sees a conflict", old.Version)
		}
	}
	must(hearing(f, unheard).CatchUp(Unchosen, false))
	if c := must(f.Catalog()); len(c.BannedNetworks) != 1 {
		t.Errorf("after catching up, the catalogue says %q", facts(c))
	}
}

func TestARestoredFolderDoesNotPassForADescendantOfTheSwarm(t *testing.T) {
	t.Parallel()
	swarm := newFolder(t)
	restored := backUp(t, swarm)
	check(t, swarm.Ban(nil, networks("192.0.2.0/24")))
	makeChanges(t, hearing(restored, restored), catalog.MaxAncestors+10)
	c := must(restored.Catalog())
	if c.Follows(must(swarm.Catalog())) {
		t.Error("a node would lose its ban")
	}
}
