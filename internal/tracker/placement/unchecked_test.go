package placement_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestALeavingDonorStaysUntilAFullDonorHasCheckedItsFiles(t *testing.T) {
	w := newWorld(t, 1)
	leaver := w.donors(1, 100, wire.ReachDialable)[0]
	m := w.publish(50)
	w.settle()
	w.Report(leaver, &wire.Report{Vitals: wire.Vitals{Standing: wire.Leaving}}, w.now)
	restarted := w.join(wire.Donor, wire.ReachDialable, 7)
	full := wire.Vitals{Standing: wire.Checking, DiskBytes: 50 * sliceBytes}
	expect := func(when string, want bool, news wire.News) {
		t.Helper()
		news.Model = m.Name
		w.Report(restarted, &wire.Report{Vitals: full, News: []wire.News{news}}, w.now)
		if got := placement.Needed(w.Index, leaver); got != want {
			t.Errorf("%s, needed is %v", when, got)
		}
	}
	expect("before the check", true, wire.News{Unchecked: m.All()})
	full.Standing = wire.Keeping
	expect("with one file left to check", true, wire.News{Held: m.All()[1:]})
	expect("after the check", false, wire.News{Held: m.All()[:1]})
}
