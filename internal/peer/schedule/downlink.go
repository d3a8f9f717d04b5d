package schedule

import (
	"math"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Until firstChunks have crossed a downlink, it is taken to be up to firstSources times as fast as an ordinary source.
const (
	firstChunks  = 160
	firstSources = 5
	// capacityMemoryS is how many seconds of traffic it takes to forget a downlink's capacity.
	// Forgetting by traffic, not by time, keeps it through idle spells.
	capacityMemoryS = 300.0
)

// downlink bounds what all sources together are asked for. Too little would idle the
// link, and too much would queue in it, ahead of whatever is urgent next.
type downlink struct {
	*state
	gauge
	moment         meter
	heldS          float64
	fullS          float64
	bytes          float64          // ever
	rttS           float64          // typical of the sources
	fresh          [classes]float64 // bytes asked for since staleAt
	staleAt        instant
	chatting       bool
	needed, steady meter
}

func (l *downlink) add(began instant, bytes float64) {
	l.bytes += bytes
	l.steady.add(l.now, bytes)
	l.moment.add(l.now, bytes)
	l.peak *= 1 - bytes/max(l.recent.rate(l.now), bytes)/capacityMemoryS
	before := l.peak
	l.gauge.add(l.now, began, bytes)
	l.fullS *= math.Pow(before/l.peak, 8)
	if l.load(l.now) > 0.9 {
		l.fullS = min(l.fullS+bytes/l.peak, 2*l.ProvenS)
	}
}

func (l *downlink) capacity() float64 {
	assumed := firstSources * l.ordinary() * (1 - l.bytes/l.chunkBytes/firstChunks)
	capacity := max(l.peak, assumed, l.chunkBytes)
	if l.OracleDown {
		capacity = l.TrueDown
	}
	if l.DownCapBytesPerS > 0 {
		return min(capacity, l.DownCapBytesPerS)
	}
	return capacity
}

// full reports whether the downlink, and not the sources, sets the pace.
func (l *downlink) full() bool {
	return max(l.recent.rate(l.now), l.moment.rate(l.now)) > l.FullShare*l.capacity()
}

// room returns how many more bytes may be asked for in a class. Less urgent asks
// do not count, so that they give way. Nor do old ones, which are waiting their turn at a source.
func (l *downlink) room(class wire.Class) float64 {
	room := l.capacity()*(l.rttS+l.DownAheadS+l.HeldShare*l.heldS) + 2*l.chunkBytes
	if class == wire.ClassExtra && l.chatting {
		return (l.GuessShare*l.capacity()-l.needed.rate(l.now))*(l.rttS+l.GuessAheadS) - l.fresh[class]
	}
	for _, bytes := range l.fresh[:class+1] {
		room -= bytes
	}
	return room
}

// book notes that an ask has grown or shrunk.
func (l *downlink) book(a ask, bytes float64) {
	if a.at > l.staleAt {
		l.fresh[a.class] += bytes
	}
}

// age works out which asks are still fresh.
func (l *downlink) age() {
	l.staleAt, l.fresh = l.now.plus(-l.StaleAskS-l.rttS), [classes]float64{}
	for _, n := range l.neighbours {
		for _, a := range n.asks {
			l.book(a, a.want.bytes(a.chunks))
		}
		if n.pending > 0 {
			l.rttS += (min(n.rttS, 1) - l.rttS) / 8
		}
	}
}
