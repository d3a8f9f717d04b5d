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

// addCustomer connects a chat with some urgency that keeps the node's uplink busy with the slices of the first layer.
func (n *node) addCustomer(urgency time.Duration) {
	p := n.addPeer("customer")
	p.connect()
	for index := range layerSlices {
		p.link.wants = append(p.link.wants, index)
	}
	p.link.urgencyMs = int(urgency.Milliseconds())
	p.ask()
}

func TestFollowersHearWhenAnUplinkFillsAndWhenItHasRoomAgain(t *testing.T) {
	n := newNode(t, wire.Peer{Role: wire.Donor, Reach: wire.ReachDialable}, 1, false)
	for index := range layerSlices {
		n.gain(index)
	}
	follower := n.addPeer("follower")
	follower.connect()
	follower.say(&wire.Follow{Model: model})
	n.run(time.Second, never)
	n.addCustomer(time.Second)
	n.run(10*time.Second, never)
	if follower.heardLoad < 0.9 {
		t.Fatalf("the follower of a full uplink last heard of a load of %.2f", follower.heardLoad)
	}
	n.run(20*time.Second, never)
	if follower.heardLoad >= 0.9 {
		t.Errorf("the follower of an idle uplink last heard of a load of %.2f", follower.heardLoad)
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
