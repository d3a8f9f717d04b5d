package schedule

import "math"

// instant is a time in seconds. The policy is all arithmetic on times and
// rates, which this keeps short and cheap. The zero instant is long ago.
type instant float64

var never = instant(math.Inf(1))

func (t instant) since(earlier instant) float64 { return float64(t - earlier) }
func (t instant) plus(seconds float64) instant  { return t + instant(seconds) }

// meter measures a rate over about the last spanS seconds.
type meter struct {
	spanS float64
	at    instant
	sum   float64
}

func (m *meter) add(now instant, amount float64) { m.sum, m.at = m.rate(now)*m.spanS+amount, now }

func (m *meter) rate(now instant) float64 {
	if m.sum == 0 {
		return 0
	}
	return m.sum * math.Exp(-now.since(m.at)/m.spanS) / m.spanS
}

// budget is a token bucket. It starts full.
type budget struct {
	perS, burstS float64
	empty        instant // when it would have been empty, had nothing been added since
}

// take spends one token, if there is one.
func (b *budget) take(now instant) bool {
	next := max(b.empty, now.plus(-b.burstS)).plus(1 / b.perS)
	if next > now {
		return false
	}
	b.empty = next
	return true
}

// gauge measures the traffic in one direction of this node's link, and from that its capacity.
//
// Chunks that share a link finish in bursts, so the highest rate of arrivals overstates the capacity.
// Instead a gauge times laps, and counts only the chunks that both began and finished within one. The
// link is at least that fast. Short laps catch the moments at full speed that a node gets in a
// crowd; long ones lose little to the chunks that straddle their start.
type gauge struct {
	recent meter
	laps   [6]lap
	peak   float64 // bytes a second
}

func newGauge() gauge { return gauge{recent: meter{spanS: 1}} }

type lap struct {
	start instant
	bytes float64
}

// afreshS without a chat, what is known of a link comes from copying long ago, perhaps over another network.
// Believing too much would cost chats their first seconds, so it is measured afresh.
const afreshS = 600.0

// shortLapS is the least that a lap is timed as. The laps are 2, 4, 8... times as long.
const shortLapS = 0.125

// add takes bytes that began to cross the link no sooner than began.
func (g *gauge) add(now, began instant, bytes float64) {
	g.recent.add(now, bytes)
	for i := range g.laps {
		l := &g.laps[i]
		if l.start == 0 {
			l.start = began
		}
		if began >= l.start {
			l.bytes += bytes
		}
		g.observe(l.bytes, now.since(l.start))
		if now.since(l.start) > shortLapS*float64(int(2)<<i) {
			*l = lap{start: now}
		}
	}
	g.observe(bytes, now.since(began))
}

// forget starts measuring afresh.
func (g *gauge) forget() { *g = newGauge() }

func (g *gauge) observe(bytes, seconds float64) {
	g.peak = max(g.peak, bytes/max(seconds, shortLapS))
}
