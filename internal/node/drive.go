package node

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// ownDriveFile is an empty file in a donor's folder. It says that the slices have been on another file system than that folder.
// A drive that is not mounted leaves an empty folder, which nothing else tells from that of a donor with no slices.
const ownDriveFile = "slices-on-own-drive"

// noteOwnDrive records it if the donor in dir keeps its slices on a drive of their own.
func noteOwnDrive(dir string) {
	if !store.SameDisk(dir, filepath.Join(dir, SlicesDir)) {
		durable.CreateEmpty(filepath.Join(dir, ownDriveFile))
	}
}

// CheckDrive returns an error if the donor in dir has kept its slices on a drive of their own, which is not there now.
func CheckDrive(dir string) error {
	note := filepath.Join(dir, ownDriveFile)
	slices := filepath.Join(dir, SlicesDir)
	_, noteErr := os.Stat(note)
	_, slicesErr := os.Stat(slices)
	if noteErr == nil && (slicesErr != nil || store.SameDisk(dir, slices)) {
		return fmt.Errorf("the drive that this donor had at %s is not there; mount it, or delete the file %s if the slices have been moved off it", slices, note)
	}
	return nil
}

// driveCheck returns the check of its drive for a donor that is starting in dir. It returns nil if the donor has found slices
// without that drive, since the owner has then moved them off it.
func driveCheck(dir string, found *store.Store) func() error {
	if len(found.List()) > 0 && CheckDrive(dir) != nil {
		return nil
	}
	return func() error { return CheckDrive(dir) }
}
