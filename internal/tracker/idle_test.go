package tracker_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestALargeIdleTrackerSeldomPlansButWakesAtOnce(t *testing.T) {
	const tick = time.Second / 4
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr, donors := threeDonors(t, meta, m)
		runFor(tr, time.Second, donors)
		tr.AlsoIndex(indextest.Model{Name: 1, Slices: 100_000, SliceBytes: 1})
		chatter := join(t, tr, 9, hello(9, wire.Chatter))
		plansIn := func(d time.Duration) (plans int) {
			for range d / tick {
				wire.Write(chatter, &wire.Report{News: []wire.News{{Model: m.ID(), Used: []uint32{7}}}})
				runFor(tr, tick, donors)
				if tr.PlannedAt().Equal(time.Now()) {
					plans++
				}
			}
			return plans
		}
		settle := func() {
			plansIn(30 * time.Second)
			if plans := plansIn(10 * time.Second); plans < 1 || plans > 6 {
				t.Fatalf("with nothing changing, it planned %d times in 40 ticks", plans)
			}
		}

		settle()
		wire.Write(donors[0], &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping}, News: []wire.News{{Model: m.ID(), Dropped: []uint32{7}}}})
		if plans := plansIn(time.Second); plans != 4 {
			t.Errorf("it planned in %d of the 4 ticks after a copy was lost", plans)
		}

		settle()
		donors = donors[1:]
		for tr.Copies(m.ID())[0] == 3 {
			runFor(tr, tick, donors)
		}
		if plans := plansIn(time.Second); plans != 4 {
			t.Errorf("it planned in %d of the 4 ticks after a donor fell silent", plans)
		}
	})
}
