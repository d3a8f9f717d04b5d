package httprange

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// One connection may be far slower than the others to the same server, or fall silent, since each can take another path. A
// request on it is given up, and its remainder is asked for on another.
const (
	// slowFactor is how many times longer than usual a request may wait for its answer, or for each byte.
	slowFactor = 8
	// graceDivisor divides Config.Silence to give the least time by which a request may fall behind that.
	graceDivisor = 20
	// maxHurries is how many requests in a row are given up in that way, each after twice as long. It is then the server or
	// the whole link that is slow, and only Config.Silence applies.
	maxHurries = 3
	// crawlBytes is how much any answer must bring in each Config.Silence of waiting.
	crawlBytes = 32 << 10
	// provenBytes is how much must have come for a speed to count.
	provenBytes = 256 << 10
	// paceHorizonBytes and paceHorizonAnswers say over how much a server's usual waits are averaged.
	paceHorizonBytes   = 8 << 20
	paceHorizonAnswers = 8
)

// pace averages how long the requests to one server wait. It is safe for concurrent use.
type pace struct {
	// hasRecord means that some answer has come whole. Until then, nothing says that another connection would do better.
	hasRecord atomic.Bool

	mu sync.Mutex
	// answerWait is the usual wait for an answer's header.
	answerWait time.Duration
	// waitedS is how long reads have waited for bytes. Both fade as more bytes come.
	waitedS, bytes float64
}

func (p *pace) answeredAfter(wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.answerWait == 0 {
		p.answerWait = wait
	}
	p.answerWait += (wait - p.answerWait) / paceHorizonAnswers
}

func (p *pace) readAfter(wait time.Duration, bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	kept := math.Exp(-float64(bytes) / paceHorizonBytes)
	p.waitedS = kept*p.waitedS + wait.Seconds()
	p.bytes = kept*p.bytes + float64(bytes)
}

// usual returns the usual waits, for a header and for each byte. The latter is proven if it rests on enough bytes.
func (p *pace) usual() (answerWait time.Duration, byteS float64, isProven bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.answerWait, p.waitedS / max(p.bytes, 1), p.bytes >= provenBytes
}

// An allowance says how long one request may still wait. It is a token bucket: waiting drains it, and each byte that comes
// gives back the time that the byte may take.
type allowance struct {
	pace    *pace
	silence time.Duration
	// hurries counts the requests for the same bytes that have been given up just before this one.
	hurries int
	// bestByteS is the shortest proven wait for a byte while this request has lasted. A slow request lengthens the usual wait, and
	// must not be judged by itself.
	bestByteS float64
	behind    time.Duration
}

func newAllowance(p *pace, silence time.Duration, hurries int) allowance {
	return allowance{pace: p, silence: silence, hurries: hurries, bestByteS: math.Inf(1)}
}

func (a *allowance) mayHurry() bool { return a.hurries < maxHurries && a.pace.hasRecord.Load() }

// terms returns by how much the request may fall behind, and how long each byte may take.
func (a *allowance) terms() (grace time.Duration, byteS float64) {
	crawlByteS := a.silence.Seconds() / crawlBytes
	if !a.mayHurry() {
		return a.silence, crawlByteS
	}
	answerWait, byteS, isProven := a.pace.usual()
	if isProven {
		a.bestByteS = min(a.bestByteS, byteS)
	}
	byteS = min(slowFactor*byteS, slowFactor*a.bestByteS, crawlByteS)
	grace = max(a.silence/graceDivisor, slowFactor*answerWait) << a.hurries
	if !math.IsInf(a.bestByteS, 1) {
		grace += seconds(crawlBytes * byteS)
	}
	return min(grace, a.silence), byteS
}

// left returns how long the next wait may be.
func (a *allowance) left() time.Duration {
	grace, _ := a.terms()
	return grace - a.behind
}

func (a *allowance) read(bytes int, waited time.Duration) {
	a.pace.readAfter(waited, bytes)
	_, byteS := a.terms()
	a.behind = max(a.behind+waited-seconds(float64(bytes)*byteS), 0)
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
