package publish

import (
	"os"
	"testing"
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
