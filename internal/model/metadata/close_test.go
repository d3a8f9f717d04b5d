package metadata

import (
	"errors"
	"testing"
)

func TestAClosedStoreLeavesItsFolderAlone(t *testing.T) {
	f := newFixture(t)
	f.offer(f.sign(), true, nil)
	saved := f.Catalog().Version
	if err := f.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := f.Offer(f.sign()); !errors.Is(err, ErrNotSaved) {
		t.Errorf("a catalogue that came late gave %v", err)
	}
	if f.restart(); f.Catalog().Version != saved {
		t.Errorf("the folder has version %d, want %d", f.Catalog().Version, saved)
	}
}
