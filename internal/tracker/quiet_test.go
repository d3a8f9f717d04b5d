package tracker_test

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestDonorsThatDiedEarlierDoNotDelayNoticingTheNextDeath(t *testing.T) {
	const tick = 250 * time.Millisecond
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		tr.Step()
		keeping := wire.Vitals{Standing: wire.Keeping}
		var alive []io.Writer
		for id := range 6 {
			alive = append(alive, join(t, tr, 2+id, vouched(2+id), &wire.Report{Vitals: keeping, News: []wire.News{{Model: m.ID()}}}))
		}
		killOneAndWait := func(d time.Duration) {
			alive = alive[1:]
			for range d / tick {
				for _, donor := range alive {
					wire.Write(donor, &wire.Report{Vitals: keeping})
				}
				time.Sleep(tick)
				tr.Step()
			}
		}
		killOneAndWait(0)
		killOneAndWait(2 * wire.Silence)
		killOneAndWait(2 * wire.Heartbeat)
		if counted := tr.Status().Donors; counted != len(alive) {
			t.Errorf("%d donors count, and %d are alive", counted, len(alive))
		}
	})
}

// threeDonors returns a running tracker, and the sessions of three donors that each hold all of a model.
func threeDonors(t *testing.T, meta *metadata.Store, m *manifest.Manifest) (tr *tracker.Tracker, donors []io.Writer) {
	tr = tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
	tr.Step()
	all := wire.News{Model: m.ID(), Held: indextest.Model{Slices: m.Len()}.All()}
	for id := 2; id < 5; id++ {
		donors = append(donors, join(t, tr, id, vouched(id), &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping}, News: []wire.News{all}}))
	}
	return tr, donors
}

// runFor ticks a tracker, while some donors go on reporting.
func runFor(tr *tracker.Tracker, d time.Duration, alive []io.Writer) {
	const tick = 250 * time.Millisecond
	for range d / tick {
		for _, donor := range alive {
			wire.Write(donor, &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping}})
		}
		time.Sleep(tick)
		tr.PassAudits()
	}
}

func TestATrackerThatWakesPromisesNoCopyOfADonorThatDiedMeanwhile(t *testing.T) {
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr, donors := threeDonors(t, meta, m)
		runFor(tr, time.Second, donors)
		time.Sleep(40 * time.Second)
		if status := tr.Status(); status.Ready || status.Models[0].MinCopies > 0 {
			t.Errorf("before its first tick, status is %+v", status)
		}
		runFor(tr, time.Second/4, donors) // These reports had been waiting in the socket.
		runFor(tr, 2*time.Second, donors[:1])
		if status := tr.Status(); status.Donors != 1 || status.Models[0].MinCopies != 1 {
			t.Errorf("with one donor alive, status is %+v", status)
		}
	})
}

func TestATrackerThatOftenStandsStillNoticesDeadDonors(t *testing.T) {
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr, donors := threeDonors(t, meta, m)
		runFor(tr, wire.Silence, donors)
		for range 2 {
			time.Sleep(1500 * time.Millisecond)
			runFor(tr, 10*time.Second, donors[:1])
		}
		if copies := tr.Copies(m.ID())[0]; copies != 1 {
			t.Errorf("the planner counts %d copies, and one donor is alive", copies)
		}
	})
}

func TestAnOverloadedTrackerTellsDeadDonorsFromUnheardOnes(t *testing.T) {
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr, donors := threeDonors(t, meta, m)
		runFor(tr, wire.Silence, donors)
		tr.SetOverloaded()
		// The live donors get a report through ever more seldom, and the first donor has died.
		for _, gap := range []time.Duration{5, 10, 20, 20, 20} {
			runFor(tr, gap*time.Second, nil)
			if copies := tr.Copies(m.ID())[0]; copies < 2 {
				t.Fatalf("after a silence of %d s, the planner counts %d copies, and two donors are alive", gap, copies)
			}
			runFor(tr, time.Second, donors[1:])
		}
		if copies := tr.Copies(m.ID())[0]; copies != 2 {
			t.Errorf("the planner counts %d copies, 80 s after one of three donors died", copies)
		}
	})
}
