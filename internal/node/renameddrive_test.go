package node

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAFolderThatIsRenamedWhileItsDriveIsAwayStillExpectsIt(t *testing.T) {
	// A donor claims a mount without insideSuffix, so only what was copied from the drive has that claim.
	for suffix, away := range map[string]bool{insideSuffix: true, "": false} {
		parent := realPath(t.TempDir())
		before := filepath.Join(parent, "before", "donor")
		mount := filepath.Join(before, SlicesDir)
		os.MkdirAll(mount, 0o700)
		os.WriteFile(filepath.Join(before, ownDriveFile), []byte(mount), 0o600)
		os.WriteFile(filepath.Join(before, claimPrefix+"key"), nil, 0o600)
		os.WriteFile(filepath.Join(mount, claimPrefix+"key"+suffix), nil, 0o600)
		if err := os.Rename(filepath.Dir(before), filepath.Join(parent, "after")); err != nil {
			t.Fatal(err)
		}

		dir := filepath.Join(parent, "after", "donor")
		forgetFormerDrive(dir)
		if err := CheckDrive(dir); (err != nil) != away {
			t.Errorf("with a claim that ends in %q: %v", suffix, err)
		}
	}
}
