package index

import "math"

// logMean keeps a geometric mean, which a few wild claims hardly move.
type logMean struct {
	logSum float64
	count  int
}

// change replaces one of the values. Zero stands for none.
func (m *logMean) change(from, to float64) {
	if from > 0 {
		m.logSum, m.count = m.logSum-math.Log(from), m.count-1
	}
	if to > 0 {
		m.logSum, m.count = m.logSum+math.Log(to), m.count+1
	}
	if m.count == 0 {
		m.logSum = 0 // rather than what rounding has left
	}
}

func (m *logMean) value() float64 {
	if m.count == 0 {
		return 0
	}
	return math.Exp(m.logSum / float64(m.count))
}

// setUplink records p's measure of its uplink. Each network counts once toward the typical one.
func (x *Index) setUplink(p *Peer, bytesPerS int64) {
	if p.UpBytesPerS == bytesPerS {
		return
	}
	before := p.subnet.uplinks.value()
	p.subnet.uplinks.change(float64(p.UpBytesPerS), float64(bytesPerS))
	x.uplinks.change(before, p.subnet.uplinks.value())
	p.UpBytesPerS, x.typicalUplink = bytesPerS, x.uplinks.value()
}

// Uplink returns p's uplink as a multiple of the typical one. It is p's own
// word, so it is believed only within limits.
func (x *Index) Uplink(p *Peer) float64 {
	const limit = 32
	if p.UpBytesPerS == 0 {
		return 1
	}
	return min(max(float64(p.UpBytesPerS)/x.typicalUplink, 1.0/limit), limit)
}

// spareUplink is the weight of a source. Load is seconds old and a chat's
// requests go ahead of others, so even a full uplink keeps some weight.
func (x *Index) spareUplink(p *Peer) float64 {
	const minSpare = 0.1
	if p.UpBytesPerS == 0 {
		// It deserves a try. But if it is named again and again, and has still
		// sent nothing, then it cannot or will not.
		const tries = 16
		return 0.5 / (1 + math.Pow(float64(p.named)/tries, 2))
	}
	return x.Uplink(p) * max(1-p.Load, minSpare)
}
