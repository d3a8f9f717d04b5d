package schedule_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// awaits reports whether the node has an unanswered ask at the peer for a slice, in the class of those that its engine waits for.
func (p *peer) awaits(index int) bool {
	return slices.ContainsFunc(p.link.queue, func(a wire.Ask) bool { return a.Ref == ref(index) && a.Class == wire.ClassDemand })
}

// beginPromptInCrowd has the node await the first layer, which three holders of some speed have. Only the peer that it returns has
// the later layers, of which the given share of chats is said to use every slice.
func (n *node) beginPromptInCrowd(chunksPerS, percent int, othersChat bool) (rare *peer) {
	for range 3 {
		common := n.addHolder("common", chunksPerS)
		clear(common.has[layerSlices:])
	}
	rare = n.addHolder("rare", 400)
	clear(rare.has[:layerSlices])
	var stateUrgency func()
	stateUrgency = func() {
		rare.say(&wire.Follow{Model: model, UrgencyMs: 1000})
		rare.later(time.Second, stateUrgency)
	}
	if othersChat {
		stateUrgency()
	}
	var demand []wire.Demand
	for index := range uint32(modelSlices) {
		demand = append(demand, wire.Demand{Index: index, Asked: percent, Of: 100})
	}
	for index := range layerSlices {
		demand[index].Asked = 100
	}
	n.BeginTurn()
	n.Prompt(model, 100)
	n.Counted(model, demand)
	n.Prefetch(model, demand)
	for index := range layerSlices {
		n.Used(ref(index))
		n.Want(ref(index), wire.ClassDemand)
	}
	return rare
}

func (p *peer) awaitsALaterLayer() bool {
	for index := layerSlices; index < modelSlices; index++ {
		if p.awaits(index) {
			return true
		}
	}
	return false
}

func TestAChatInACrowdFetchesRareSlicesEarly(t *testing.T) {
	for name, c := range map[string]struct {
		percent           int
		othersChat, early bool
	}{
		"every chat has used them": {100, true, true},
		"most chats have":          {90, true, false},
		"nobody else is chatting":  {100, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newChatter(t)
			rare := n.beginPromptInCrowd(20, c.percent, c.othersChat)
			n.run(2*time.Second, rare.awaitsALaterLayer)
			if early := rare.awaitsALaterLayer(); early != c.early {
				t.Errorf("fetched early: %v, want %v", early, c.early)
			}
		})
	}
}

func TestEarlySlicesCannotRunFarAheadOfTheEngine(t *testing.T) {
	n := newChatter(t)
	rare := n.beginPromptInCrowd(2, 100, true)
	n.run(2*time.Second, rare.awaitsALaterLayer)
	if !rare.awaitsALaterLayer() {
		t.Fatal("nothing is fetched early")
	}
	n.run(time.Second, never)
	if len(rare.link.queue) == 0 || rare.awaitsALaterLayer() {
		t.Errorf("the rare slices should be ordinary guesses again, but the asks are %+v", rare.link.queue)
	}
	if awaited := n.Stats().AwaitedSlices; awaited != layerSlices {
		t.Errorf("%d slices are said to be awaited, want %d", awaited, layerSlices)
	}
}

func TestAHungryChatInACrowdAsksEveryVolunteer(t *testing.T) {
	for _, c := range []struct {
		othersChat, allAsked bool
		idlePeers            int
	}{{true, true, 0}, {false, false, 0}, {true, false, 30}} {
		n := newChatter(t)
		for range c.idlePeers {
			n.addPeer("idle").connect()
		}
		n.beginPromptInCrowd(20, 100, c.othersChat)
		n.run(time.Second, never)
		for _, p := range n.peers {
			p.manner = besieged
		}
		var busy []*peer
		for range 30 {
			p := n.addHolder("busy", 400)
			p.manner = besieged
			p.load = 1
			busy = append(busy, p)
		}
		n.run(500*time.Millisecond, never)
		if allAsked := !slices.ContainsFunc(busy, func(p *peer) bool { return !p.asked }); allAsked != c.allAsked {
			t.Errorf("%+v: all are asked: %v", c, allAsked)
		}
	}
}
