package schedule

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestWalledChattersGoFirstOnlyWhereTheyAreMany(t *testing.T) {
	const open, blocker = 1, 9
	for walled, wantOpenFirst := range map[int]bool{1: true, 4: false} {
		b := newBench(t, wire.Donor).holdAll()
		b.connect(open, blocker)
		b.say(blocker, request(0, wire.ClassDemand, 0))
		b.say(open, request(1, wire.ClassDemand, 10))
		for i := 2; i < 2+walled; i++ {
			b.connect(i)
			b.say(i, &wire.Greeting{Self: wire.Peer{ID: id(i), Reach: wire.ReachSymmetric}})
			b.say(i, request(1, wire.ClassDemand, 0))
		}
		sent := len(b.uploads)
		b.wait(trip)
		b.say(blocker, &wire.Request{Received: 4, Cancels: []wire.Ask{{Ref: ref(0), Chunks: whole}}})
		if got := b.uploads[sent].to; (got == id(open)) != wantOpenFirst {
			t.Errorf("with %d walled in, peer %v was served first", walled, got)
		}
	}
}
