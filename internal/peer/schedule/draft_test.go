package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// newReplying returns a node in the middle of a reply, whose downlink needs 0.2 s for a slice.
func newReplying() *lone {
	l := newLone()
	l.governed = LinkRates{DownCapacityBytesPerS: 5 * loneChunks * loneChunkBytes}
	l.pass(time.Millisecond)
	l.BeginTurn()
	l.Prompt(0, 10)
	l.Token(0)
	return l
}

func (l *lone) expectWants(t *testing.T, when string, want ...uint32) {
	t.Helper()
	if got := slices.Collect(l.model(0).wanted.all()); !slices.Equal(got, want) {
		t.Errorf("%s it fetches %v, want %v", when, got, want)
	}
}

// draftWrongly has the engine name a slice some times, and pass it over each time.
func (l *lone) draftWrongly(times int) {
	for range times {
		l.Drafted(0, nil, []uint32{63})
		l.Drafted(0, nil, nil)
	}
}

func TestADraftIsFetchedInOrderUntilItIsReplacedOrTheTurnEnds(t *testing.T) {
	l := newReplying()
	l.Drafted(0, nil, []uint32{9, 2, 7, 5, 3, 1000})
	l.expectWants(t, "at first", 7, 9)
	l.Gained(manifest.Ref{Index: 9})
	l.runLate(time.Second, 0)
	l.expectWants(t, "once the first has come", 5, 7)
	l.Drafted(0, []uint32{7}, []uint32{11})
	l.expectWants(t, "after the next draft", 7, 11)
	l.EndTurn()
	l.expectWants(t, "after the turn")
}

func TestADraftEvictsNothing(t *testing.T) {
	l := newReplying()
	ref := manifest.Ref{Index: 3}
	l.Drafted(0, nil, []uint32{ref.Index})
	if wanted, mayEvict := l.Wanted(ref); !wanted || mayEvict {
		t.Errorf("a drafted slice is fetched: %v, and may evict others: %v", wanted, mayEvict)
	}
	l.NoRoom(ref)
	l.runLate(time.Second, 0)
	l.expectWants(t, "on a full disk")
}

func TestDraftsAreFetchedOnlyWhereTheirRecordPays(t *testing.T) {
	for name, c := range map[string]struct {
		wrong       int
		busy, asked bool
	}{
		"good, at a busy source":      {busy: true, asked: true},
		"middling, at an idle source": {wrong: 20, asked: true},
		"middling, at a busy source":  {wrong: 20, busy: true},
		"bad, at an idle source":      {wrong: 200},
	} {
		l := newReplying()
		l.draftWrongly(c.wrong)
		have := &wire.Have{Whole: []uint32{3}}
		if c.busy {
			have.Load = 1
		}
		l.Receive(other, have)
		l.Want(manifest.Ref{Index: 1}, wire.ClassDemand)
		l.Drafted(0, []uint32{1}, []uint32{3})
		l.pass(time.Millisecond)
		if asked := l.byID[other].askedChunks > 0; asked != c.asked {
			t.Errorf("%s: asked = %v", name, asked)
		}
	}
}

func TestDraftsThatBecomeRightAreFetchedAgain(t *testing.T) {
	l := newReplying()
	l.draftWrongly(200)
	for range 200 {
		l.Drafted(0, nil, []uint32{63})
		l.Drafted(0, []uint32{63}, nil)
	}
	l.Drafted(0, nil, []uint32{3})
	l.expectWants(t, "after many right guesses", 3)
}

func TestADistrustedDraftLeavesASliceTheWorthThatItHad(t *testing.T) {
	const drafted = 3
	l := newReplying()
	l.draftWrongly(10 * draftMemory)
	l.Drafted(0, nil, []uint32{drafted})
	l.Prefetch(0, []wire.Demand{{Index: drafted, Asked: 24, Of: 24}})
	l.Receive(other, &wire.Have{Whole: []uint32{drafted}})
	l.pass(time.Second)
	l.Act()
	if l.byID[other].askedChunks == 0 {
		t.Error("a slice that every chat uses is not asked for")
	}
}
