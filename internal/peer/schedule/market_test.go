package schedule_test

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAsksThatWaitAtBusySourcesDoNotCrowdOutAnIdleOne(t *testing.T) {
	for name, c := range map[string]struct {
		load  float64
		asked bool
	}{
		"an idle source is asked":    {0, true},
		"another busy one must wait": {1, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newChatter(t)
			for range 8 {
				busy := n.addHolder("busy", 400)
				busy.manner = besieged
				busy.load = 1
			}
			n.BeginTurn()
			for index := range layerSlices {
				n.Want(ref(index), wire.ClassDemand)
			}
			n.run(100*time.Millisecond, never)
			slow := n.addHolder("slow", 10)
			slow.load = c.load
			n.run(100*time.Millisecond, never)
			if slow.asked != c.asked {
				t.Errorf("asked: %v, want %v", slow.asked, c.asked)
			}
		})
	}
}

func TestAChatWishesOnlyAtNeighboursThatLackSomething(t *testing.T) {
	n := newChatter(t)
	holder := n.addHolder("holder", 2)
	empty := n.addPeer("empty")
	empty.connect()
	n.BeginTurn()
	for index := range layerSlices {
		n.Want(ref(index), wire.ClassDemand)
	}
	n.run(time.Second, never) // The first wish goes out before the holder has said what it has.
	holder.wished = false
	empty.wished = false
	n.run(3*time.Second, never)
	if holder.wished || !empty.wished {
		t.Errorf("the holder of the slice got a wish: %v. The other neighbour did: %v", holder.wished, empty.wished)
	}
}

func TestABusyNeighbourIsAskedToRelayOnlyByAChatThatIsCutOff(t *testing.T) {
	for _, c := range []struct {
		load         float64
		cutOff, want bool
	}{{load: 0, want: true}, {load: 1}, {load: 1, cutOff: true, want: true}} {
		n := newNode(t, wire.Peer{Role: wire.Chatter, Reach: wire.ReachSymmetric}, 1, true)
		walled := n.addPeer("walled")
		walled.Reach = wire.ReachSymmetric
		walled.has[0] = true
		if !c.cutOff {
			n.addHolder("slow", 1)
		}
		helper := n.addPeer("helper")
		helper.load = c.load
		helper.uplink.chunksPerS = 1000
		helper.connect()
		n.BeginTurn()
		n.Want(ref(0), wire.ClassDemand)
		n.run(8*time.Second, never)
		if helper.askedToRelay != c.want {
			t.Errorf("%+v: the helper was asked to relay: %v", c, helper.askedToRelay)
		}
	}
}
