package schedule

import (
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A circuit to a volunteer costs a tracker three handshakes and all of its bytes, often on the very uplink whose slowness has
// left the chat stuck. If a whole crowd answered that with circuits, they would keep it stuck. So there are two kinds:
//
//   - A needed circuit is for a stuck want that no seed is going to supply. It ends when one does.
//   - A spare circuit only adds speed. A tracker takes it only while it has uplink that nobody else could use.
const (
	// circuitsAtOnce needed circuits are dialled at a time for each want. The best holders may be dead or lying, so one that has had
	// no chunk for desperateS, which is half of a chat's patience, tries them all.
	circuitsAtOnce = 2
	desperateS     = 30.0
	// A seed may talk and never send, and no tracker may take a spare circuit. So a node dials one for such a want all the same, in
	// each despiteSeedGapS.
	despiteSeedGapS = 80.0
)

// SpareCircuits is what Effects has besides, if its trackers can tell whether they have uplink to spare.
type SpareCircuits interface {
	// DialSpareCircuit connects to a peer through such a tracker. It ends in a call of Connected, DialFailed or SpareCircuitDeclined.
	DialSpareCircuit(p wire.Peer)
}

// circuitRation decides when a volunteer may be dialled through a tracker.
type circuitRation struct {
	*mesh
	// spare is nil if there are no spare circuits.
	spare SpareCircuits
	// needed lists the needed circuits that are open or being dialled.
	needed []circuit
	// despiteSeedAt is when a circuit was last dialled although a seed was talking.
	despiteSeedAt instant
	// lastSpare is the peer to which a spare circuit was dialled last, and lastSpareAt is when.
	lastSpare   wire.PeerID
	lastSpareAt instant
	// fruitless counts the spare circuits since the last one that delivered a chunk. Most were declined.
	fruitless int
}

type circuit struct {
	to      wire.PeerID
	forWant *want
}

func newCircuitRation(m *mesh) circuitRation {
	spare, _ := m.Effects.(SpareCircuits)
	return circuitRation{mesh: m, spare: spare}
}

// MarkRelayed reports that a neighbour which has just connected has done so through a tracker.
func MarkRelayed(s *Scheduler, id wire.PeerID) { s.byID[id].relayed = true }

// SpareCircuitDeclined ends a DialSpareCircuit for which no tracker had room. Unlike a failed dial, that says nothing of the peer.
func SpareCircuitDeclined(s *Scheduler, id wire.PeerID) { delete(s.mesh.dialling, id) }

// review ends the needed circuits whose seed is back, and notes whether the last spare one has paid off.
func (r *circuitRation) review() {
	r.needed = slices.DeleteFunc(r.needed, func(c circuit) bool {
		n := r.byID[c.to]
		if n == nil || !n.relayed {
			return !r.dialling[c.to]
		}
		seedIsBack := r.seedIsTalking(c.forWant)
		if seedIsBack {
			r.hangUp(n)
		}
		return seedIsBack
	})
	if n := r.byID[r.lastSpare]; n != nil && n.deliveredAt > r.lastSpareAt {
		r.fruitless = 0
	}
}

// admits reports whether a needed circuit may be dialled to a holder of a stuck want.
func (r *circuitRation) admits(w *want, holder wire.Source) bool {
	switch isDesperate := w.idleS(r.now) > desperateS; {
	case r.seedIsTalking(w):
		return isDesperate && holder.Whole && r.now.since(r.despiteSeedAt) >= despiteSeedGapS
	case isDesperate:
		// A donor may have a slice without being said to. A chatter that is only fetching it is most likely stuck too.
		return holder.Whole || holder.Role != wire.Chatter
	default:
		return holder.Whole && r.underWayFor(w) < circuitsAtOnce
	}
}

func (r *circuitRation) dial(p wire.Peer, w *want) {
	if r.seedIsTalking(w) {
		r.despiteSeedAt = r.now
	} else {
		r.needed = append(r.needed, circuit{p.ID, w})
	}
	r.mesh.dial(p, true)
}

// admitsSpare reports whether a spare circuit may be asked for now. That is done one at a time, with gaps that grow as those
// between lookups do, until one delivers a chunk.
func (r *circuitRation) admitsSpare(holder wire.Source) bool {
	gapS := min(math.Ldexp(firstRetryS, r.fruitless), lastRetryS)
	isDue := r.spare != nil && !r.dialling[r.lastSpare] && r.now.since(r.lastSpareAt) >= gapS
	return isDue && holder.Whole && holder.Load < r.BusyLoad && r.now >= r.avoided[holder.ID]
}

func (r *circuitRation) dialSpare(p wire.Peer) {
	r.lastSpare = p.ID
	r.lastSpareAt = r.now
	r.fruitless++
	r.dialling[p.ID] = true
	r.spare.DialSpareCircuit(p)
}

func (r *circuitRation) underWayFor(w *want) (count int) {
	for _, c := range r.needed {
		if c.forWant == w && r.dialling[c.to] {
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

// gainsByCircuit reports whether a wanted slice is worth a tracker's spare uplink: it is stuck, or a late chat waits for it and is short
// of sources. Volunteers have then had the time to relay it, and have not made up for the holders that are out of reach.
func (f *finder) gainsByCircuit(w *want) bool {
	d := f.download
	lateChatWaits := w.callers[wire.ClassDemand] > 0 && d.turn.lateS() > f.StalledS
	if lateChatWaits && !d.link.full() && f.idleUplinkInReach() < d.link.capacity() {
		return true
	}
	return w.lastResort && d.isWorthARelay(w) && f.needsCircuit(w)
}

// idleUplinkInReach returns the uplink that the sources of awaited slices leave unused, apart from busy ones.
// If that could fill the downlink, whatever holds the chat up is no lack of sources.
func (f *finder) idleUplinkInReach() (bytesPerS float64) {
	for _, n := range f.neighbours {
		load := n.load
		// A seed states its load to a neighbour only once, so a tracker's word is the newer.
		if i := slices.IndexFunc(f.seedSources, func(s wire.Source) bool { return s.ID == n.peer.ID }); i >= 0 {
			load = f.seedSources[i].Load
		}
		if n.supplies && !n.relayed && n.deliveredAt > 0 && load < f.BusyLoad {
			bytesPerS += n.uplink * (1 - load)
		}
	}
	return bytesPerS
}
