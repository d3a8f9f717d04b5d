package node

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// ownDriveFile is a file in a donor's folder. It says that the slices have been on another file system than that folder, and holds
// the path at which that was mounted, unless an earlier version wrote it. A drive that is not mounted leaves an empty folder,
// which nothing else tells from that of a donor with no slices.
const ownDriveFile = "slices-on-own-drive"

// noteOwnDrive records it if the donor in dir keeps its slices on a drive of their own.
func noteOwnDrive(dir string) {
	note := filepath.Join(dir, ownDriveFile)
	slices := filepath.Join(dir, SlicesDir)
	mount := mountPointOf(slices) // This comes first, so that a drive which goes meanwhile fails the check.
	own := durable.IDOf(slices)   // It is zero if the drive has gone.
	if own == (durable.FileID{}) || own.Device == durable.IDOf(dir).Device || CheckDrive(dir) != nil {
		return
	}
	if noted, err := os.ReadFile(note); err != nil || string(noted) != mount {
		if durable.WriteFile(note, []byte(mount), 0o600) != nil {
			durable.CreateEmpty(note) // A full disk still takes an empty file.
		}
	}
}

// CheckDrive returns an error if the donor in dir has kept its slices on a drive of their own, which is not there now.
func CheckDrive(dir string) error {
	note := filepath.Join(dir, ownDriveFile)
	slices := filepath.Join(dir, SlicesDir)
	if _, err := os.Stat(note); err != nil {
		return nil //nolint:nilerr // No drive is expected.
	}
	mount, _ := os.ReadFile(note) // The other checks need no path.
	_, err := os.Stat(slices)
	if err == nil && mountPointOf(slices) == string(mount) {
		return nil
	}
	if err != nil || store.SameDisk(dir, slices) || inBareMountPoint(slices, string(mount)) {
		return fmt.Errorf("the drive that this donor had at %s is not there; mount it, or delete the file %s if the slices have been moved off it", slices, note)
	}
	return nil
}

// watchOwnDrive is like CheckDrive, and also notes a drive that has been mounted since the donor started.
func watchOwnDrive(dir string) error {
	noteOwnDrive(dir)
	return CheckDrive(dir)
}

// forgetFormerDrive is for a donor that has found slices at its start. If those lie outside its drive's mount point, they are no
// strays, and the owner has moved them.
func forgetFormerDrive(dir string) {
	note := filepath.Join(dir, ownDriveFile)
	mount, _ := os.ReadFile(note) // Without a path the drive is still expected.
	elsewhere := filepath.IsAbs(string(mount)) && !isUnder(filepath.Join(dir, SlicesDir), string(mount))
	if elsewhere && !mayBeRenamedMountPoint(dir, string(mount)) {
		_ = os.Remove(note) // If it stays, the log tells the owner to delete it.
	}
}

// mayBeRenamedMountPoint reports whether the donor's folder of slices may be the bare mount point that was at the path mount,
// which has moved with a folder above it.
func mayBeRenamedMountPoint(dir, mount string) bool {
	folder := realPath(filepath.Join(dir, SlicesDir))
	if filepath.Base(folder) != filepath.Base(mount) || hasClaimFromDrive(dir) {
		return false
	}
	_, err := os.Lstat(mount)
	return err != nil || filepath.Base(filepath.Dir(folder)) == filepath.Base(filepath.Dir(mount))
}

// inBareMountPoint reports whether a folder lies at or under the path mount, where nothing is mounted now.
func inBareMountPoint(folder, mount string) bool {
	return isUnder(folder, mount) && mountPointOf(mount) != mount
}

// isUnder reports whether a folder lies at or under the absolute path mount.
func isUnder(folder, mount string) bool {
	within, err := filepath.Rel(mount, realPath(folder))
	return filepath.IsAbs(mount) && err == nil && filepath.IsLocal(within)
}

// mountPointOf returns the topmost folder of the file system that holds a folder.
func mountPointOf(folder string) string {
	path := realPath(folder)
	for parent := filepath.Dir(path); parent != path && store.SameDisk(path, parent); parent = filepath.Dir(path) {
		path = parent
	}
	return path
}

// realPath returns an absolute path with no links in it, as far as that can be found.
func realPath(path string) string {
	if absolute, err := filepath.Abs(path); err == nil {
		path = absolute
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	return path
}
