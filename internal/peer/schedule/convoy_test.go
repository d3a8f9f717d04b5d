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
