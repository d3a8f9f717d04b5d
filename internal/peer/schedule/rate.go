package schedule

import "math"

// instant is a point in time, in seconds. A float keeps the policy's arithmetic on times and rates short and cheap. The zero instant is long ago.
type instant float64

var never = instant(math.Inf(1))

func (t instant) since(earlier instant) float64 { return float64(t - earlier) }
func (t instant) plus(seconds float64) instant  { return t + instant(seconds) }

// A link's recent rate is measured over recentS, and its rate at this moment over momentS.
const (
	recentS = 1.0
	momentS = 0.15
)

// evidenceS is how long what a neighbour did says something about it: that other chats need it, that it has chunks to pass on,
// or that its connection is worth keeping.
const evidenceS = 30.0

// rateMeter measures a rate as an exponential moving average, with the time constant spanS.
type rateMeter struct {
	spanS float64
	at    instant
	sum   float64
}

func (m *rateMeter) add(now instant, amount float64) {
	m.sum = m.rate(now)*m.spanS + amount
	m.at = now
}

func (m *rateMeter) rate(now instant) float64 {
	if m.sum == 0 {
		return 0
	}
	return m.sum * math.Exp(-now.since(m.at)/m.spanS) / m.spanS
}

// tokenBucket is a rate limiter of the token-bucket kind. It starts full.
type tokenBucket struct {
	perS, burstS float64
	// emptyAt is when the bucket would have been empty, given the tokens that it has now and the rate at which it fills.
	emptyAt instant
}

// take spends one token, if there is one.
func (b *tokenBucket) take(now instant) bool {
	next := max(b.emptyAt, now.plus(-b.burstS)).plus(1 / b.perS)
	if next > now {
		return false
	}
	b.emptyAt = next
	return true
}
