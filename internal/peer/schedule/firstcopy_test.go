package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// launch is a seed that has sent slice 0, and whose neighbours each have a network.
type launch struct{ *besieged }

func newLaunch() launch {
	l := launch{newBesieged(32)}
	l.MinShare = 1e-9 // So that no batch is owed to its network.
	for i := range 32 {
		l.Receive(crowdID(i), &wire.Greeting{Self: wire.Peer{ID: crowdID(i), Role: wire.Chatter}})
	}
	l.askFor(31, 0, wire.Ask{})
	l.serveFor(200 * time.Millisecond)
	return l
}

// askFor has a neighbour ask for a whole slice.
func (l launch) askFor(i int, urgency time.Duration, a wire.Ask) {
	a.Chunks = manifest.ChunkRange(0, loneChunks)
	l.Receive(crowdID(i), &wire.Request{UrgencyMs: int(urgency.Milliseconds()), Batch: maxBatchChunks, Asks: []wire.Ask{a}})
}

func firstCopyOf(index int) wire.Ask { return wire.Ask{Ref: manifest.Ref{Index: uint32(index)}} }

func TestAFirstCopyOvertakesARepeatOnlyIfItLeavesRoom(t *testing.T) {
	const follower, leader = 0, 1
	for share, overtakes := range map[float64]bool{0.5: true, 1: false} {
		l := newLaunch()
		link := &pacedLink{allowance: share * l.governed.UpAllowedBytesPerS, places: map[wire.PeerID]float64{}}
		l.Transport = link
		l.askFor(follower, 0, wire.Ask{ElsewhereBytesPerS: 1})
		l.Act()
		l.askFor(leader, 0, firstCopyOf(8))
		l.Act()
		if got := link.places[crowdID(leader)] < link.places[crowdID(follower)]; got != overtakes {
			t.Errorf("the leader can take %v of the link, and overtakes: %v", share, got)
		}
	}
}
