package store

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
)

func TestARetiredVersionIsProvedOnlyFromAFileThatIsSynced(t *testing.T) {
	source, samples := newSource(t, 1)
	s := OpenServed(t.TempDir())
	want(t, s.SetListed([]Source{source}), nil)
	want(t, s.SetListed(nil), nil)
	_, err := s.Verify(samples[0].Hash)
	want(t, err, nil)
	s.syncer.syncPath = func(string) error { return syscall.EIO }
	_, err = s.Verify(samples[0].Hash)
	want(t, err, syscall.EIO)
}

func TestASeedRemembersTheLatestRetiredVersionsAndPassesOverDamagedRecords(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "served")
	s := OpenServed(dir)
	var versions []Source
	for i := range maxRetiredRecords + 2 {
		source, _ := newSource(t, uint64(i+1))
		versions = append(versions, source)
		want(t, s.SetListed([]Source{source}), nil)
	}
	const damaged = 5
	want(t, os.WriteFile(s.path(versions[damaged]), []byte("rot"), 0o600), nil)

	s = OpenServed(dir)
	for i, v := range versions {
		if _, found := s.Find(v.Manifest.Slice(1).Hash); found != (i > 0 && i != damaged) {
			t.Errorf("found is %v for version %d", found, i)
		}
	}
}

func TestASeedProvesASharedSliceFromTheModelWhoseFileIsStillThere(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows does not delete a file that the seed has open")
	}
	gone, samples := newSource(t, 1)
	twin, _ := newSource(t, 1)
	o := NewOrigin()
	defer o.Close()
	want(t, o.Set(gone, twin), nil)
	want(t, os.Remove(gone.Paths[0]), nil)
	want(t, o.Reopen(samples[4].Hash), nil)
	want(t, os.Truncate(twin.Paths[0], 10), nil)
	want(t, o.Reopen(samples[4].Hash), ErrMissing) // The deleted file can still be read, and is no copy.
}
