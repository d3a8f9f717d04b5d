package schedule_test

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const clockedChunksPerS = 400

// releasedPerS returns how many chunks a node's clock releases in a second, to many requesters whose batches all stay in the
// transport.
func releasedPerS(t *testing.T, carriedShare float64) int {
	const batch = 8
	n := newNode(t, wire.Peer{Role: wire.Donor, Reach: wire.ReachDialable}, 1, false)
	n.uplink.chunksPerS = clockedChunksPerS
	n.carriedShare = carriedShare
	for index := range modelSlices {
		n.gain(index)
		p := n.addPeer("requester")
		p.manner = blocked
		p.connect()
		request := &wire.Request{Batch: batch, Load: 1, UrgencyMs: 1000, Asks: []wire.Ask{{Ref: ref(index), Chunks: allChunks(), Class: wire.ClassDemand}}}
		p.say(request)
	}
	n.run(oneWay+time.Second, never)
	return n.released - batch // The first batch found the transport empty, and did not wait for the clock.
}

func TestTheClockFollowsHowFullTheLinkIs(t *testing.T) {
	if got := releasedPerS(t, 1); got >= clockedChunksPerS {
		t.Errorf("a full link is given %d chunks a second, so its queue would never drain", got)
	}
	if got := releasedPerS(t, 0.8); got < clockedChunksPerS*5/4 {
		t.Errorf("a link with room is given only %d chunks a second", got)
	}
}
