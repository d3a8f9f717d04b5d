package schedule

const (
	// A probe begins when lateShare of the flights of the last lateSpanS outlasted the window.
	lateShare = 0.3
	lateSpanS = 3.0
	// It lets a flight count for only probePatience windows, and goes on for as
	// long as each probeS raises the rate by probeGain.
	probePatience = 0.5
	probeS        = 3.0
	probeGain     = 1.1
	// The rest after a probe doubles with each that finds nothing.
	leastRestS = 4.0
	mostRestS  = 120.0
)

// probe finds out whether an uplink would carry more than its window lets it.
//
// When most flights are late, either the link is full or all its receivers are
// slow. Only sending more can tell which. A nil probe never runs.
type probe struct {
	sent, late meter // flights, outside probes
	on         bool
	next       instant // when it is judged, or else when it may begin
	toBeat     float64 // chunks a second
	restS      float64
}

func (p *probe) active() bool { return p != nil && p.on }

// launched counts a flight.
func (p *probe) launched(now instant) {
	if p != nil && !p.on {
		p.sent.add(now, lateSpanS, 1)
	}
}

// outlasted counts a late flight, on an uplink thought to have this capacity.
// A probe is of use only if the window is holding asks back.
func (p *probe) outlasted(now instant, capacity float64, blocked bool) {
	if p == nil || p.on {
		return
	}
	p.late.add(now, lateSpanS, 1)
	if blocked && now >= p.next && p.late.rate(now, lateSpanS) > lateShare*p.sent.rate(now, lateSpanS) {
		p.on, p.next, p.toBeat = true, now+probeS, capacity
	}
}

// judge extends or ends a probe whose time is up, by the rate that it has reached.
func (p *probe) judge(now instant, rate float64) {
	switch {
	case !p.active() || now < p.next:
	case rate > probeGain*p.toBeat:
		p.next, p.toBeat, p.restS = now+probeS, rate, 0
	default:
		p.restS = min(max(2*p.restS, leastRestS), mostRestS)
		p.on, p.next = false, now+instant(p.restS)
	}
}
