package schedule

import (
	"math"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A node states its uplink and its load in each Request and Have. But a seed sends neither, and nor does a donor that has nothing new.
// A chat would go on avoiding one that was busy once, or would never learn that it has become so. So a source also tells those who
// have lately asked it for chunks whenever its load, or what it knows of its uplink, has changed. See journal/first-copies-through-helpers.md.

// A change is worth a message if the load has moved by loadStep, or the uplink by a factor of uplinkStep.
const (
	loadStep   = 0.3
	uplinkStep = 2
)

// loadReport is what a requester has been told of this node's load.
type loadReport struct {
	// model is the model of the requester's latest ask for a chat, and askedAt is when that came. The model is nil if none has.
	model   *model
	askedAt instant
	// upBytesPerS and load are what the requester was last told in a Have message, if told is set.
	upBytesPerS int64
	load        float64
	told        bool
}

// isDue reports whether a requester still cares for this node's load, and has another idea of it.
func (r loadReport) isDue(now instant, upBytesPerS int64, load float64) bool {
	stillCares := r.model != nil && now.since(r.askedAt) < evidenceS
	uplinkChanged := max(upBytesPerS, r.upBytesPerS) > uplinkStep*min(upBytesPerS, r.upBytesPerS)
	return stillCares && (!r.told || uplinkChanged || math.Abs(load-r.load) > loadStep)
}

// reportLoad sends an empty Have to the few most urgent requesters whose idea of this node's load is out of date. So an uplink
// that falls idle invites the latest chats first, and does not invite a whole crowd at once.
func (g *gossip) reportLoad() {
	upBytesPerS, load := g.upload.link.report()
	for range havesPerWakeUp {
		var next *neighbour
		for _, n := range g.neighbours {
			if n.loadReport.isDue(g.now, upBytesPerS, load) && (next == nil || n.urgencyS > next.urgencyS) {
				next = n
			}
		}
		if next == nil {
			return
		}
		g.sendHave(next, &wire.Have{Model: next.loadReport.model.id})
	}
}

// loadMayChange reports whether a report may fall due although nothing else happens, because the load is fading or the uplink is being measured.
func (g *gossip) loadMayChange() bool {
	return g.upload.link.load() > loadStep/10 || len(g.upload.link.writers) > 0
}
