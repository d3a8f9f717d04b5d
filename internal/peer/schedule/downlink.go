package schedule

import "github.com/kestrel-commons/kestrel/internal/wire"

const (
	// Until firstChunks have crossed it, a downlink is taken to be as fast as up to firstSources ordinary sources.
	firstChunks  = 160
	firstSources = 5
	// capacityMemoryS is how many seconds of traffic it takes to forget a downlink's capacity.
	// Forgetting by traffic, not by time, keeps it through idle spells.
	capacityMemoryS = 300.0
	// momentS is the span of a downlink's rate at this moment.
	momentS = 0.15
	// mostHeldS bounds the allowance for asks that wait at their sources.
	mostHeldS = 0.5
)

// downlink bounds what all sources together are asked for. Too little would idle the link.
// Too much would queue in it, ahead of whatever is urgent next, and fill its senders' windows.
type downlink struct {
	*state
	gauge
	turn     *turn
	moment   meter
	measured float64
	bytes    float64 // ever
	rttS     float64 // typical of the sources
	heldS    float64 // how long asks have lately waited at them

	fresh   [classes]float64 // bytes asked for since staleAt
	staleAt instant
}

func newDownlink(s *state, t *turn) downlink {
	return downlink{state: s, turn: t, gauge: newGauge(), moment: meter{spanS: momentS}, rttS: unknownRTTS}
}

// add takes bytes that waited heldS at their source, and began to arrive no sooner than began.
func (l *downlink) add(began instant, bytes, heldS float64) {
	l.bytes += bytes
	l.heldS += (min(heldS, mostHeldS+X.Hold) - l.heldS) * min(1, bytes/l.capacity())
	l.moment.add(l.now, bytes)
	l.peak *= 1 - bytes/max(l.recent.rate(l.now), bytes)/capacityMemoryS
	if X.NoGauge > 0 {
		l.recent.add(l.now, bytes)
		l.peak = max(l.peak, l.moment.rate(l.now))
		return
	}
	l.gauge.add(l.now, began, bytes)
}

func (l *downlink) capacity() float64 {
	assumed := firstSources * l.ordinary() * (1 - l.bytes/l.chunkBytes/firstChunks)
	capacity := max(l.peak, assumed, l.chunkBytes)
	if X.NoGauge > 0 && l.measured > 0 {
		capacity = max(l.measured, l.chunkBytes)
	}
	if l.DownloadCap.BytesPerS > 0 {
		return min(capacity, l.DownloadCap.BytesPerS)
	}
	return capacity
}

// full reports whether the downlink, and not the sources, sets the pace.
func (l *downlink) full() bool {
	return max(l.recent.rate(l.now), l.moment.rate(l.now)) > l.FullShare*l.capacity()
}

// room returns how many more bytes may be asked for in a class. Less urgent asks do not count, so that they give
// way. During a turn, the least urgent get only what will have come before the answer to a new ask could begin to.
func (l *downlink) room(class wire.Class) float64 {
	room := l.capacity()*(2*l.rttS+l.DownlinkAheadS+l.heldS) + 2*l.chunkBytes // the second trip is for a lost packet
	room += l.capacity() * X.I * min(1, l.turn.lateS()/10)
	room += X.Hungry * max(0, l.capacity()-max(l.recent.rate(l.now), l.moment.rate(l.now)))
	if class == wire.ClassExtra && l.turn.inProgress() {
		room = l.capacity() * (l.rttS + slackS)
	}
	for _, bytes := range l.fresh[:class+1] {
		room -= bytes
	}
	return min(room, l.roomUnderCap(class))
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
			l.rttS += (min(n.rttS, mostRTTS) - l.rttS) / 8
		}
	}
}
