package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const holderChunksPerS = 200

// newHolder returns a node that has measured its uplink.
func newHolder() *lone {
	const rate = holderChunksPerS * loneChunkBytes
	l := newLone()
	l.governed = LinkRates{UpAllowedBytesPerS: rate, UpCapacityBytesPerS: rate}
	l.At(l.clock)
	return l
}

func (l *lone) request(n *neighbour, urgency time.Duration, a wire.Ask) {
	l.Receive(n.peer.ID, &wire.Request{UrgencyMs: int(urgency.Milliseconds()), UpBytesPerS: int64(n.uplink), Batch: maxBatchChunks, Asks: []wire.Ask{a}})
}

func TestTheOnlyHolderFirstSendsWhatItHasNotPassedToAFastUplink(t *testing.T) {
	for name, c := range map[string]struct {
		firstChunksPerS int64
		waited          time.Duration
		repeats         bool
	}{
		"a fast peer has the chunks":   {holderChunksPerS, 0, false},
		"only a slow peer has them":    {1, 0, true},
		"it does not pass them on yet": {holderChunksPerS, 4 * time.Second, true},
	} {
		l := newHolder()
		head := wire.Ask{Chunks: manifest.ChunkRange(0, 4)}
		l.request(l.addVolunteer(2, c.firstChunksPerS, 0), 0, head)
		l.Act()
		repeater := l.addVolunteer(3, holderChunksPerS, 0)
		l.request(repeater, 5*time.Second, head)
		l.request(l.addVolunteer(4, holderChunksPerS, 0), 0, wire.Ask{Chunks: manifest.ChunkRange(0, 8)})
		l.At(l.clock.Add(c.waited))
		if repeats := l.upload.next(l.upload.contenders()).requester == repeater; repeats != c.repeats {
			t.Errorf("%s. They are sent again first: %v", name, repeats)
		}
	}
}

func TestOnlyARareMissGoesAheadOfOtherChats(t *testing.T) {
	const listed, unlisted = 1, 3
	for name, c := range map[string]struct {
		index        uint32
		usedUnlisted float64
		isRare       bool
	}{
		"chats keep to the same experts": {unlisted, 0, true},
		"chats differ":                   {unlisted, 20, false},
		"the expert is popular":          {listed, 0, false},
	} {
		l := newLone()
		l.Counted(0, []wire.Demand{{Index: listed, Asked: 9, Of: 9}})
		l.models[0].forecast.scores[0] = score{passed: 100, used: c.usedUnlisted}
		l.addVolunteer(2, 100, 1, c.index)
		l.NewcomerS = 0
		l.BeginTurn()
		l.Want(manifest.Ref{Index: c.index}, wire.ClassDemand)
		l.Act()
		r := last[*wire.Request](l)
		if goesAhead := float64(r.UrgencyMs) >= 1000*l.RareMissS; goesAhead != c.isRare || r.Asks[0].Relay != c.isRare {
			t.Errorf("%s, and the request is %+v", name, r)
		}
	}
}

func TestAReplysStopMayOvertakeAndAPromptsBulkMayNot(t *testing.T) {
	const missing = 1
	for _, replying := range []bool{true, false} {
		l := newLone()
		l.addVolunteer(2, 100, 1, missing)
		l.BeginTurn()
		l.Prompt(0, 10)
		if replying {
			l.Token(0)
		}
		l.Want(manifest.Ref{Index: missing}, wire.ClassDemand)
		l.Act()
		if q := (queued{Ask: last[*wire.Request](l).Asks[0]}); q.isUrgentMiss() != replying {
			t.Errorf("the reply has begun: %t, and the ask is %+v", replying, q.Ask)
		}
	}
}
