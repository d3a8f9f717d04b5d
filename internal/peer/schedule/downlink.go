package schedule

const (
	// downAheadS is how much work all sources together are given. Less than a
	// round trip and the uploaders' queues would idle the downlink; more would
	// make an urgent chunk wait behind others.
	// In bulk it is bulkDownAheadS, to match the sources' windows: with too little
	// asked of them, no queue forms there and they cannot serve the latest first.
	downAheadS     = 0.4
	bulkDownAheadS = 0.52
	// A late chat may ask for up to lateAheadS more, reached when it is fullyLateS
	// behind. Going first at its sources is no use unless its asks are there.
	lateAheadS = 0.25
	fullyLateS = 15.0
	// staleAskS is the age at which an ask is taken to be stuck at its source,
	// and no longer to be a claim on the downlink.
	staleAskS = 1.0
	// stuckAheadS bounds all asks, stuck or not, for links so slow that every
	// ask looks stuck.
	stuckAheadS = 4.0
	// leastAsked chunks may be asked for on any link.
	leastAsked = 4

	// firstCapacity is assumed of a downlink until firstChunks have crossed it.
	firstCapacity = 120.0
	firstChunks   = 160
	// capacityMemoryS is how many seconds of traffic it takes to forget the
	// capacity. Forgetting by traffic, not by time, keeps it through idle spells.
	capacityMemoryS = 300.0

	// momentS is the span of a downlink's rate at this moment.
	momentS = 0.15
	// fullShare of its capacity in use makes a downlink full.
	fullShare = 0.8
)

// downlink is the state of all downloading together.
type downlink struct {
	gauge
	moment   meter
	limit    float64 // the owner's cap, or zero
	aheadS   float64 // by the last plan
	pipeline int     // chunks asked for
	fresh    int     // of those, the ones asked for after staleAt
	staleAt  instant
}

func (d *downlink) add(now, began instant, count int) {
	chunks := float64(count)
	d.moment.add(now, momentS, chunks)
	d.peak *= 1 - chunks/max(d.rate(now), chunks)/capacityMemoryS
	d.gauge.add(now, began, count)
}

func (d *downlink) capacity() float64 {
	capacity := max(d.peak, firstCapacity*(1-float64(d.chunks)/firstChunks), 1)
	if d.limit > 0 {
		return min(capacity, d.limit)
	}
	return capacity
}

// takesS returns how long the downlink needs for that many chunks.
func (d *downlink) takesS(chunks int) float64 { return float64(chunks) / d.capacity() }

// busy returns the share of the capacity that is in use at this moment.
func (d *downlink) busy(now instant) float64 { return d.moment.rate(now, momentS) / d.capacity() }

// full reports whether the downlink, and not the sources, sets the pace.
func (d *downlink) full(now instant) bool {
	return max(d.rate(now)/d.capacity(), d.busy(now)) > fullShare
}

// setAhead sets how much work all sources together may be given.
func (d *downlink) setAhead(bulk bool, latenessS float64) {
	switch {
	case !bulk:
		d.aheadS = downAheadS
	case d.capacity() < unknownRate: // one ordinary source fills it, so more would only queue in it
		d.aheadS = bulkDownAheadS
	default:
		d.aheadS = bulkDownAheadS + lateAheadS*min(1, latenessS/fullyLateS)
	}
}

// room returns how many more chunks may be asked for.
func (d *downlink) room() int {
	return leastAsked + min(int(d.capacity()*d.aheadS)-d.fresh, int(d.capacity()*stuckAheadS)-d.pipeline)
}

func (d *downlink) isFresh(a ask) bool { return a.at > d.staleAt }

// age works out which asks are still fresh.
func (d *downlink) age(now instant, sources []*neighbour) {
	d.staleAt, d.fresh = now-staleAskS, 0
	for _, n := range sources {
		for _, a := range n.asks {
			if d.isFresh(a) {
				d.fresh += a.chunks.Len()
			}
		}
	}
}
