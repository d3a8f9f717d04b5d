package schedule

import "math"

// meter measures a rate over about the last spanS seconds.
type meter struct {
	at  instant
	sum float64
}

func (m *meter) add(now instant, spanS, amount float64) {
	m.sum, m.at = m.rate(now, spanS)*spanS+amount, now
}

func (m *meter) rate(now instant, spanS float64) float64 {
	if m.sum == 0 {
		return 0
	}
	return m.sum * math.Exp(-now.since(m.at)/spanS) / spanS
}

// gauge measures the traffic in one direction of this node's link, and from
// that its capacity.
//
// Chunks that share a link finish in bursts, so the highest rate of arrivals
// overstates capacity, by 40% in a crowd. Instead a gauge times laps, and counts
// only the chunks that both began and finished within a lap. The link is at
// least that fast. Short laps catch the moments at full speed that a node gets
// in a crowd; long ones lose little to the chunks that straddle their start.
type gauge struct {
	recent meter
	laps   [10]lap
	peak   float64
	// doubtS is added to every lap, for error in the times given.
	doubtS float64
	chunks int64 // ever
}

type lap struct {
	start  instant
	chunks float64
}

const (
	gaugeSpanS = 1.0
	// No lap is timed as under shortLapS. Each is lapGrowth times as long as the last, and the first as that.
	shortLapS = 0.15
	lapGrowth = 1.6
)

// add takes chunks that began to cross the link no sooner than began.
func (g *gauge) add(now, began instant, count int) {
	chunks := float64(count)
	g.chunks += int64(count)
	g.recent.add(now, gaugeSpanS, chunks)

	lengthS := shortLapS
	for i := range g.laps {
		l := &g.laps[i]
		if lengthS *= lapGrowth; l.start == 0 {
			l.start = began
		}
		if began >= l.start {
			l.chunks += chunks
		}
		g.peak = max(g.peak, l.chunks/(max(now.since(l.start), shortLapS)+g.doubtS))
		if now.since(l.start) > lengthS {
			*l = lap{start: now}
		}
	}
	g.peak = max(g.peak, chunks/(max(now.since(began), shortLapS)+g.doubtS))
}

func (g *gauge) rate(now instant) float64 { return g.recent.rate(now, gaugeSpanS) }

// load returns the share of the capacity that is in use.
func (g *gauge) load(now instant) float64 {
	if g.peak == 0 {
		return 0
	}
	return min(1, g.rate(now)/g.peak)
}
