package tracker_test

import (
	"sync/atomic"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestASeedsUploadIsCountedThoughItHasMeasuredNoUplink(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	var sentBytes atomic.Int64
	s.Seed.TrackerClient.SetLoad(func() (int64, float64) { return 0, 0 })
	s.Seed.TrackerClient.SetActivity(func() wire.Activity { return wire.Activity{Stated: true, SentBytes: sentBytes.Add(1e6)} })
	s.Await("the tracker sees the seed send", func() bool { return s.Trackers[0].Tracker.SeedBytesPerS() > 0 })
}
