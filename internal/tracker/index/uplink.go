package index

import "math"

// uplinks keeps the geometric mean of the uplinks that peers have measured,
// which a few wild claims hardly move.
type uplinks struct {
	logSum  float64
	count   int
	typical float64 // zero while there are none
}

func (u *uplinks) change(from, to int64) {
	if from == to {
		return
	}
	if from > 0 {
		u.logSum, u.count = u.logSum-math.Log(float64(from)), u.count-1
	}
	if to > 0 {
		u.logSum, u.count = u.logSum+math.Log(float64(to)), u.count+1
	}
	if u.count == 0 {
		*u = uplinks{}
		return
	}
	u.typical = math.Exp(u.logSum / float64(u.count))
}

// Uplink returns p's uplink as a multiple of the typical one. It is p's own
// word, so it is believed only within limits.
func (x *Index) Uplink(p *Peer) float64 {
	const limit = 32
	if p.UpBytesPerS == 0 {
		return 1
	}
	return min(max(float64(p.UpBytesPerS)/x.uplinks.typical, 1.0/limit), limit)
}

// spareUplink is the weight of a source. Load is seconds old and a chat's
// requests go ahead of others, so even a full uplink keeps some weight.
func (x *Index) spareUplink(p *Peer) float64 {
	const leastSpare = 0.1
	if p.UpBytesPerS == 0 {
		// It deserves a try. But if it is named again and again, and has still
		// sent nothing, then it cannot or will not.
		const tries = 16
		return 0.5 / (1 + math.Pow(float64(p.named)/tries, 2))
	}
	return x.Uplink(p) * max(1-p.Load, leastSpare)
}
