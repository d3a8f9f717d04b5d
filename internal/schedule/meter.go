package schedule

import (
	"math"
	"time"
)

// meter measures a rate over about the last span seconds.
type meter struct {
	at  time.Time
	sum float64
}

func (m *meter) add(now time.Time, span, amount float64) {
	m.sum, m.at = m.rate(now, span)*span+amount, now
}

func (m *meter) rate(now time.Time, span float64) float64 {
	if m.sum == 0 {
		return 0
	}
	return m.sum * math.Exp(-now.Sub(m.at).Seconds()/span) / span
}

// gauge measures the traffic in one direction of this node's link, and from
// that its capacity.
type gauge struct {
	recent meter
	peak   float64
}

const (
	// gaugeSpanS is long enough to smooth over chunks that finish together.
	gaugeSpanS = 1.0
	// peakMemoryS is how many seconds' worth of traffic it takes to forget a
	// peak. Forgetting by traffic, not by time, keeps it through idle spells.
	peakMemoryS = 120.0
)

func (g *gauge) add(now time.Time, chunks float64) {
	g.recent.add(now, gaugeSpanS, chunks)
	rate := g.rate(now)
	g.peak = max(rate, g.peak*(1-chunks/max(rate, chunks)/peakMemoryS))
}

func (g *gauge) rate(now time.Time) float64 { return g.recent.rate(now, gaugeSpanS) }

// load returns the share of the capacity that is in use.
func (g *gauge) load(now time.Time) float64 {
	if g.peak == 0 {
		return 0
	}
	return min(1, g.rate(now)/g.peak)
}
