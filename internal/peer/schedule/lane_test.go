package schedule_test

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// beginReply lets the node's connections settle, and has its chat write a first token.
func (n *node) beginReply() {
	n.run(time.Second, never)
	n.BeginTurn()
	n.Prompt(model, 20)
	n.Token(model)
}

// stopFor has the reply wait for a slice, and returns how long that took in virtual time.
func (n *node) stopFor(index int) time.Duration {
	began := n.now
	n.Want(ref(index), wire.ClassDemand)
	n.run(time.Minute, func() bool { return n.whole[index] })
	if !n.whole[index] {
		n.t.Fatalf("slice %d did not come", index)
	}
	return n.now.Sub(began)
}

func TestAStopIsAskedOfSourcesThatAreFastAndIdle(t *testing.T) {
	n := newChatter(t)
	n.addHolder("idle", 200)
	n.addHolder("idle", 200)
	n.addHolder("idle", 200)
	slow := n.addHolder("slow", 12)
	busy := n.addHolder("busy", 200)
	busy.load = 1
	n.beginReply()
	for index := range 8 {
		n.stopFor(index)
	}
	if slow.asked || busy.asked {
		t.Errorf("the slow source was asked: %t; the busy one: %t", slow.asked, busy.asked)
	}
}

func TestNoChunkComesTwiceWhileTheSourcesKeepUp(t *testing.T) {
	n := newChatter(t)
	for _, chunksPerS := range []int{200, 100, 50, 40, 25} {
		n.addHolder("alice", chunksPerS)
	}
	n.beginReply()
	for index := range 16 {
		n.stopFor(index)
	}
	n.run(time.Second, never)
	if n.wasted > 0 {
		t.Errorf("%d chunks came twice", n.wasted)
	}
}

func TestASourceThatIsHeldUpLosesItsPartOfAStop(t *testing.T) {
	n := newChatter(t)
	n.addHolder("alice", 200)
	bob := n.addHolder("bob", 200)
	n.beginReply()
	for index := range 16 {
		n.stopFor(index)
	}
	bob.manner = silent
	const aliceAlone = 2*oneWay + sliceChunks*time.Second/200
	if took := n.stopFor(16); took > aliceAlone*5/4 {
		t.Errorf("the stop took %v, and the other source alone would have taken %v", took, aliceAlone)
	}
}
