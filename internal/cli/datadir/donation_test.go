package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestADonorWhoseDriveHasGoneIsRemovedOnlyByForce(t *testing.T) {
	d := Dir(t.TempDir())
	note := filepath.Join(d.Node(wire.Donor), "slices-on-own-drive")
	if err := os.MkdirAll(d.slices(wire.Donor), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(note, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, force := range []bool{false, true} {
		err := d.RemoveDonor(force)
		if _, gone := os.Stat(note); (err == nil) != force || (gone != nil) != force {
			t.Errorf("force: %v; the removal ended with %v, and a look at the donor's folder with %v", force, err, gone)
		}
	}
}
