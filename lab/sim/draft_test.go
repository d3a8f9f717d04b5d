package sim_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/lab/sim"
)

func TestDraftsSpareRepliesMostOfTheirStops(t *testing.T) {
	stops := func(drafts bool) int {
		opts := sim.DefaultOptions()
		opts.Settings.Drafts = drafts
		opts.Settings.FillHorizonTokens = 0
		r := run(t, opts, "experts: 20", "experts: 200", "slice_mb: 10", "slice_mb: 1", "hot: 3, hot_share: 0.995", "hot: 0", "count: 40", "count: 4")
		if failed, _ := tally(r); failed > 0 {
			t.Errorf("%d turns failed", failed)
		}
		return len(r.LoneMissesS)
	}
	if without, with := stops(false), stops(true); with > without*3/4 {
		t.Errorf("replies stopped for one expert %d times with drafts, and %d without", with, without)
	}
}
