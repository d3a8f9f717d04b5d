package donor_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
)

// A faultyWeb sends wrong bytes until it is fixed, and counts the questions.
type faultyWeb struct {
	fixed bool
	asked int
}

func (w *faultyWeb) VerifyOnWeb(_ context.Context, _ *manifest.Manifest, _ string, indexes []int, sound func(int, time.Time) bool) error {
	if w.asked++; !w.fixed {
		return manifest.ErrMismatch
	}
	for _, i := range indexes {
		if !sound(i, time.Now()) {
			break
		}
	}
	return nil
}

// twoRetired returns a donor that has two withdrawn models. No anchor has the first, and the seed and a web server have the second.
func twoRetired(t *testing.T) (s *trackertest.Swarm, lost, served *manifest.Manifest, n *trackertest.Node) {
	s, lost, served, n = twoModels(t)
	must(t, s.Folder.AddURL(served, "http://site.invalid/second.gguf"))
	distrust(t, s, n)
	deleteSeedsFile(t, s, "m")
	must(t, s.Folder.Withdraw("m"))
	must(t, s.Folder.Withdraw("second"))
	s.Await("it has heard", func() bool { return n.Store.Room.ObsoleteBytes() == lost.Bytes()+served.Bytes() })
	return s, lost, served, n
}

func TestASearchFindsEveryRetiredSliceThatCanBeProvedAmongThoseThatCannot(t *testing.T) {
	t.Parallel()
	s, lost, served, n := twoRetired(t)
	s.Seed.Stop()
	d, files := twin(t, n, donor.Config{Web: &faultyWeb{fixed: true}})
	files.Room.SetLimits(lost.Bytes(), 0)
	donor.MakeWay(d, t.Context())
	wantOnly(t, files, lost, served)
}

func TestWithheldRoomIsFreedOnceALyingWebServerIsFixed(t *testing.T) {
	t.Parallel()
	s, lost, served, n := twoRetired(t)
	s.Seed.Stop()
	web := new(faultyWeb)
	d, files := twin(t, n, donor.Config{Web: web})
	files.Room.SetLimits(1, 0)
	donor.MakeWay(d, t.Context())
	donor.WithholdForLong(d)
	web.asked = 0
	began := time.Now()
	for range 100 {
		donor.TryWebOrigins(d, t.Context(), served.Slice(1).Hash)
	}
	if wasted := float64((web.asked - 1) * served.Slice(1).Bytes); wasted > 16_000*time.Since(began).Seconds() {
		t.Errorf("it has asked the lying server %d times in %v", web.asked, time.Since(began))
	}
	web.fixed = true
	s.Await("it offers the room", func() bool {
		donor.TryWebOrigins(d, t.Context(), served.Slice(1).Hash)
		return donor.Space(d).ObsoleteBytes > 0
	})
	donor.MakeWay(d, t.Context())
	wantOnly(t, files, lost, served)
}

func TestADonorThatWithholdsRoomWatchesForAnchorsOfEveryRetiredVersion(t *testing.T) {
	t.Parallel()
	_, lost, served, n := twoRetired(t)
	d, _ := twin(t, n, donor.Config{})
	donor.WithholdForLong(d)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	donor.WatchAnchors(d, ctx, time.Millisecond, func(_ context.Context, hashes ...manifest.Hash) {
		if len(hashes) != 2 || !slices.ContainsFunc(hashes, lost.Contains) || !slices.ContainsFunc(hashes, served.Contains) {
			t.Errorf("it watches %d slices, and not one of each version", len(hashes))
		}
		stop()
	})
}
