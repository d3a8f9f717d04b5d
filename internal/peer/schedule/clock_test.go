package schedule_test

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const clockedChunksPerS = 400

// releasedIn returns how many chunks a node's clock releases in some time, to many requesters whose batches all stay in the
// transport. One of them is later than the others by lead.
func releasedIn(t *testing.T, span time.Duration, role wire.Role, carriedShare float64, lead time.Duration) int {
	n := newNode(t, wire.Peer{Role: role, Reach: wire.ReachDialable}, 1, false)
	n.uplink.chunksPerS = clockedChunksPerS
	n.carriedShare = carriedShare
	for index := range modelSlices {
		n.gain(index)
		p := n.addPeer("requester")
		p.manner = blocked
		p.connect()
		request := &wire.Request{Batch: 8, Load: 1, UrgencyMs: 1000, Asks: []wire.Ask{{Ref: ref(index), Chunks: allChunks(), Class: wire.ClassDemand}}}
		if index == 0 {
			request.UrgencyMs += int(lead.Milliseconds())
		}
		p.say(request)
	}
	n.run(oneWay+span, never)
	return n.released
}

func TestTheClockFollowsHowFullTheLinkIs(t *testing.T) {
	if got := releasedIn(t, time.Second, wire.Donor, 1, 0); got >= clockedChunksPerS {
		t.Errorf("a full link is given %d chunks a second, so its queue would never drain", got)
	}
	if got := releasedIn(t, time.Second, wire.Donor, 0.8, 0); got < clockedChunksPerS*5/4 {
		t.Errorf("a link with room is given only %d chunks a second", got)
	}
}

func TestASeedsOtherUploadsGiveWayToAMuchLaterChat(t *testing.T) {
	const span = 250 * time.Millisecond
	usual := releasedIn(t, span, wire.Seed, 1, 0)
	if got := releasedIn(t, span, wire.Seed, 1, 20*time.Second); got > usual*3/4 {
		t.Errorf("a full link is given %d chunks, against %d if no chat is later than the others", got, usual)
	}
	if got := releasedIn(t, span, wire.Seed, 0.7, 20*time.Second); got < usual {
		t.Errorf("a late chat that is slow itself holds a link with room to %d chunks, against %d", got, usual)
	}
}
