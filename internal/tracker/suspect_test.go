package tracker_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestASuspectThatRestartsIsNotLetOffBeforeItHasSaidWhatItHolds(t *testing.T) {
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		tr.Step()
		report := &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping}, News: []wire.News{{Model: m.ID(), Held: []uint32{1}}}}
		join(t, tr, 2, vouched(2), report)
		for range 60 { // Each audit goes unanswered.
			tr.Step()
			time.Sleep(time.Second / 4)
		}
		join(t, tr, 2, vouched(2))
		for range 40 { // Its next audit falls due meanwhile.
			tr.Step()
			time.Sleep(time.Second / 4)
		}
		if suspects := tr.Status().Suspects; suspects != 1 {
			t.Errorf("there are %d suspects", suspects)
		}
	})
}
