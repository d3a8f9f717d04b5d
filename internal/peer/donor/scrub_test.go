package donor_test

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const week = 7 * 24 * time.Hour

// The donor has no tracker and no peers, so only its own scrub can find the rot.
func TestDonorScrubsAtAWeeklyPaceAndReadsTheRestAfterRot(t *testing.T) {
	t.Parallel()
	const slices = 100
	// Sockets cannot wait on the fake clock, so the host is made outside the bubble. Nothing is sent on it.
	_, key, err := ed25519.GenerateKey(nil)
	check(t, err)
	host, err := network.New(network.Config{Key: key, Role: wire.Donor, Listen: "127.0.0.1:0"})
	check(t, err)
	defer host.Close()

	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		disk := storeOf(t, dir, slices)
		meta, err := metadata.Open(t.TempDir(), catalog.Invite{})
		check(t, err)
		trackers := trackerclient.New(trackerclient.Config{Host: host, Metadata: meta, Holdings: disk})
		d := donor.New(donor.Config{Host: host, Trackers: trackers, Metadata: meta, Store: disk})
		go d.Run(t.Context())
		synctest.Wait()
		if d.Stats().Standing != wire.Keeping || len(disk.List()) != slices {
			t.Fatalf("after its first check it is %v, with %d slices", d.Stats().Standing, len(disk.List()))
		}

		rotAll(t, dir)
		time.Sleep(week/slices - time.Second)
		if left := len(disk.List()); left != slices {
			t.Errorf("only %d slices are left before the scrub was due to read one", left)
		}
		time.Sleep(2 * time.Second)
		if left := len(disk.List()); left > 0 {
			t.Errorf("%d rotten slices are left after the scrub has found one", left)
		}
	})
}

func TestScrubReadsEverySliceInItsPeriod(t *testing.T) {
	t.Parallel()
	const slices = 100
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		disk := storeOf(t, dir, slices)
		go disk.Checker.Scrub(t.Context(), week)
		synctest.Wait()

		rotAll(t, dir)
		time.Sleep(week / 2)
		if left := len(disk.List()); left < 45 || left > 55 {
			t.Errorf("after half a week %d of %d rotten slices are left, want about half", left, slices)
		}
		time.Sleep(week/2 + 2*time.Hour) // A slice that was read just before it was damaged needs a whole further period.
		if left := len(disk.List()); left > 0 {
			t.Errorf("after a week %d rotten slices are left", left)
		}
	})
}

func rotAll(t *testing.T, dir string) {
	files, err := store.Survey(dir)
	check(t, err)
	for _, f := range files {
		info, err := os.Stat(f.Path)
		check(t, err)
		check(t, os.Truncate(f.Path, 1))
		check(t, os.Chtimes(f.Path, time.Time{}, info.ModTime())) // Rot does not change a file's time.
	}
}

// storeOf returns a store in dir that holds the given number of durable slices.
func storeOf(t *testing.T, dir string, slices int) *store.Store {
	s, err := store.Open(dir, store.Options{})
	check(t, err)
	t.Cleanup(func() { s.Close() })
	for i := range slices {
		data := fmt.Append(nil, "slice ", i)
		hashes := manifest.Cut(data, len(data))
		run, err := hashes.Verify(0, data)
		check(t, err)
		_, err = s.Begin(hashes, false)
		check(t, err)
		_, err = s.Put(run)
		check(t, err)
	}
	check(t, s.Sync(t.Context()))
	return s
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSilentRotStopsCountingWithinMinutes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		disk := storeOf(t, dir, 100)
		go disk.Checker.Scrub(t.Context(), week)
		go disk.Checker.WatchFiles(t.Context(), time.Minute)
		synctest.Wait()

		rotAll(t, dir)
		time.Sleep(5 * time.Minute)
		var err error
		if left := len(disk.List()); left > 0 {
			err = fmt.Errorf("%d rotten slices still count", left)
		}
		knownbug.Shows(t, "9.3-rotten-copy-counts-until-read", err, "rotten slices still count")
	})
}
