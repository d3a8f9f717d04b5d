package schedule

import (
	"cmp"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// Until firstChunks have crossed it, a downlink is taken to be as fast as up to firstSources ordinary sources.
	firstChunks  = 160
	firstSources = 5
	// maxHeldS bounds the allowance for asks that wait at their sources.
	maxHeldS = 0.5
)

// downlink bounds what all sources together are asked for. Too little would idle the link.
// Too much would queue in it, ahead of whatever is urgent next, and fill its senders' windows.
type downlink struct {
	*state
	turn           *turn
	recent, moment rateMeter // the bytes that arrive
	peak           float64   // the highest rate of any moment
	bytes          float64   // all that have ever arrived
	rttS           float64   // the typical round trip to the sources
	heldS          float64   // how long asks have lately waited at the sources

	fresh   [classes]float64 // bytes asked for since staleAt
	staleAt instant
}

func newDownlink(s *state, t *turn) downlink {
	return downlink{state: s, turn: t, recent: rateMeter{spanS: recentS}, moment: rateMeter{spanS: momentS}, rttS: unknownRTTS}
}

// add takes bytes that waited heldS at their source.
func (l *downlink) add(bytes, heldS float64) {
	l.bytes += bytes
	l.heldS += (min(heldS, maxHeldS) - l.heldS) * min(1, bytes/l.capacity())
	l.recent.add(l.now, bytes)
	l.moment.add(l.now, bytes)
	l.peak = max(l.peak, l.moment.rate(l.now))
}

// capacity returns the bytes a second that the downlink is known or expected to carry.
func (l *downlink) capacity() float64 {
	assumed := firstSources * l.typicalRate() * (1 - l.bytes/l.chunkBytes/firstChunks)
	return l.measuredOr(max(l.peak, assumed))
}

// potential returns the bytes a second that the downlink might carry. In a crowd a fast link is never filled.
// If it were judged by what it gets, its chat would not know that it is late, and would go on getting little.
func (l *downlink) potential() float64 { return l.measuredOr(l.UnmeasuredGain * l.peak) }

// measuredOr returns the rate at which the downlink has been full, or else a guess, within the owner's cap.
func (l *downlink) measuredOr(guess float64) float64 {
	rate := max(cmp.Or(l.rates.DownCapacityBytesPerS, guess), l.chunkBytes)
	if l.DownloadCap.BytesPerS > 0 {
		return min(rate, l.DownloadCap.BytesPerS)
	}
	return rate
}

// full reports whether the downlink or the CPU behind it, and not the sources, sets the pace.
func (l *downlink) full() bool {
	return l.cpu.overloaded() || max(l.recent.rate(l.now), l.moment.rate(l.now)) > l.FullShare*l.capacity()
}

// room returns how many more bytes may be asked for in a class. Less urgent asks do not count, so that they give
// way. During a turn, the least urgent get only what will have come before the answer to a new ask could begin to.
func (l *downlink) room(class wire.Class) float64 {
	room := l.capacity()*(2*l.rttS+l.DownlinkAheadS+l.heldS) + 2*l.chunkBytes // the second trip is for a lost packet
	if class == wire.ClassExtra && l.turn.inProgress() {
		room = l.capacity() * (l.rttS + slackS)
	}
	for _, bytes := range l.fresh[:class+1] {
		room -= bytes
	}
	return min(room, l.roomUnderCap(class))
}

// countAsk notes that an ask has grown or shrunk.
func (l *downlink) countAsk(a ask, bytes float64) {
	if a.at > l.staleAt {
		l.fresh[a.class] += bytes
	}
}

// expireAsks works out which asks are still fresh.
func (l *downlink) expireAsks() {
	l.staleAt = l.now.plus(-l.StaleAskS - l.rttS)
	l.fresh = [classes]float64{}
	for _, n := range l.neighbours {
		for _, a := range n.asks {
			l.countAsk(a, a.want.bytes(a.chunks))
		}
		if n.pendingBytes > 0 {
			l.rttS += (min(n.rttS, maxRTTS) - l.rttS) / 8
		}
	}
}
