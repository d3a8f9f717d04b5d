package store

import (
	"os"
	"path/filepath"
	"testing"
)

func TestACacheTakesInADriveThatComesLate(t *testing.T) {
	for _, allowed := range []bool{true, false} {
		cached, imported := newSample(1), newSample(2)
		drive := filepath.Join(t.TempDir(), "drive")
		earlier := openDir(t, drive, Options{})
		mustAdd(t, earlier, cached)
		want(t, earlier.Imports.LinkBytes(imported.Slice, imported.data), nil)
		want(t, earlier.Close(), nil)

		dir := filepath.Join(t.TempDir(), "slices")
		s := openDir(t, dir, Options{Evict: true, MayTakeIn: func() bool { return allowed }})
		want(t, os.Rename(dir, dir+".bare"), nil)
		want(t, os.Rename(drive, dir), nil)
		s.Imports.Relink()
		s.Cache.Rescan()
		for _, x := range []sample{cached, imported} {
			if _, err := s.Read(x.Slice, nil); (err == nil) != allowed || len(s.Imports.tables) > 1 {
				t.Errorf("when allowed is %v, a read gives %v, and there are %d lists", allowed, err, len(s.Imports.tables))
			}
		}
	}
}
