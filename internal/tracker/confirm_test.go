package tracker_test

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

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
		"a claim is heard out":              {1, false, 170 * time.Second, false},
		"one network is not heard for ever": {1, false, 4 * time.Minute, true},
		"several share the link":            {3, false, 6 * time.Minute, false},
		"nor are those heard for ever":      {3, false, 7 * time.Minute, true},
		"a claim that proves empty is over": {8, true, time.Minute, true},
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

func TestAFewDonorsConfirmNothingOnceTheSeedHasGone(t *testing.T) {
	meta, _ := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		tr.Step()
		donor := []io.Writer{join(t, tr, 2, vouched(2))}
		runFor(tr, time.Minute, append(donor, join(t, tr, 1, hello(1, wire.Seed))))
		before := confirmsTo(t, tr, 100)
		runFor(tr, time.Minute, donor)
		if after := confirmsTo(t, tr, 101); !before || after {
			t.Errorf("confirmed is %v with the seed, and %v without it", before, after)
		}
	})
}
