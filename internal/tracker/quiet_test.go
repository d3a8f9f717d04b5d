package tracker_test

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker"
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
