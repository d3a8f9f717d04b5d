package store

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// importTwo returns a cache that has imported two slices from one file.
func importTwo(t *testing.T) (s *Store, x, y sample) {
	x, y = newSample(1), newSample(2)
	path := filepath.Join(t.TempDir(), "model.gguf")
	want(t, os.WriteFile(path, append(x.data[:sampleBytes:sampleBytes], y.data...), 0o600), nil)
	s = openDir(t, t.TempDir(), Options{Evict: true})
	want(t, s.Imports.Link([]string{path}, nil, []Link{linkAt(x, 0), linkAt(y, sampleBytes)}), nil)
	return s, x, y
}

// hang leaves a call on a drive overdue, until wake is called.
func (d *userDrive) hang() (wake func()) {
	answers := make(chan bool)
	ctxtime.Within(&d.Guard, drivePatience, func() (bool, error) { return <-answers, nil })
	return func() { close(answers) }
}

func TestAHungDrivesSlicesAreMissingUntilItAnswers(t *testing.T) {
	for _, notice := range []string{"read", "look"} {
		synctest.Test(t, func(t *testing.T) {
			s, x, y := importTwo(t)
			time.AfterFunc(time.Minute, s.Imports.tables[0].drive.hang())
			if notice == "look" {
				s.Imports.Relink()
			} else {
				s.Read(x.Slice, nil)
			}
			if s.Has(x.Hash) || s.Has(y.Hash) {
				t.Errorf("after a %s, the store still counts on the hung drive", notice)
			}
			s.Imports.AwaitDrives(t.Context(), func() []manifest.Slice { return []manifest.Slice{y.Slice} })
			_, err := s.Read(y.Slice, nil)
			time.Sleep(time.Minute)
			want(t, err, nil)
		})
	}
}

func TestADonorLendsNothingFromAHungDriveUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, x, _ := importTwo(t)
		donor := openDir(t, t.TempDir(), Options{SiblingDir: cache.Dir()})
		lent := NewLentFiles(donor, func(manifest.Hash) bool { return true }, func() bool { return true })
		loan := lent.loans[cache.Imports.tables[0].name]
		if loan.seen != nil {
			t.Error("the donor's start waits for the user's drive")
		}
		wake := loan.theirs.drive.hang()
		lent.Refresh(t.Context())
		whileHung := donor.Has(x.Hash)
		wake()
		synctest.Wait()
		lent.Refresh(t.Context())
		lent.Refresh(t.Context())
		if whileHung || !donor.Has(x.Hash) {
			t.Errorf("the donor has the slice while the drive hangs: %v, and afterwards: %v", whileHung, donor.Has(x.Hash))
		}
		lent.end(loan)
	})
}
