package index

import "math"

// logMean keeps a geometric mean, which a few wild claims hardly move.
type logMean struct {
	logSum float64
	count  int
}

// change replaces one of the averaged values with another. Zero means no value, so it can also add or remove one.
func (m *logMean) change(from, to float64) {
	if from > 0 {
		m.logSum -= math.Log(from)
		m.count--
	}
	if to > 0 {
		m.logSum += math.Log(to)
		m.count++
	}
	if m.count == 0 {
		// Clear the rounding error that is left when the last value goes.
		m.logSum = 0
	}
}

func (m *logMean) value() float64 {
	if m.count == 0 {
		return 0
	}
	return math.Exp(m.logSum / float64(m.count))
}

// setUplink records the upload speed that p reports, and updates the swarm's
// typical speed, in which each network counts once.
func (x *Index) setUplink(p *Peer, bytesPerS int64) {
	if p.UpBytesPerS == bytesPerS {
		return
	}
	before := p.subnet.uplinks.value()
	p.subnet.uplinks.change(float64(p.UpBytesPerS), float64(bytesPerS))
	x.uplinks.change(before, p.subnet.uplinks.value())
	p.UpBytesPerS = bytesPerS
	x.typicalUplink = x.uplinks.value()
}

// Uplink returns p's upload speed as a multiple of the typical one. The peer
// could lie about its speed, so the result is clamped.
func (x *Index) Uplink(p *Peer) float64 {
	const limit = 32
	if p.UpBytesPerS == 0 {
		return 1
	}
	return min(max(float64(p.UpBytesPerS)/x.typicalUplink, 1.0/limit), limit)
}

// spareUplink returns p's unused upload speed, which is its weight when sources are drawn. Even a full uplink keeps
// some weight, because its reported load is seconds old and a chat's requests go first.
func (x *Index) spareUplink(p *Peer) float64 {
	const minSpare = 0.02
	if p.UpBytesPerS == 0 {
		// A peer that has measured no speed has not uploaded yet, so it gets a fair chance. The
		// chance falls if it is suggested many times and still uploads nothing.
		const tries = 16
		return 0.5 / (1 + math.Pow(float64(p.named)/tries, 2))
	}
	return x.Uplink(p) * max(1-p.Load, minSpare)
}
