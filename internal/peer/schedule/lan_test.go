package schedule_test

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// neighbourWithAll connects a peer that has the first eight slices.
func (n *node) neighbourWithAll(chunksPerS int, onLAN bool) *peer {
	p := n.addPeer("holder")
	p.uplink.chunksPerS = chunksPerS
	for i := range 8 {
		p.has[i] = true
	}
	p.connect()
	if onLAN {
		n.MarkOnLAN(p.ID)
	}
	return p
}

func (n *node) fetchEight(within time.Duration) {
	n.t.Helper()
	n.BeginTurn()
	for i := range 8 {
		n.Want(ref(i), wire.ClassDemand)
	}
	if n.run(within, func() bool { return len(n.completed) == 8 }); len(n.completed) < 8 {
		n.t.Errorf("%d of 8 slices came within %v", len(n.completed), within)
	}
}

func dialableChatter(t *testing.T) *node {
	return newNode(t, wire.Peer{Reach: wire.ReachDialable}, 1, false)
}

func TestTheInternetIsNotAskedForWhatTheLANHas(t *testing.T) {
	n := dialableChatter(t)
	n.neighbourWithAll(200, true)
	far := n.neighbourWithAll(200, false)
	if n.fetchEight(10 * time.Second); far.gave > 0 {
		t.Errorf("%d chunks came from the Internet", far.gave)
	}
}

func TestASlowOrSilentSourceOnTheLANHoldsNobodyUp(t *testing.T) {
	for _, how := range []manner{honest, silent, corrupt} {
		n := dialableChatter(t)
		n.neighbourWithAll(2, true).manner = how
		n.neighbourWithAll(100, false)
		n.fetchEight(6 * time.Second)
	}
}

func TestTheDownloadCapDoesNotSlowTheLAN(t *testing.T) {
	n := dialableChatter(t)
	n.DownloadCap = schedule.DownloadCap{BytesPerS: chunkBytes, DebtBytes: 100 * chunkBytes}
	n.neighbourWithAll(200, true)
	n.fetchEight(5 * time.Second)
}

func TestTheLANDoesNotWaitForTheUplink(t *testing.T) {
	n := dialableChatter(t)
	n.gain(0)
	ask := func(p *peer) {
		p.link.wants = []int{0}
		p.ask()
	}
	n.Facts = slowUplink{n}
	n.uplink.chunksPerS = 1000
	far, near := n.addPeer("far"), n.addPeer("near")
	far.manner = blocked
	far.connect()
	ask(far)
	near.connect()
	n.MarkOnLAN(near.ID)
	ask(near)
	if n.run(3*time.Second, never); near.took < sliceChunks {
		t.Errorf("the neighbour on the LAN was sent %d of %d chunks", near.took, sliceChunks)
	}
}

// slowUplink says that the Internet connection carries one chunk a second.
type slowUplink struct{ schedule.Facts }

func (slowUplink) Rates() schedule.LinkRates {
	return schedule.LinkRates{UpAllowedBytesPerS: chunkBytes, UpCapacityBytesPerS: chunkBytes}
}
