package test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestADonorStartsAlthoughItOffersMoreThanItsOwnDriveHas(t *testing.T) {
	t.Parallel()
	m := newSwarm(t).volunteer()
	drive := newMachine(t)
	drive.smallDisk()
	check(t, os.MkdirAll(filepath.Join(m.data, "donor"), 0o700))
	check(t, os.Symlink(drive.data, filepath.Join(m.data, "donor", "slices")))
	m.run("config", "disk", "20MB")
	awaitPage(t, m.daemon("donate"), "/ui/state", `"cap_bytes":20000000`)
}
