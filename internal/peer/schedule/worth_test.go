package schedule

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAMoveMustGainMoreOnASlowerDownlink(t *testing.T) {
	for downChunksPerS, pays := range map[float64]bool{1000: true, 50: false} {
		l := newLone()
		ref := manifest.Ref{Index: 1}
		idle := wire.PeerID{2}
		l.governed = LinkRates{DownCapacityBytesPerS: downChunksPerS * loneChunkBytes}
		l.Connected(idle, netip.MustParsePrefix("198.51.100.0/24"))
		l.Receive(other, &wire.Have{Whole: []uint32{ref.Index}, UpBytesPerS: 20 * loneChunkBytes})
		l.BeginTurn()
		l.Prompt(0, 10)
		l.Token(0)
		l.Want(ref, wire.ClassDemand)
		l.Opened(ref, manifest.ChunkRange(0, loneChunks-1))
		l.pass(10 * time.Millisecond)
		l.Receive(idle, &wire.Have{Whole: []uint32{ref.Index}, UpBytesPerS: 60 * loneChunkBytes})
		l.pass(150 * time.Millisecond)

		d := l.download
		if moved := d.hedger.minGainS(l.byID[other], l.byID[idle], d.wants.byRef[ref]) < 0.1; moved != pays {
			t.Errorf("at %v chunks a second, it would move a chunk to gain 0.1 s: %v", downChunksPerS, moved)
		}
	}
}

func TestAPromptThatIsHeldUpGuessesAtIdleSources(t *testing.T) {
	const awaited, unsure = 1, 63
	const downBytesPerS = 100 * loneChunkBytes
	for name, c := range map[string]struct {
		load                  float64
		slow, served, guessed bool
	}{
		"held up, beside an idle source": {guessed: true},
		"held up, beside a busy source":  {load: 0.8},
		"held up, beside a slow source":  {slow: true},
		"served at its downlink's rate":  {served: true},
	} {
		l := newLone()
		l.governed = LinkRates{DownCapacityBytesPerS: downBytesPerS}
		l.pass(time.Millisecond)
		l.BeginTurn()
		l.Receive(other, &wire.Have{Whole: []uint32{awaited}, UpBytesPerS: 10 * downBytesPerS, Load: 1})
		l.Want(manifest.Ref{Index: awaited}, wire.ClassDemand)
		l.pass(time.Millisecond)
		second := wire.PeerID{2}
		l.Connected(second, netip.MustParsePrefix("198.51.100.0/24"))
		have := &wire.Have{Whole: []uint32{unsure}, UpBytesPerS: downBytesPerS, Load: c.load}
		if c.slow {
			have.UpBytesPerS /= 10
		}
		l.Receive(second, have)
		if c.served {
			l.download.link.needed.add(l.now, downBytesPerS)
		}
		l.Prefetch(0, []wire.Demand{{Index: unsure, Asked: 55, Of: 100}})
		l.pass(time.Millisecond)
		if guessed := l.byID[second].askedChunks > 0; guessed != c.guessed {
			t.Errorf("%s: guessed = %t", name, guessed)
		}
	}
}

func TestInACrowdAnAskThatWillComeBeforeTheRestOfItsLayerIsNotMoved(t *testing.T) {
	for restSlices, moved := range map[uint32]bool{0: true, 20: false} {
		l := newLone()
		ref := manifest.Ref{Index: 1}
		l.governed = LinkRates{DownCapacityBytesPerS: 40 * loneChunkBytes}
		l.Receive(other, &wire.Have{Whole: []uint32{ref.Index}, UpBytesPerS: 20 * loneChunkBytes, Load: 0.8})
		for i := range 1 + restSlices {
			l.Want(manifest.Ref{Index: 1 + 2*i}, wire.ClassDemand)
		}
		l.Opened(ref, manifest.ChunkRange(0, loneChunks-1))
		l.pass(10 * time.Millisecond)
		second := wire.PeerID{2}
		l.Connected(second, netip.MustParsePrefix("198.51.100.0/24"))
		l.Receive(second, &wire.Have{Whole: []uint32{ref.Index}, UpBytesPerS: 200 * loneChunkBytes, Load: 0.8})
		l.runLate(900*time.Millisecond, 0)
		if asked := l.byID[second].askedChunks > 0; asked != moved {
			t.Errorf("with %d more slices to wait for, it asked a second source: %v", restSlices, asked)
		}
	}
}

func TestAFastDownlinkExpectsToLoseMoreAtEachStop(t *testing.T) {
	stopsS := func(downChunksPerS float64) float64 {
		l := newLone()
		l.governed = LinkRates{DownCapacityBytesPerS: downChunksPerS * loneChunkBytes}
		l.pass(time.Millisecond)
		l.Receive(other, &wire.Have{UpBytesPerS: 1000 * loneChunkBytes})
		l.Counted(0, []wire.Demand{{Index: 1, Asked: 5, Of: 10}})
		l.BeginTurn()
		l.Prompt(0, 20)
		l.Want(manifest.Ref{Index: 1}, wire.ClassDemand)
		l.pass(time.Millisecond)
		return l.download.turn.stopsS
	}
	if fast, slow := stopsS(500), stopsS(50); fast < 1.3*slow {
		t.Errorf("a fast downlink expects to lose %.2f s, and a slow one %.2f s", fast, slow)
	}
}
