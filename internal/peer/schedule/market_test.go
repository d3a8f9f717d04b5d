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

func TestABusyChatterFetchesEarlyForAChatThatOutbidsItsCustomers(t *testing.T) {
	const awaited, popular, unpopular = layerSlices, modelSlices - 1, modelSlices - 2
	for name, c := range map[string]struct {
		wished  uint32
		urgency time.Duration
		waiting bool
		early   bool
	}{
		"a much later chat":                  {popular, 40 * time.Second, true, true},
		"a chat as late as the others":       {popular, 22 * time.Second, true, false},
		"a slice that the node may not need": {unpopular, 40 * time.Second, true, false},
		"the node's own engine is computing": {popular, 40 * time.Second, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, wire.Peer{Role: wire.Chatter, Reach: wire.ReachDialable}, 1, false)
			n.uplink.chunksPerS = 40
			for index := range layerSlices {
				n.gain(index)
			}
			for range 3 {
				n.addCustomer(20 * time.Second)
			}
			source := n.addHolder("source", 100)
			source.manner = silent // So whatever it is asked for stays in its queue.
			source.has[awaited] = false
			n.BeginTurn()
			if c.waiting {
				n.Want(ref(awaited), wire.ClassDemand)
			}
			n.run(2*time.Second, never)

			demand := []wire.Demand{{Index: popular, Asked: 100, Of: 100}}
			n.Counted(model, demand)
			n.Prefetch(model, demand)
			front := n.addPeer("front")
			front.connect()
			front.say(&wire.Wish{Model: model, UrgencyMs: int(c.urgency.Milliseconds()), Likely: []uint32{c.wished}})
			n.run(200*time.Millisecond, never)

			early := false
			for _, a := range source.link.queue {
				early = early || (a.Ref == ref(int(c.wished)) && a.Class == wire.ClassDemand)
			}
			if early != c.early {
				t.Fatalf("fetched early: %v, want %v", early, c.early)
			}
			if early && source.lastSponsor != wire.SponsorOf(front.network) {
				t.Error("the node does not name the late chat's network as its sponsor")
			}
		})
	}
}

func TestOnlyAChatThatOutbidsTheOthersWishesAtBusyChatters(t *testing.T) {
	for name, c := range map[string]struct {
		others     time.Duration
		chunksPerS int
		wished     bool
	}{
		"it is much later than its neighbours": {time.Second, 400, true},
		"the busy chatter is slow":             {time.Second, 4, false},
		"its neighbours are as late":           {60 * time.Second, 400, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newChatter(t)
			busy := n.addPeer("busy")
			busy.Role = wire.Chatter
			busy.load = 1
			busy.uplink.chunksPerS = c.chunksPerS
			busy.connect()
			busy.say(&wire.Follow{Model: model, UrgencyMs: int(c.others.Milliseconds())})
			n.addHolder("source", 2).load = 1
			n.run(time.Second, never)
			n.BeginTurn()
			for index := range layerSlices {
				n.Want(ref(index), wire.ClassDemand)
			}
			n.run(12*time.Second, never)
			if busy.wished != c.wished {
				t.Errorf("wished: %v, want %v", busy.wished, c.wished)
			}
		})
	}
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
