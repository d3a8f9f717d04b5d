package store

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func TestADonorHoldsOnlyWhatItHasVerifiedOfAnImportedFile(t *testing.T) {
	donor, cache, donorDir, _ := siblings(t, 10)
	x, y, unwanted := newSample(1), newSample(2), newSample(3)
	path := filepath.Join(t.TempDir(), "mine")
	want(t, os.WriteFile(path, append(append(x.data, y.data...), unwanted.data...), 0o600), nil)
	want(t, cache.Imports.Link([]string{path}, nil, []Link{linkAt(x, 0), linkAt(y, sampleBytes), linkAt(unwanted, 2*sampleBytes)}), nil)
	allowed := false
	start := func() *LentFiles {
		return NewLentFiles(donor, func(h manifest.Hash) bool { return h != unwanted.Hash }, func() bool { return allowed })
	}
	lent := start()
	wantHeld := func(when string, hasX, hasY bool) {
		t.Helper()
		lent.Refresh(t.Context())
		if donor.Durable(x.Hash) != hasX || donor.Durable(y.Hash) != hasY || donor.Has(unwanted.Hash) {
			t.Errorf("%s, the donor holds %v", when, donor.List())
		}
	}
	wantHeld("while the chatter is private", false, false)
	allowed = true
	wantHeld("once it is not", true, true)

	flipByte(t, path, sampleBytes)
	want(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)), nil)
	wantHeld("just after a change", false, false)
	wantHeld("once the file has settled", true, false)

	if lent = start(); donor.Has(x.Hash) {
		t.Error("a link of an earlier run is believed")
	}
	lent.Await(t.Context(), []manifest.Hash{x.Hash})
	wantReadable(t, donor, x)

	_, err := cache.Cache.Remove(map[manifest.Hash]bool{x.Hash: true, y.Hash: true, unwanted.Hash: true})
	want(t, err, nil)
	wantHeld("after the model's removal", false, false)
	if _, err := os.Stat(path); err != nil || HasImports(donorDir) {
		t.Errorf("the donor still names the file, or has deleted it: %v", err)
	}
}

// A refusingDisk opens no file while err is set.
type refusingDisk struct {
	disk
	err error
}

func (d *refusingDisk) Open(name string, flag int) (file, error) {
	if d.err != nil {
		return nil, d.err
	}
	return d.disk.Open(name, flag)
}

func TestAnImportCountsOnceTheDonorsDiskTakesItsList(t *testing.T) {
	_, cache, _, cacheDir := siblings(t, 10)
	x := newSample(1)
	path := filepath.Join(t.TempDir(), "mine")
	want(t, os.WriteFile(path, x.data, 0o600), nil)
	want(t, cache.Imports.Link([]string{path}, nil, []Link{linkAt(x, 0)}), nil)
	folder, err := openFolder(t.TempDir())
	want(t, err, nil)
	disk := &refusingDisk{disk: folder}
	donor, err := open(disk, Options{SiblingDir: cacheDir})
	want(t, err, nil)
	defer donor.Close()
	lent := NewLentFiles(donor, func(manifest.Hash) bool { return true }, func() bool { return true })
	for _, failure := range []error{syscall.ENOSPC, nil} {
		disk.err = failure
		lent.Refresh(t.Context())
		if counts := donor.Durable(x.Hash); counts != (failure == nil) {
			t.Errorf("while the disk gives %v, it is %v that the import counts", failure, counts)
		}
		for _, loan := range lent.loans {
			loan.retryAt = loan.retryAt.Add(-firstReread)
		}
	}
}

func TestAnImportWhoseSyncHangsHoldsNothingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		donor, cache, _, _ := siblings(t, 10)
		x := newSample(1)
		path := filepath.Join(t.TempDir(), "mine")
		want(t, os.WriteFile(path, x.data, 0o600), nil)
		want(t, cache.Imports.Link([]string{path}, nil, []Link{linkAt(x, 0)}), nil)
		lent := NewLentFiles(donor, func(manifest.Hash) bool { return true }, func() bool { return true })
		thaw := make(chan error)
		defer close(thaw)
		for _, loan := range lent.loans {
			loan.theirs.syncer.syncPath = func(string) error { return <-thaw }
		}
		if lent.Refresh(t.Context()); donor.Durable(x.Hash) {
			t.Error("a file counts that has not been synced")
		}
	})
}
