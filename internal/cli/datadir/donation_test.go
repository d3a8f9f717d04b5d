package datadir

import (
	"os"
	"path/filepath"
	"strings"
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

func TestADonationIsMeasuredOnTheDriveThatHasTheSlices(t *testing.T) {
	d := Dir(t.TempDir())
	os.MkdirAll(d.Node(wire.Donor), 0o700)
	drive := filepath.Join(t.TempDir(), "drive")
	if err := os.Symlink(drive, filepath.Join(d.Node(wire.Donor), "slices")); err != nil {
		t.Skip("this system makes no links:", err)
	}
	if _, err := d.CheckDonation(1<<60, 0); err != nil {
		t.Errorf("while the drive is away, the size is judged by another disk: %v", err)
	}
	os.Mkdir(drive, 0o700)
	if _, err := d.CheckDonation(1<<60, 0); err == nil || !strings.Contains(err.Error(), "slices,") {
		t.Errorf("with the drive there, an absurd size gives %v", err)
	}
}

func TestRemovingADonorLeavesTheLinkToItsDrive(t *testing.T) {
	d := Dir(t.TempDir())
	os.MkdirAll(d.Node(wire.Donor), 0o700)
	drive := t.TempDir()
	if err := os.Symlink(drive, d.slices(wire.Donor)); err != nil {
		t.Skip("this system makes no links:", err)
	}
	if err := d.RemoveDonor(false); err != nil {
		t.Fatal(err)
	}
	if target, err := os.Readlink(d.slices(wire.Donor)); target != drive {
		t.Errorf("the owner's link is gone: %v", err)
	}
}
