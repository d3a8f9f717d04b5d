package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// addVolunteer connects a chatter that has an uplink of some chunks a second, and whole slices.
func (l *lone) addVolunteer(number byte, chunksPerS int64, load float64, whole ...uint32) *neighbour {
	id := wire.PeerID{number}
	l.Connected(id, subnet(number))
	l.Receive(id, &wire.Greeting{Self: wire.Peer{ID: id, Role: wire.Chatter}})
	l.Receive(id, &wire.Have{Whole: whole, UpBytesPerS: chunksPerS * loneChunkBytes, Load: load})
	return l.byID[id]
}

func TestOnlyAnExtraCopyWithNoOtherSourceGetsTheWholeGuaranteedShare(t *testing.T) {
	const batches = 4000
	for elsewhere, share := range map[int64]float64{0: DefaultTuning().MinShare, 1: DefaultTuning().SpareCopyShare} {
		l := newLone()
		l.governed = LinkRates{UpAllowedBytesPerS: loneChunkBytes, UpCapacityBytesPerS: loneChunkBytes}
		chat := l.addVolunteer(2, 10, 0)
		donor := l.addVolunteer(3, 10, 0)
		for range batches {
			for n, class := range map[*neighbour]wire.Class{chat: wire.ClassDemand, donor: wire.ClassExtra} {
				ask := wire.Ask{Chunks: manifest.ChunkRange(0, loneChunks), Class: class, ElsewhereBytesPerS: elsewhere}
				l.Receive(n.peer.ID, &wire.Request{Received: n.sent, Cancels: []wire.Ask{ask}, Asks: []wire.Ask{ask}})
				l.Written(n.peer.ID)
			}
			l.pass(10 * time.Millisecond)
		}
		if got := float64(donor.sent) / float64(chat.sent); got < share/2 || got > 2*share {
			t.Errorf("with %d elsewhere, the copy gets %.4f of the uplink, want about %v", elsewhere, got, share)
		}
	}
}

// denseWorld makes the first slices of the model its dense weights.
type denseWorld struct{ loneWorld }

func (w denseWorld) Layer(ref manifest.Ref) int { return w.loneWorld.Layer(ref) - 1 }

func TestTheChatThatIsNearestToANewModelsFirstLayerGoesFirst(t *testing.T) {
	for _, isNew := range []bool{true, false} {
		l := newLone()
		l.Facts = denseWorld{loneWorld{l}}
		if !isNew {
			l.Counted(0, []wire.Demand{{Index: 9, Asked: 1, Of: 1}})
		}
		dense := manifest.Ref{Index: 1}
		l.BeginTurn()
		l.Prompt(0, 10)
		l.Want(dense, wire.ClassDemand)
		l.Arrived(wire.PeerID{}, dense, manifest.ChunkRange(0, loneChunks*3/4), 0, true)
		l.pass(time.Millisecond)
		if urgencyS := l.download.urgencyS(); (urgencyS > l.LeaderS/2) != isNew {
			t.Errorf("the model is new: %v. The chat claims %.1f s", isNew, urgencyS)
		}
	}
}
