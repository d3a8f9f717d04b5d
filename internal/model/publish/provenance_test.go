package publish

import (
	"context"
	"errors"
	"os"
	"testing"
	"testing/synctest"
)

func TestAKilledCommandDoesNotMakeTheFolderLookRestored(t *testing.T) {
	f := newFolder(t)
	// A folder in the way of the note keeps it from being written, as a kill does.
	check(t, f.update(func(d *draft) error {
		d.before = append(d.before, func() error { return os.Remove(f.notes.path) }, func() error { return os.Mkdir(f.notes.path, 0o755) })
		return nil
	}))
	check(t, os.Remove(f.notes.path))
	if f.MayBeOld() || !backUp(t, f).MayBeOld() {
		t.Error("the folder looks restored, or its copy does not")
	}
	check(t, f.TrustEveryone(true))
	if f.MayBeOld() {
		t.Error("the folder looks restored after its next change")
	}
}

func TestAHardLinkedBackupDoesNotMakeTheFolderLookRestored(t *testing.T) {
	f := newFolder(t)
	if birthOf(f.path(catalogFile)) == (fileBirth{}) {
		t.Skip("this drive does not say when a file was created")
	}
	for was := changedNs(f.path(catalogFile)); changedNs(f.path(catalogFile)) == was; {
		check(t, os.Link(f.path(catalogFile), f.path("link")), os.Remove(f.path("link")))
	}
	if f.MayBeOld() {
		t.Error("the folder looks restored")
	}
}

func TestAnEarlierMoveThatWasConfirmedDoesNotComplicateARestore(t *testing.T) {
	moved := backUp(t, newFolder(t))
	check(t, inTouch(moved).TrustEveryone(true))
	f := backUp(t, moved)
	if c := must(f.Catalog()); f.notes.restoredWith(c) != c.Stamp() {
		t.Error("the folder takes itself to have changes that the swarm may lack")
	}
}

func TestACommandThatIsStoppedWhileItWaitsForTheLockSignsNothing(t *testing.T) {
	f := newFolder(t)
	was := must(f.Catalog()).Stamp()
	checks := 0
	stopped := f.WithCheck(func() error {
		if checks++; checks > 1 {
			return context.Canceled
		}
		return nil
	})
	if err := f.locked(stopped.DiscardRetired); !errors.Is(err, context.Canceled) || must(f.Catalog()).Stamp() != was {
		t.Errorf("got %v", err)
	}
}

func TestASeedDoesNotWaitForASuspendedCommand(t *testing.T) {
	f := backUp(t, newFolder(t))
	publishTiny(t, f, "m", 1)
	synctest.Test(t, func(t *testing.T) {
		check(t, f.locked(func() error {
			f.NoteAnnounced(must(f.Catalog()))
			if !f.MayBeOld() {
				t.Error("the copy passes for the original")
			}
			return nil
		}))
	})
}
