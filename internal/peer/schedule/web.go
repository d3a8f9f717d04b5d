package schedule

import (
	"cmp"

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

// webMargin is how many times over volunteers must be able to fill the downlink for the web server to be spared.
const webMargin = 1.1

// usesOrigin reports whether a seed or a web server is a source of a want.
func (d *downloader) usesOrigin(w *want, id wire.PeerID, uplink float64) bool {
	origin := SeedOrigin
	if d.Origin != nil {
		origin = d.Origin(id, w.ref.Model)
	}
	return (origin == SeedOrigin && d.usesSeed(w, uplink)) || (origin == WebOrigin && d.usesWeb(w))
}

func (d *downloader) usesWeb(w *want) bool {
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
		return d.volunteersSupply() < webMargin*d.link.capacity()
	}
}

// volunteersSupply returns the bytes a second that the volunteers who have any want could deliver. While the downlink
// is full their measured pace shows only their share of it, so their own word counts instead, if that is higher.
func (d *downloader) volunteersSupply() float64 {
	if d.volunteers.at == d.planned {
		return d.volunteers.supply
	}
	d.volunteers.at, d.volunteers.supply = d.planned, 0
	for _, n := range d.neighbours {
		if n.seed || d.now < n.resting || !d.hasAnyWant(n) {
			continue
		}
		supply := n.supply
		if d.link.full() && n.letDowns == 0 {
			supply = max(supply, cmp.Or(n.uplink, d.ordinary())*(1-n.load))
		}
		d.volunteers.supply += supply
	}
	return d.volunteers.supply
}

// plannedSupply is a figure that holds for one plan.
type plannedSupply struct {
	at     instant
	supply float64
}

func (d *downloader) hasAnyWant(n *neighbour) bool {
	for _, w := range d.wants.order {
		if n.view(w.model).hasSome(w.ref.Index) {
			return true
		}
	}
	return false
}
