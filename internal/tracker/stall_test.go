package tracker_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestATrackerThatIsBehindIsSlowToBlameASilentDonor(t *testing.T) {
	const tick = 250 * time.Millisecond
	meta, m := published(t)
	for name, tt := range map[string]struct {
		caughtUp bool
		// gap is the time between the tracker's ticks.
		gap time.Duration
		// audits is how many audits it should take for the donor to become a suspect.
		audits int
	}{
		"steady":                    {true, tick, 3},
		"short of CPU all the time": {true, 2 * time.Second, 8 + 3},
		"catching up for 25 s":      {false, tick, 5 + 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: tt.caughtUp})
			tr.Step()
			time.Sleep(tick)
			tr.Step()
			time.Sleep(tick)
			news := wire.News{Model: m.ID(), Held: []uint32{0}}
			keeping := wire.Vitals{Standing: wire.Keeping}
			donor := join(t, tr, 2, vouched(2), &wire.Report{Vitals: keeping, News: []wire.News{news}})
			audits := 0
			for tr.Status().Suspects == 0 && audits <= tt.audits {
				// The donor keeps sending heartbeats, and ignores only audits.
				wire.Write(donor, &wire.Report{Vitals: keeping})
				audits += tr.TimeOutAudits(tt.gap)
			}
			if audits != tt.audits {
				t.Errorf("%s: it took %d audits, want %d", name, audits, tt.audits)
			}
		})
	}
}
