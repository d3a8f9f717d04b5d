package donor

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// paceMemory is how long a witness's pace is remembered. Its owner may raise the cap, or its uplink may fall idle.
	paceMemory = time.Minute
	// A witness is slow if a proof takes it more than slowRatio times as long as the quickest one, plus paceNoise.
	slowRatio = 2
	paceNoise = 5 * time.Millisecond
)

// paces remembers how long each witness has lately taken over a proof. It is safe for concurrent use.
type paces[ID comparable] struct {
	mu     sync.Mutex
	latest map[ID]pace
}

type pace struct {
	perProof time.Duration
	at       time.Time
}

func (p *paces[ID]) note(witness ID, perProof time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.latest == nil {
		p.latest = make(map[ID]pace)
	}
	p.latest[witness] = pace{perProof, time.Now()}
}

// slowLast moves the questions for slow witnesses to the end, the slowest last. The others keep their order, which spreads the reading.
func slowLast[Q any, ID comparable](p *paces[ID], questions []Q, witnessOf func(Q) ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.latest, func(_ ID, latest pace) bool { return time.Since(latest.at) > paceMemory })
	slowAbove := paceMemory
	for _, q := range questions {
		if latest, known := p.latest[witnessOf(q)]; known {
			slowAbove = min(slowAbove, slowRatio*latest.perProof+paceNoise)
		}
	}
	slowness := func(q Q) time.Duration { return max(p.latest[witnessOf(q)].perProof, slowAbove) }
	slices.SortStableFunc(questions, func(a, b Q) int { return cmp.Compare(slowness(a), slowness(b)) })
}
