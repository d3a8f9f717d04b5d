package tracker_test

import (
	"crypto/ed25519"
	"errors"
	"io"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// confirmsTo reports whether a tracker tells a newcomer with the number n that its catalogue is the newest.
func confirmsTo(t *testing.T, tr *tracker.Tracker, n int) bool {
	for _, m := range joinAndListen(t, tr, n, hello(n, wire.Chatter))() {
		if state, ok := m.(*wire.State); ok {
			return state.CatalogConfirmed
		}
	}
	t.Fatal("the tracker has sent no state")
	return false
}

func TestWhoseWordConfirmsTheCatalogueOfATrackerThatHasRestarted(t *testing.T) {
	meta, _ := published(t)
	for name, c := range map[string]struct {
		seed   bool
		donors int
		after  time.Duration
		want   bool
	}{
		"a seed and one donor":           {true, 1, time.Minute, false},
		"a seed and two donors":          {true, 2, time.Minute, true},
		"a seed, once nobody else comes": {true, 0, 3 * time.Minute, true},
		"a few donors":                   {false, 3, 3 * time.Minute, false},
		"many donors":                    {false, 8, time.Minute, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, Restored: true})
			tr.Step()
			var alive []io.Writer
			if c.seed {
				alive = append(alive, join(t, tr, 1, hello(1, wire.Seed)))
			}
			for n := range c.donors {
				alive = append(alive, join(t, tr, 2+n, vouched(2+n)))
			}
			runFor(tr, c.after, alive)
			if got := confirmsTo(t, tr, 100); got != c.want {
				t.Errorf("%s: confirmed is %v", name, got)
			}
		})
	}
}

func TestATrackerThatWakesConfirmsNothingAtFirst(t *testing.T) {
	meta, _ := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		tr.Step()
		seed := []io.Writer{join(t, tr, 1, hello(1, wire.Seed))}
		runFor(tr, time.Second, seed)
		before := confirmsTo(t, tr, 100)
		time.Sleep(45 * time.Second)
		onWaking := confirmsTo(t, tr, 101)
		runFor(tr, 2*wire.Silence, seed)
		if later := confirmsTo(t, tr, 102); !before || onWaking || !later {
			t.Errorf("confirmed is %v before the pause, %v just after it, and %v later", before, onWaking, later)
		}
	})
}

func TestATrackerThatNoDonorReachesReportsTheLackOfCopies(t *testing.T) {
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta})
		tr.Step()
		if runFor(tr, time.Minute, nil); tr.WaitedInVain() {
			t.Error("the donors have not had their time")
		}
		runFor(tr, 2*time.Minute, nil)
		if status := tr.Status(); !tr.WaitedInVain() || status.Ready || status.Models[0].AtRisk != m.Len() {
			t.Errorf("after three minutes, the status is %+v", status)
		}
	})
}

func claiming(n int) *wire.Hello {
	h := vouched(n)
	h.CatalogVersion = 1000
	return h
}

func TestNothingIsConfirmedWhileANewerCatalogueMayBeArriving(t *testing.T) {
	meta, _ := published(t)
	for name, c := range map[string]struct {
		networks int
		delivers bool
		after    time.Duration
		want     bool
	}{
		"a claim is heard out":                  {1, false, 170 * time.Second, false},
		"a few networks are not heard for ever": {3, false, 4 * time.Minute, true},
		"many are":                              {8, false, 10 * time.Minute, false},
		"a claim that proves empty is over":     {8, true, time.Minute, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, Restored: true})
			tr.Step()
			alive := []io.Writer{join(t, tr, 1, hello(1, wire.Seed))}
			for n := range c.networks {
				messages := []wire.Message{claiming(2 + n)}
				if c.delivers {
					messages = append(messages, &wire.Catalog{Envelope: meta.Envelope()})
				}
				alive = append(alive, join(t, tr, 2+n, messages...))
			}
			runFor(tr, c.after, alive)
			if got := confirmsTo(t, tr, 100); got != c.want {
				t.Errorf("%s: confirmed is %v", name, got)
			}
		})
	}
}

// withSeeds returns metadata whose catalogue lists the first peers as seeds, and the tracker under test.
func withSeeds(t *testing.T, seeds int) *metadata.Store {
	var ids []wire.PeerID
	for n := range seeds {
		ids = append(ids, hello(1+n, wire.Seed).Self.ID)
	}
	self := wire.Peer{ID: wire.PeerID(trackerKey.Public().(ed25519.PublicKey)), Addrs: []string{"192.0.2.1:4100"}}
	folder, err := publish.Init(filepath.Join(t.TempDir(), "operator"), []wire.Peer{self}, ids)
	if err != nil {
		t.Fatal(err)
	}
	snapshot, snapshotErr := folder.Snapshot()
	invite, inviteErr := folder.Invite()
	meta, err := metadata.Open(t.TempDir(), invite)
	if err == nil {
		_, err = meta.Offer(snapshot.Envelope)
	}
	if err := errors.Join(snapshotErr, inviteErr, err); err != nil {
		t.Fatal(err)
	}
	return meta
}

func TestOneOfTwoSeedsConfirmsOnlyIfNoDonorHasGoneWithTheOther(t *testing.T) {
	for name, c := range map[string]struct {
		donors, staying int
		want            bool
	}{
		"a spare site is cut off":             {3, 0, false},
		"it is cut off with a donor":          {3, 1, false},
		"a seed stops":                        {3, 3, true},
		"a seed stops in a swarm of no donor": {0, 0, false},
	} {
		meta := withSeeds(t, 2)
		synctest.Test(t, func(t *testing.T) {
			tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
			tr.Step()
			alive := []io.Writer{join(t, tr, 1, hello(1, wire.Seed))}
			for n := range c.donors {
				alive = append(alive, join(t, tr, 3+n, vouched(3+n)))
			}
			runFor(tr, time.Second, alive)
			beforeMeeting := confirmsTo(t, tr, 100)
			runFor(tr, time.Minute, append(alive, join(t, tr, 2, hello(2, wire.Seed))))
			runFor(tr, time.Minute, alive[:1+c.staying])
			if got := confirmsTo(t, tr, 101); !beforeMeeting || got != c.want {
				t.Errorf("%s: confirmed is %v at first, and %v in the end", name, beforeMeeting, got)
			}
		})
	}
}

func TestTheOnlyTrackerStopsConfirmingIfDonorsGoWithItsSeed(t *testing.T) {
	meta, _ := published(t)
	for staying, want := range map[int]bool{1: false, 3: false, 4: true} {
		synctest.Test(t, func(t *testing.T) {
			tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
			tr.Step()
			var alive []io.Writer
			for n := range 4 {
				alive = append(alive, join(t, tr, 2+n, vouched(2+n)))
			}
			runFor(tr, time.Minute, append(alive, join(t, tr, 1, hello(1, wire.Seed))))
			runFor(tr, time.Minute, alive[:staying])
			if got := confirmsTo(t, tr, 100); got != want {
				t.Errorf("with %d of 4 donors, confirmed is %v", staying, got)
			}
		})
	}
}
