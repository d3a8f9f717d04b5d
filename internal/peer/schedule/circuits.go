package schedule

import (
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A circuit to a volunteer costs a tracker three handshakes and all of its bytes, often on the very uplink whose slowness has
// left the chat stuck. If a whole crowd answered that with circuits, they would keep it stuck. So circuits are rationed.
const (
	// While a seed is talking, the gap between circuits begins at firstCircuitGapS, and doubles up to lastCircuitGapS
	// until one delivers a chunk.
	firstCircuitGapS = 5.0
	lastCircuitGapS  = 80.0
	// While none is, circuitsAtOnce are dialled at a time for each want. The best holders may be dead or lying, so one that has had
	// no chunk for desperateS, which is half of a chat's patience, tries them all.
	circuitsAtOnce = 2
	desperateS     = 30.0
)

// circuitRation decides when a stuck want may dial a volunteer through a tracker.
type circuitRation struct {
	*mesh
	// underWay lists the circuits that are being dialled.
	underWay []circuit
	// last is the peer that was dialled last, and lastAt is when.
	last   wire.PeerID
	lastAt instant
	// fruitless counts the circuits since the last one that delivered a chunk.
	fruitless int
}

type circuit struct {
	to      wire.PeerID
	forWant *want
}

// admits reports whether a holder may be dialled through a tracker for a want.
func (r *circuitRation) admits(w *want, holder wire.Source) bool {
	r.underWay = slices.DeleteFunc(r.underWay, func(c circuit) bool { return !r.dialling[c.to] })
	if n := r.byID[r.last]; n != nil && n.deliveredAt > r.lastAt {
		r.fruitless = 0
	}
	isDesperate := w.idleS(r.now) > desperateS
	switch {
	case !r.seedIsTalking(w):
		return isDesperate || (holder.Whole && r.underWayFor(w) < circuitsAtOnce)
	case !holder.Whole || len(r.underWay) > 0:
		return false
	default:
		gapS := min(math.Ldexp(firstCircuitGapS, r.fruitless-1), lastCircuitGapS)
		return r.fruitless == 0 || r.now.since(r.lastAt) >= gapS
	}
}

func (r *circuitRation) underWayFor(w *want) (count int) {
	for _, c := range r.underWay {
		if c.forWant == w {
			count++
		}
	}
	return count
}

// seedIsTalking reports whether a seed that may have a want has lately sent bytes of a chunk, or said that it is busy. A chat then
// goes on waiting for it.
func (r *circuitRation) seedIsTalking(w *want) bool {
	isAtSeeds := r.Web == nil || r.Web.Origin(w.ref.Model) == SeedOrigin
	return isAtSeeds && slices.ContainsFunc(r.origins, func(n *neighbour) bool {
		latest := max(n.deliveredAt, n.arrivingAt, n.busyAt)
		refusedAt := n.lacks[w.model].refusedAt
		lacksIt := refusedAt > 0 && r.now.since(refusedAt) < desperateS
		return n.kind == seedSource && !lacksIt && latest > 0 && r.now.since(latest) < desperateS
	})
}

func (r *circuitRation) began(id wire.PeerID, w *want) {
	r.underWay = append(r.underWay, circuit{id, w})
	r.last = id
	r.lastAt = r.now
	r.fruitless++
}
