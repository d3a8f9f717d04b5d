package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestASourceIsExpectedNoFasterThanTheSlowUplinkThatItHasMeasured(t *testing.T) {
	const uplink = loneChunkBytes / 4
	l := newLone()
	n := l.addVolunteer(2, 0, 0, 1)
	l.Want(manifest.Ref{Index: 1}, wire.ClassDemand)
	l.pass(time.Second)
	if n.pendingBytes == 0 {
		t.Fatal("the only holder was not asked")
	}
	l.Receive(n.peer.ID, &wire.Have{UpBytesPerS: uplink})
	if got := l.download.rate(n); got > uplink {
		t.Errorf("it is expected to send %.0f bytes a second, with an uplink of %d", got, uplink)
	}
}

func TestAThinUplinkIsAskedOnlyForWhatQuickerSourcesCannotSupply(t *testing.T) {
	for name, c := range map[string]struct {
		quickChunksPerS int64
		quickHolds      []uint32
		asked           bool
	}{
		"the quick source fills the downlink": {100, []uint32{1, 3}, false},
		"it leaves room":                      {3, []uint32{1, 3}, true},
		"it lacks the slice":                  {100, []uint32{1}, true},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLone()
			l.governed.DownCapacityBytesPerS = 8 * loneChunkBytes
			l.pass(time.Second)
			l.addVolunteer(2, c.quickChunksPerS, 0, c.quickHolds...)
			thin := l.addVolunteer(3, 1, 0, 3)
			l.Want(manifest.Ref{Index: 1}, wire.ClassDemand)
			l.Want(manifest.Ref{Index: 3}, wire.ClassDemand)
			l.Act()
			offered := !l.download.offer(thin, l.download.wants.byRef[manifest.Ref{Index: 3}]).Empty()
			if offered != c.asked {
				t.Errorf("the thin source may be asked: %t", offered)
			}
		})
	}
}

func TestAChunkIsMovedFromAThinUplinkForAnyGain(t *testing.T) {
	l := newLone()
	l.governed.DownCapacityBytesPerS = 8 * loneChunkBytes
	l.pass(time.Second)
	quick := l.addVolunteer(2, 100, 0, 1)
	thin := l.addVolunteer(3, 1, 0, 1)
	l.Want(manifest.Ref{Index: 1}, wire.ClassDemand)
	l.Act()
	if gainS := l.download.hedger.minGainS(thin, quick, l.download.wants.order[0]); gainS > 0 {
		t.Errorf("the move must gain %.1f s", gainS)
	}
}

func TestASlowLineIsNotAdvertisedAsATypicalUplink(t *testing.T) {
	l := newLone()
	l.chunkBytes = loneChunkBytes
	l.governed.DownCapacityBytesPerS = 4 * loneChunkBytes
	l.pass(time.Second)
	if up, _ := l.Load(); !l.isThinRate(float64(up)) {
		t.Errorf("with a downlink of four chunks a second, it advertises an uplink of %d bytes", up)
	}
}

func TestAThinUplinkServesOnePeerAtATimeWhileItsOwnChatFetches(t *testing.T) {
	for _, fetches := range []bool{false, true} {
		p := newPacedLink(1, 1e-4)
		p.governed = LinkRates{UpAllowedBytesPerS: loneChunkBytes / 2, UpCapacityBytesPerS: loneChunkBytes / 2}
		if fetches {
			p.Want(manifest.Ref{Index: 1}, wire.ClassDemand)
		}
		p.pass(time.Second)
		for number := range byte(3) {
			p.request(p.addVolunteer(2+number, 1, 0), 0, wire.Ask{Chunks: manifest.ChunkRange(0, loneChunks)})
		}
		p.Act()
		if writers := len(p.upload.link.writers); (writers == 1) != fetches || writers == 0 {
			t.Errorf("fetching: %t; it writes to %d peers", fetches, writers)
		}
	}
}
