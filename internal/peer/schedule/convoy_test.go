package schedule_test

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestChatsThatReachALayerTogetherAskTheSeedForDifferentSlices(t *testing.T) {
	const chats = 12
	firsts := map[int]int{}
	for luck := range uint64(chats) {
		n := newNode(t, wire.Peer{Role: wire.Chatter}, luck, false)
		seed := n.addPeer("seed")
		seed.Role = wire.Seed
		n.BeginTurn()
		for index := range layerSlices {
			seed.has[index] = true
			n.Want(ref(index), wire.ClassDemand)
		}
		n.run(time.Minute, func() bool { return len(n.completed) > 0 })
		if len(n.completed) == 0 {
			t.Fatal("no slice came")
		}
		firsts[n.completed[0]]++
	}
	for index, count := range firsts {
		if count > chats/2 {
			t.Errorf("%d of %d chats began with slice %d", count, chats, index)
		}
	}
}

// Its wishes would never be sent, so no spreader would fetch for it.
func TestAPrivateChatTellsABusySeedThatItHasNoOtherSource(t *testing.T) {
	n := newNode(t, wire.Peer{Role: wire.Chatter}, 0, false)
	n.Private = true
	seed := n.addPeer("seed")
	seed.Role = wire.Seed
	seed.has[0] = true
	seed.load = 1
	seed.connect()
	fast := n.addPeer("fast")
	fast.uplink.chunksPerS = 400
	fast.connect()
	n.run(time.Second, never)

	n.BeginTurn()
	n.Want(ref(0), wire.ClassDemand)
	n.run(time.Second, never)
	if fast.wished || !seed.toldSole {
		t.Errorf("a wish was made: %v; the seed was told that it is the only source: %v", fast.wished, seed.toldSole)
	}
}
