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

func TestAChattersIdleUplinkIsNotSpareUpload(t *testing.T) {
	t.Parallel()
	const uplink = 1e10
	s := trackertest.New(t, 1)
	chatter := s.Add(wire.Chatter, 0).Start()
	chatter.TrackerClient.SetLoad(func() (int64, float64) { return uplink, 0 })
	chatter.TrackerClient.SetActivity(func() wire.Activity { return wire.Activity{Stated: true, ChatWaits: true} })
	var claims wire.Claims
	s.Await("the tracker sees the chat wait", func() bool {
		claims = s.Trackers[0].Tracker.Status().Claims
		return claims.WaitingChats == 1
	})
	if claims.UpBytesPerS >= uplink {
		t.Errorf("the swarm is said to have %d bytes a second", claims.UpBytesPerS)
	}
}

func TestIdleDonorsDoNotHideAShortageAtABusySeed(t *testing.T) {
	t.Parallel()
	const uplink = 1e10
	s := trackertest.New(t, 1)
	donor := s.Add(wire.Donor, 0).Start()
	donor.TrackerClient.SetLoad(func() (int64, float64) { return uplink, 0 })
	donor.TrackerClient.SetActivity(func() wire.Activity { return wire.Activity{Stated: true} })
	var sentBytes atomic.Int64
	s.Seed.TrackerClient.SetLoad(func() (int64, float64) { return 1000, 1 })
	s.Seed.TrackerClient.SetActivity(func() wire.Activity { return wire.Activity{Stated: true, SentBytes: sentBytes.Add(1e6)} })
	claims := func() wire.Claims { return s.Trackers[0].Tracker.Status().Claims }
	s.Await("the donor's uplink is spare while no chat waits", func() bool { return claims().UpBytesPerS >= uplink && claims().SentBytesPerS > 0 })

	chatter := s.Add(wire.Chatter, 0).Start()
	chatter.TrackerClient.SetActivity(func() wire.Activity { return wire.Activity{Stated: true, ChatWaits: true} })
	s.Await("the tracker sees the chat wait", func() bool { return claims().WaitingChats == 1 })
	if c := claims(); c.UpBytesPerS != c.SentBytesPerS {
		t.Errorf("the swarm is said to use %d of %d bytes a second", c.SentBytesPerS, c.UpBytesPerS)
	}
}
