package node

import (
	"testing"
	"time"
)

func TestASeedAndItsTrackerShareOneCapOnUpload(t *testing.T) {
	cfg := Config{UpBytesPerS: 1e6}
	tracker := &Tracker{Node: &Node{up: uploadLimiter(cfg)}}
	cfg.UplinkOf = tracker
	seed := uploadLimiter(cfg)

	now := time.Now()
	if !seed.AllowN(now, seed.Burst()) || tracker.up.AllowN(now, 1) {
		t.Error("the tracker may still send once the seed has used up the cap")
	}
}
