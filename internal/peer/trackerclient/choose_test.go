package trackerclient_test

import (
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestOnlyChattersAmongManyTrackersKeepToTwo(t *testing.T) {
	var trackers []wire.Peer
	for i := range byte(6) {
		trackers = append(trackers, wire.Peer{ID: wire.PeerID{i}})
	}
	for _, tt := range []struct {
		role           wire.Role
		trackers, want int
	}{{wire.Chatter, 1, 1}, {wire.Chatter, 3, 3}, {wire.Chatter, 4, 2}, {wire.Donor, 6, 6}, {wire.Seed, 6, 6}} {
		if got := trackerclient.FirstChoice(wire.Peer{Role: tt.role}, trackers[:tt.trackers]); len(got) != tt.want {
			t.Errorf("a %v keeps to %d of %d trackers, want %d", tt.role, len(got), tt.trackers, tt.want)
		}
	}

	var first [6]int
	for i := range 6000 {
		first[trackerclient.FirstChoice(wire.Peer{ID: wire.PeerID{byte(i), byte(i >> 8)}}, trackers)[0].ID[0]]++
	}
	if slices.Min(first[:]) < 900 {
		t.Errorf("chatters spread over the trackers as %v", first)
	}
}

func TestAChatterOutlivesAllTrackersButOneAndGoesBackToItsOwn(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 5)
	m := s.Publish("m", 5)
	s.Donors(1, 50) // Without a donor, a restarted tracker never catches up.
	n := s.Add(wire.Chatter, 50).Start()
	if _, err := n.TrackerClient.Model(t.Context(), m.Name()); err != nil {
		t.Fatal(err)
	}
	var own, others []*trackertest.Node
	for _, tracker := range s.Trackers {
		if slices.ContainsFunc(trackerclient.FirstChoice(n.Host.Self(), s.Invite.Trackers), func(p wire.Peer) bool { return p.ID == tracker.ID }) {
			own = append(own, tracker)
		} else {
			others = append(others, tracker)
		}
	}
	knows := func(tracker *trackertest.Node) bool {
		return slices.ContainsFunc(tracker.Tracker.Status().Peers, func(c wire.Census) bool { return c.Role == wire.Chatter.String() })
	}
	atItsOwn := func() bool { return knows(own[0]) && knows(own[1]) && !slices.ContainsFunc(others, knows) }
	s.Await("only its own trackers know it", atItsOwn)
	s.AwaitRest(s.Trackers[0], 1, 1)

	for _, tracker := range slices.Concat(others[1:], own) {
		tracker.Stop()
	}
	s.Await("it has found the last tracker", func() bool { return knows(others[0]) })
	if got := sources(t, n, m.Ref(0)); !slices.Contains(got, s.Seed.ID) {
		t.Errorf("sources are %v", got)
	}

	others = others[:1]
	for _, tracker := range own {
		tracker.Start()
	}
	s.Await("it has gone back", atItsOwn)
}
