package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/store"
)

func TestADriveThatComesAfterTheStartIsNoted(t *testing.T) {
	dir := t.TempDir()
	if _, err := os.Stat("/dev/shm"); err != nil || store.SameDisk(dir, "/dev/shm") {
		t.Skip("there is no second file system")
	}
	slices := filepath.Join(dir, SlicesDir)
	os.Symlink("/dev/shm", slices)
	if err := watchOwnDrive(dir); err != nil {
		t.Fatal(err)
	}
	os.Remove(slices)
	os.Mkdir(slices, 0o700)
	if watchOwnDrive(dir) == nil {
		t.Error("the drive is not missed")
	}
}

func TestADonorWhoseFoldersHaveMovedOntoOneDiskExpectsNoDrive(t *testing.T) {
	dir := t.TempDir()
	slices := filepath.Join(dir, SlicesDir)
	os.Mkdir(slices, 0o700)
	for mount, away := range map[string]bool{mountPointOf(slices): false, t.TempDir(): false, realPath(slices): true} {
		os.WriteFile(filepath.Join(dir, ownDriveFile), []byte(mount), 0o600)
		forgetFormerDrive(dir)
		if err := CheckDrive(dir); (err != nil) != away {
			t.Errorf("with a drive that was at %s: %v", mount, err)
		}
	}
}

func TestOnlyTheOwnerCanEndAnEarlierVersionsNoteOfADrive(t *testing.T) {
	dir := t.TempDir()
	note := filepath.Join(dir, ownDriveFile)
	os.Mkdir(filepath.Join(dir, SlicesDir), 0o700)
	os.WriteFile(note, nil, 0o600)
	forgetFormerDrive(dir)
	if err := watchOwnDrive(dir); err == nil || !strings.Contains(err.Error(), note) {
		t.Errorf("beside slices that may be strays, the check gives %v", err)
	}
	os.Remove(note)
	if err := watchOwnDrive(dir); err != nil {
		t.Errorf("without the note, it gives %v", err)
	}
}

func TestADeletedFolderOfSlicesIsNotTakenForADrive(t *testing.T) {
	dir := t.TempDir()
	for range 2 {
		if err := watchOwnDrive(dir); err != nil {
			t.Fatal(err)
		}
		os.Mkdir(filepath.Join(dir, SlicesDir), 0o700)
	}
}

func TestSlicesBesideAnEarlierVersionsNoteOfADriveHaveBeenMoved(t *testing.T) {
	dir := t.TempDir()
	os.Mkdir(filepath.Join(dir, SlicesDir), 0o700)
	os.WriteFile(filepath.Join(dir, ownDriveFile), nil, 0o600)
	forgetFormerDrive(dir)
	knownbug.Shows(t, "donor-moved-before-the-upgrade-stays-idle", watchOwnDrive(dir), "the drive that this donor had at .* is not there")
}
