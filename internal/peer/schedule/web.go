package schedule

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A model's weights come either from the operator's seeds or from a web server. The caller presents that server as a
// seed that holds one model. Unlike a seed it has uplink for everyone, so it is not rationed. It is spared all
// the same, and used only for what volunteers cannot deliver in time.

// Origin says what a seed is to a model.
type Origin int

// The kinds of Origin.
const (
	SeedOrigin Origin = iota // the operator's seed, which has the model
	WebOrigin                // the model's web server
	NoOrigin                 // it does not have the model
)

// OriginFunc is the type of Config.Origin.
type OriginFunc func(seed wire.PeerID, model manifest.ModelID) Origin

// usesOrigin reports whether a seed or a web server is a source of a want.
func (d *downloader) usesOrigin(w *want, id wire.PeerID, uplink float64) bool {
	origin := SeedOrigin
	if d.Origin != nil {
		origin = d.Origin(id, w.ref.Model)
	}
	return (origin == SeedOrigin && d.usesSeed(w, uplink)) || (origin == WebOrigin && d.usesWeb(w, d.byID[id]))
}

// usesWeb takes a nil server if it is not yet a neighbour.
func (d *downloader) usesWeb(w *want, server *neighbour) bool {
	unstarted := w.have.Empty() && w.asked.Empty() && w.idleS(d.now) < firstRetryS
	switch h := &w.search; {
	case w.transit:
		return false // whoever wished for it can ask the server itself
	case d.SeedOnly || w.lastResort:
		return true
	case w.errand != noErrand && !w.claimed():
		return false
	case w.class == wire.ClassRepair || (w.class == wire.ClassExtra && d.role == wire.Donor):
		return h.lookups > 0 && w.holders() == 0
	case w.nearby.Empty():
		mayBeHeld := h.listed > 0 || (h.lookups == 0 && len(d.neighbours) > len(d.seeds))
		return !(w.claimed() && unstarted && mayBeHeld)
	case !w.missing().Minus(w.nearby).Empty():
		return true
	case w.awaited() && w.bytes(w.missing()) > w.uplinks*(d.downlinkS+d.SlackS):
		return true
	default:
		return server == nil || d.topUp.allows(d, server)
	}
}

// topUp meters what a web server is asked for while volunteers have the same slices: the downlink's capacity,
// less what they deliver, less a little slack for them to grow into. Left to compete freely, the server would take
// half of the link, and nothing would show that volunteers could have filled it.
//
// Only the server can reveal that the link is faster than it seems, so now and then it is allowed more.
type topUp struct {
	at       instant
	credit   float64 // bytes
	capacity float64 // the highest rate of arrivals

	// These were the totals at the last look.
	server            *neighbour
	arrivedBytes      float64
	ordered, received uint64

	probing       bool
	until         instant // the end of this probe, or of this rest between probes
	restS, before float64 // the last rest's length, and the capacity when the probe began
}

const (
	topUpShare   = 0.97
	topUpBurstS  = 0.2
	topUpMemoryS = 600.0
	// A probe allows probeGain times the capacity for probeS, and is repeated at once if that rose by probeGrowth.
	probeGain, probeS, probeGrowth = 1.5, 1.0, 1.1
	leastRestS, mostRestS          = 4.0, 16.0
)

// allows reports whether the server may be asked for more now.
func (t *topUp) allows(d *downloader, server *neighbour) bool {
	elapsedS := d.now.since(t.at)
	if server == t.server && elapsedS < probeS {
		// The server is charged for chunks when they are asked for, and volunteers when theirs arrive.
		fromServer := float64(server.received-t.received) * d.chunkBytes
		t.credit -= d.link.bytes - t.arrivedBytes - fromServer + float64(server.ordered-t.ordered)*d.chunkBytes
		t.capacity *= 1 - elapsedS/topUpMemoryS
	}
	t.at, t.server, t.arrivedBytes, t.ordered, t.received = d.now, server, d.link.bytes, server.ordered, server.received
	t.capacity = max(t.capacity, d.link.recent.rate(d.now))

	rate := t.gain(d.now) * max(t.capacity, d.link.capacity())
	t.credit = min(max(t.credit+rate*elapsedS, -rate*topUpBurstS*2), rate*topUpBurstS)
	return t.credit > 0
}

// gain returns the share of the capacity to aim for.
func (t *topUp) gain(now instant) float64 {
	switch {
	case now < t.until:
	case t.probing && t.capacity < probeGrowth*t.before:
		t.restS = min(max(2*t.restS, leastRestS), mostRestS)
		t.probing, t.until = false, now.plus(t.restS)
	default:
		t.probing, t.until, t.before = true, now.plus(probeS), t.capacity
	}
	if t.probing {
		return probeGain
	}
	return topUpShare
}
