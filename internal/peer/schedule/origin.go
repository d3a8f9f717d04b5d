package schedule

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A model's origin is where its weights enter the swarm: the operator's seeds, or a web server. Origins are spared wherever
// volunteers can do the work. This file says for which slices they may be asked.

// Origin says where a model was published.
type Origin int

// These constants are the places where a model can have been published.
const (
	// SeedOrigin means that the operator's seeds have the model.
	SeedOrigin Origin = iota
	// WebOrigin means that a web server has the model, and the seeds do not.
	WebOrigin
	// NoOrigin means that the model is on a web server which this node may not use, so only volunteers can supply it.
	NoOrigin
)

// originPolicy decides when a model's seed or web server may be asked for a slice, instead of a volunteer.
type originPolicy struct{ download *downloader }

func (o originPolicy) originOf(id manifest.ModelID) Origin {
	if o.download.Web == nil {
		return SeedOrigin
	}
	return o.download.Web.Origin(id)
}

// usesOrigin reports whether a connected seed or web server may be asked for a want.
func (o originPolicy) usesOrigin(n *neighbour, w *want) bool {
	if n.kind == webSource {
		return n.webModel == w.model && o.usesWeb(w)
	}
	return o.usesSeed(w, n.uplink)
}

// copiesForDonor reports whether a want is a repair or a donor's extra copy. An origin supplies only the swarm's first copy of those.
func (o originPolicy) copiesForDonor(w *want) bool {
	return w.class == wire.ClassRepair || (w.class == wire.ClassExtra && o.download.role == wire.Donor)
}

// hasOnlyOrigin reports whether a repair or a pull must count on its origin alone, whoever else claims to have the slice. That is so
// if it has stalled, and none of those has lately delivered anything. A seed then sends it even while it has new slices to send.
func (o originPolicy) hasOnlyOrigin(w *want) bool {
	d := o.download
	if !w.lastResort || w.awaited() || w.class == wire.ClassExtra {
		return false
	}
	delivers := func(n *neighbour) bool {
		return !n.isOrigin() && n.view(w.model).hasSome(w.ref.Index) && d.now.since(n.deliveredAt) < stuckS
	}
	return !slices.ContainsFunc(d.neighbours, delivers)
}

// usesSeed reports whether a seed with the given uplink may be asked for a want. A seed is the only way in
// for a new model, so it is spared wherever it would add little to the volunteers' uplinks.
func (o originPolicy) usesSeed(w *want, uplink float64) bool {
	d := o.download
	idleS := w.idleS(d.now)
	waitedEnough := w.class != wire.ClassExtra || idleS > abandonS
	inBackground := w.hasCaller() && !w.awaited()
	awaitsFirstLookup := w.search.lookups == 0 && idleS < firstRetryS
	holdersExpected := inBackground && awaitsFirstLookup && w.model.copies[w.ref.Index] > 0
	wouldDelayChat := w.class == wire.ClassExtra && d.turn.inProgress() && !w.onlyFills()
	switch {
	case o.originOf(w.ref.Model) != SeedOrigin:
		return false
	case d.SeedOnly, w.lastResort && waitedEnough:
		return true
	case w.relayedForOne(): // A relay asks the seed only if no volunteer has the slice, since the chat can ask the seed itself.
		return w.onlyAtOrigin() && w.nearby.Empty()
	case holdersExpected:
		return false // Do not ask the seed yet. A neighbour has the slice, and a tracker is about to name more holders.
	case o.copiesForDonor(w):
		return w.onlyAtOrigin()
	case wouldDelayChat:
		return false
	default:
		return w.uplinks < d.SeedFactor*cmp.Or(uplink, d.link.capacity())
	}
}

// usesWeb reports whether the web server of a want's model may be asked for it.
func (o originPolicy) usesWeb(w *want) bool {
	d := o.download
	// A pull wants many slices at once, and the last of them wait a long time without being stuck. So waiting alone does not
	// justify asking the web server.
	queued := !w.awaited() && w.supply >= w.chunkBytes && d.link.full()
	hasNoOtherSource := w.lastResort && !queued
	switch {
	case o.originOf(w.ref.Model) != WebOrigin:
		return false
	case d.now < w.model.web.withheldUntil[w.ref.Index]:
		return false
	case w.inTransit:
		return false // Do not ask the web server, since the neighbour that wished for the slice can ask it itself.
	case d.SeedOnly || hasNoOtherSource:
		return true
	case w.relayReason != notRelayed && !w.hasCaller():
		return false // Do not ask the web server, since the neighbours that wished for the slice can ask it themselves.
	case o.copiesForDonor(w):
		return w.onlyAtOrigin()
	case w.nearby.Empty():
		// No neighbour has any of the slice. Before the web server is asked, a lookup and a dial get a moment to find a volunteer
		// who has it.
		unstarted := w.have.Empty() && w.asked.Empty() && w.idleS(d.now) < firstRetryS
		knowsVolunteers := len(d.neighbours) > len(d.origins)
		mayBeHeld := w.search.reachable > 0 || (w.search.lookups == 0 && knowsVolunteers)
		return !(w.hasCaller() && unstarted && mayBeHeld)
	case !w.missing().Minus(w.nearby).Empty():
		return true // Ask the web server, because the neighbours have only a part of the slice.
	case w.awaited() && w.bytes(w.missing()) > w.uplinks*(d.downlinkS+slackS):
		return true // Ask the web server, because the uplinks of the slice's holders are so slow that they would hold the chat up.
	default:
		return d.webTrial.allows(d.now, d.link.bytes, d.wants.awaited > 0)
	}
}
