package schedule

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// veryLate is how late an overloaded node's wake-ups are in these tests.
const veryLate = 150 * time.Millisecond

func (l *lone) hasCancelled() bool {
	return slices.ContainsFunc(l.sent, func(m wire.Message) bool {
		r, ok := m.(*wire.Request)
		return ok && len(r.Cancels) > 0
	})
}

// findHolders has a tracker name twenty idle holders of a slice.
func (l *lone) findHolders(ref manifest.Ref) {
	var holders []wire.Source
	for i := range byte(20) {
		holders = append(holders, wire.Source{Peer: wire.Peer{ID: wire.PeerID{3, i}, Role: wire.Donor}, Whole: true})
	}
	l.Found([]manifest.Ref{ref}, [][]wire.Source{holders})
}

func TestALateNodeKeepsToItsSourceUntilThatBringsNothing(t *testing.T) {
	for _, late := range []time.Duration{0, veryLate} {
		l, ref := newAwaiting(late)
		spare := wire.PeerID{2}
		l.Connected(spare, netip.MustParsePrefix("198.51.100.0/24"))
		l.Receive(spare, &wire.Have{Whole: []uint32{ref.Index}})
		l.findHolders(ref)
		l.runLate(5*time.Second, late)
		if prompt := late == 0; l.hasCancelled() != prompt || (len(l.dialled) > 0) != prompt {
			t.Errorf("with wake-ups %v late, it dialled %d peers within 5 s, and moved its asks: %v", late, len(l.dialled), l.hasCancelled())
		}
		l.runLate(10*time.Second, late)
		if !l.hasCancelled() || len(l.dialled) == 0 {
			t.Errorf("with wake-ups %v late, it stays with a silent source", late)
		}
	}
}

func TestALateNodeDialsOneHolderAtATimeAndNotAlwaysTheSame(t *testing.T) {
	l := newLone()
	ref := manifest.Ref{Index: 1}
	l.Want(ref, wire.ClassDemand)
	l.runLate(time.Second, veryLate)
	tried := map[wire.PeerID]bool{}
	for range 12 {
		l.dialled = nil
		l.findHolders(ref)
		l.runLate(4*time.Second, veryLate)
		if len(l.dialled) != 1 {
			t.Fatalf("it has %d dials under way", len(l.dialled))
		}
		tried[l.dialled[0]] = true
		l.DialFailed(l.dialled[0])
	}
	if len(tried) < 6 {
		t.Errorf("in 12 dials it tried only %d holders", len(tried))
	}
}

func TestALateNodeAsksForLargerBatches(t *testing.T) {
	batch := func(late time.Duration) int {
		l, ref := newAwaiting(late)
		l.Receive(other, &wire.Have{UpBytesPerS: 12 * loneChunkBytes})
		l.Arrived(other, ref, manifest.ChunkRange(0, 1), 0, true)
		l.runLate(2*time.Second, late)
		return last[*wire.Request](l).Batch
	}
	if prompt, late := batch(0), batch(veryLate); late < 4*prompt {
		t.Errorf("it asks for %d chunks at a time when it is late, and %d when it is not", late, prompt)
	}
}

func TestALateNodeSaysThatItIsBusyUntilItHasRecovered(t *testing.T) {
	l, _ := newAwaiting(veryLate)
	if _, load := l.Load(); load != 1 {
		t.Errorf("its load is %v while it is late", load)
	}
	l.runLate(30*time.Second, time.Millisecond)
	if _, load := l.Load(); load != 0 {
		t.Errorf("its load is %v long after", load)
	}
}

func TestOnePauseIsNoOverload(t *testing.T) {
	l, _ := newAwaiting(0)
	l.runLate(time.Millisecond, time.Minute)
	if grace := l.Grace(); grace != 0 {
		t.Errorf("after a pause it allows %v more for a round trip", grace)
	}
}

// The false holders claim to be fastest, and hang up as soon as they are connected.
func TestALateNodeDialsEachNetworkInTurn(t *testing.T) {
	const falseNetworks = 4
	holders := make([]wire.Source, 16)
	for i := range holders {
		addr := fmt.Sprintf("11.0.%d.%d:1", i%falseNetworks, i)
		holders[i] = wire.Source{Peer: wire.Peer{ID: wire.PeerID{3, byte(i)}, Addrs: []string{addr}}, Whole: true, UpBytesPerS: 1 << 40}
	}
	honest := wire.Source{Peer: wire.Peer{ID: wire.PeerID{4}, Addrs: []string{"11.0.99.1:1"}}, Whole: true, UpBytesPerS: 1, Load: 1}
	l := newLone()
	ref := manifest.Ref{Index: 1}
	l.Want(ref, wire.ClassDemand)
	l.runLate(time.Second, veryLate)
	for range falseNetworks + 1 {
		l.dialled = nil
		l.Found([]manifest.Ref{ref}, [][]wire.Source{append(holders, honest)})
		l.runLate(4*time.Second, veryLate)
		if l.dialled[0] == honest.ID {
			return
		}
		l.Connected(l.dialled[0], netip.Prefix{})
		l.Disconnected(l.dialled[0])
	}
	t.Error("four networks of false holders keep it from the real one")
}

func TestAStallEveryFewSecondsIsNoOverload(t *testing.T) {
	l, _ := newAwaiting(0)
	for stalls := 1; stalls <= 10; stalls++ {
		l.runLate(time.Millisecond, veryLate)
		if grace := l.Grace(); grace != 0 {
			t.Fatalf("after %d stalls it allows %v more for a round trip", stalls, grace)
		}
		l.runLate(3*time.Second, 0)
	}
}
