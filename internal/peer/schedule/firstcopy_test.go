package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// launch is a seed that has sent slice 0, and whose neighbours each have a network. Layers have eight slices.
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

// gather has some networks ask for first copies of the last layer.
func (l launch) gather(networks int) {
	for i := range networks {
		l.askFor(10+i, time.Second, firstCopyOf(56+i%8))
	}
}

func (l launch) servesNext() wire.PeerID {
	return l.upload.next(l.upload.contenders()).requester.peer.ID
}

func TestACrowdGetsItsFirstCopiesInTheOrderOfTheLayers(t *testing.T) {
	const late, early = 0, 1
	repeat := wire.Ask{ElsewhereBytesPerS: 1}
	for name, c := range map[string]struct {
		others  int
		lateAsk wire.Ask
		starves bool
		want    int
	}{
		"a few chats keep to their urgency":           {2, firstCopyOf(40), false, late},
		"an earlier layer goes before a late chat's":  {crowdNetworks, firstCopyOf(40), false, early},
		"and before its repeat":                       {crowdNetworks, repeat, false, early},
		"but a starving chat keeps its turn":          {crowdNetworks, repeat, true, late},
		"and so does the repair of a slice with none": {crowdNetworks, wire.Ask{Class: wire.ClassRepair}, false, late},
	} {
		l := newLaunch()
		l.gather(c.others)
		l.askFor(early, 0, firstCopyOf(8))
		l.askFor(late, 25*time.Second, c.lateAsk)
		if c.starves {
			l.Receive(crowdID(late), &wire.Request{UrgencyMs: 25000, StarvationMs: 1000})
		}
		if got := l.servesNext(); got != crowdID(c.want) {
			t.Errorf("%s: neighbour %d is served", name, got[2])
		}
	}
}

func TestNoNetworkTakesACrowdsTurnsByAskingForTheFirstLayer(t *testing.T) {
	const greedy = 31 // It has had all that the seed has sent.
	l := newLaunch()
	l.gather(crowdNetworks)
	l.askFor(greedy, -time.Second, firstCopyOf(1))
	if l.servesNext() == crowdID(greedy) {
		t.Error("a network that has had more than its share takes another's turn")
	}
}

func TestDonorsTakeFirstCopiesBeforeRepeatsOnlyIfChatsNeedMostOfALayer(t *testing.T) {
	const late, donor = 0, 1
	for left, want := range map[uint32]int{2: late, 6: donor} {
		l := newLaunch()
		for index := range left {
			l.upload.leftOf(0).add(index)
		}
		l.gather(crowdNetworks)
		for i := range crowdNetworks {
			l.Disconnected(crowdID(10 + i))
		}
		l.askFor(donor, 0, wire.Ask{Ref: manifest.Ref{Index: 50}, Class: wire.ClassExtra})
		l.askFor(late, 25*time.Second, wire.Ask{ElsewhereBytesPerS: 1})
		if got := l.servesNext(); got != crowdID(want) {
			t.Errorf("%d of the first layer's 8 slices have left, and neighbour %d is served", left, got[2])
		}
	}
}

func TestASliceThatItsReceiversKeepToThemselvesIsAFirstCopyAgain(t *testing.T) {
	const chat = 0
	for waited, isLost := range map[time.Duration]bool{time.Second: false, 5 * time.Second: true} {
		l := newLaunch()
		l.pass(waited)
		l.gather(crowdNetworks)
		l.askFor(chat, 0, firstCopyOf(0))
		if served := l.servesNext() == crowdID(chat); served != isLost {
			t.Errorf("%v after the slice was sent, a chat that finds no supply is served: %v", waited, served)
		}
	}
}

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
