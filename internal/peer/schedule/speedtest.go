package schedule

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// A speed test ends after speedTestS if the uplink has not been full by then. The next may begin speedRetestS later.
	speedTestS   = 4.0
	speedRetestS = 600.0
	// speedTestSinks is how many neighbours a speed test needs, so that their downlinks do not limit it.
	speedTestSinks = 3
)

// speedTest fills an idle uplink once, to find out how fast it is.
//
// Fast uplinks are few, and carry most of a swarm's traffic. One that is not known to be fast is asked for little, and so
// stays unknown. So when chats first need the node, it sends filler to a few donors until the governor has seen the link full.
// Real asks go first, and the filler grows no faster than the governor allows.
type speedTest struct {
	*state
	link *uplink

	began instant // when the last test began
	until instant // when it ends
}

// consider begins a test if the uplink has not been measured. It is called when a chat is using a model, here or at a neighbour.
func (t *speedTest) consider(m *model) {
	governed := t.rates.UpAllowedBytesPerS > 0
	if t.role == wire.Seed || t.SeedOnly || !governed || t.measured() || t.now.since(t.began) < speedRetestS {
		return
	}
	if t.X6 == 1 || (t.X6 == 2 && t.role == wire.Donor) {
		return
	}
	t.began = t.now
	t.until = t.now.plus(speedTestS)
	if sinks := len(t.sinks()); sinks < speedTestSinks && t.role == wire.Donor {
		t.Effects.Discover(m.id, 2*(speedTestSinks-sinks))
	}
}

func (t *speedTest) measured() bool { return t.rates.UpCapacityBytesPerS > 0 }

// sinks returns the neighbours that take filler.
func (t *speedTest) sinks() []*neighbour {
	return slices.DeleteFunc(slices.Clone(t.neighbours), func(n *neighbour) bool { return !n.takesFiller })
}

// send sends the filler that is due, and returns when more will be.
func (t *speedTest) send() instant {
	if t.now >= t.until || t.measured() {
		return never
	}
	for t.now >= t.link.nextSend {
		sinks := slices.DeleteFunc(t.sinks(), func(n *neighbour) bool { return len(n.unwritten) > 0 })
		if len(sinks) == 0 {
			return never
		}
		n := sinks[t.Rand.IntN(len(sinks))]
		bytes := float64(t.batchFor(t.link.rate(), t.chunkBytes)) * t.chunkBytes
		t.link.hand(n, flight{bytes: bytes, forChat: t.X7 == 2})
		t.Effects.SendFiller(n.peer.ID, int(bytes))
	}
	return t.link.nextSend
}

// takesFiller reports whether this node's downlink is free for others' speed tests.
func (s *state) takesFiller() bool {
	return s.role == wire.Donor && !s.NoHelp && s.DownloadCap.BytesPerS == 0
}
