package schedule

import (
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// havesPerWakeUp messages are sent for one wake-up.
	havesPerWakeUp = 3
	// haveAgeing is the urgency that a follower gains for each second without news, so that all are told in the end.
	haveAgeing = 8
)

// gossip keeps neighbours told of what this node has, and has them do the same.
//
// News is an invitation to ask. It rides along with other messages, and is sent by itself only
// to those who would be served if they took it up, the most urgent first. In a crowd, telling
// everyone everything would cost more messages than the chunks do.
type gossip struct {
	*state
	wants     *wantList
	upload    *uploader
	nextSend  instant // when news may next be sent by itself
	allToldAt instant // when there last was nobody left to tell
}

// follow has every neighbour report on the models that are wanted, and on no others.
func (g *gossip) follow(urgencyS float64) {
	for _, w := range g.wants.order {
		w.model.neededAt = g.now
	}
	for _, m := range g.models {
		following := !g.SeedOnly && (m.guessing || g.now.since(m.neededAt) < g.StalledS)
		if following == m.following {
			continue
		}
		m.following = following
		for _, n := range g.neighbours {
			g.followAt(n, m, urgencyS)
		}
	}
}

func (g *gossip) followAt(n *neighbour, m *model, urgencyS float64) {
	if v := n.view(m); !n.isOrigin() && m.following != (v != nil && v.following) {
		n.viewOrNew(m).following = m.following
		g.Effects.Send(n.peer.ID, &wire.Follow{Model: m.id, Stop: !m.following, UrgencyMs: int(1000 * urgencyS)})
	}
}

func (g *gossip) receiveFollow(n *neighbour, f *wire.Follow) {
	m := g.model(f.Model)
	if m == nil {
		return
	}
	v := n.viewOrNew(m)
	v.followed = !f.Stop
	if v.followed {
		g.tell(n, v)
	}
}

// receiveHave takes a neighbour's news.
func (g *gossip) receiveHave(n *neighbour, news *wire.Have) {
	m := g.model(news.Model)
	if m == nil || n.isOrigin() || g.role == wire.Seed {
		return
	}
	v := n.viewOrNew(m)
	for _, index := range news.Whole {
		if m.contains(index) {
			v.gain(index)
		}
	}
	for _, part := range news.Parts {
		if m.contains(part.Index) {
			v.gainPart(part)
		}
	}
}

// retract notes that a slice is lost, so that it is news again if it comes back.
func (g *gossip) retract(m *model, index uint32) {
	for _, n := range g.neighbours {
		if v := n.view(m); v != nil {
			v.told.remove(index)
		}
	}
}

// announce sends news by itself, and returns when it next has some to send.
func (g *gossip) announce() instant {
	if !slices.ContainsFunc(g.models, func(m *model) bool { return m.changedAt > g.allToldAt }) {
		return never
	}
	if g.now < g.nextSend {
		return g.nextSend
	}

	g.nextSend = g.now.plus(havesPerWakeUp/g.HavesPerS + g.cpu.graceS())
	cutoffS := g.upload.cutoffS()
	for sent := 0; sent < havesPerWakeUp; {
		n, v, urgencyS := g.mostUrgent()
		if n == nil {
			g.allToldAt = g.now
			return never
		}
		if urgencyS < cutoffS {
			break
		}
		if g.tell(n, v) {
			sent++
		}
	}
	return g.nextSend
}

// mostUrgent returns the follower that most needs news.
func (g *gossip) mostUrgent() (best *neighbour, bestView *view, bestS float64) {
	for _, n := range g.neighbours {
		for _, v := range n.views {
			if !v.stale() {
				continue
			}
			urgencyS := n.urgencyS + g.now.since(max(n.urgencyAt, v.toldAt))*haveAgeing
			if len(n.queue) > 0 { // it will hear in passing
				urgencyS = -math.MaxFloat64
			}
			if best == nil || urgencyS > bestS {
				best = n
				bestView = v
				bestS = urgencyS
			}
		}
	}
	return best, bestView, bestS
}

func (v *view) stale() bool { return v.followed && v.model.changedAt > v.toldAt }

// piggyback adds news to a message that is going to a neighbour anyway, at most every other beat.
func (g *gossip) piggyback(n *neighbour) {
	for _, v := range n.views {
		if v.stale() && g.now.since(v.toldAt) > 2*(g.TickS+g.cpu.graceS()) {
			g.tell(n, v)
		}
	}
}

// tell sends a neighbour what it has not heard of the slices that it lacks, and reports whether there was any.
func (g *gossip) tell(n *neighbour, v *view) bool {
	m := v.model
	whole := slices.Collect(members(len(m.held), 0, func(w int) uint64 { return m.held[w] &^ v.told[w] &^ v.holds[w] }))
	for _, index := range whole {
		v.told.add(index)
	}
	parts := g.newParts(v)
	v.toldAt = g.now
	some := len(whole)+len(parts) > 0
	for len(whole)+len(parts) > 0 {
		news := &wire.Have{Model: m.id}
		news.Parts, parts = split(parts, wire.MaxAsks)
		news.Whole, whole = split(whole, wire.MaxWhole)
		news.UpBytesPerS, news.Load = g.upload.link.report()
		g.Effects.Send(n.peer.ID, news)
	}
	return some
}

// newParts returns the unfinished slices that have grown since a neighbour was last told, and those that have been given up.
// A slice that is passed on from memory never becomes whole, so without the latter the neighbour's view would fill with them.
func (g *gossip) newParts(v *view) (parts []wire.Part) {
	m := v.model
	for index := range members(len(m.held), 0, func(w int) uint64 { return v.toldPart[w] &^ m.wanted[w] }) {
		v.toldPart.remove(index)
		if !m.held.has(index) {
			parts = append(parts, wire.Part{Index: index})
		}
	}
	for _, w := range g.wants.order {
		if w.model == m && w.opened && w.gainedAt > v.toldAt && !v.holds.has(w.ref.Index) {
			v.toldPart.add(w.ref.Index)
			parts = append(parts, wire.Part{Index: w.ref.Index, Chunks: w.have})
		}
	}
	return parts
}

func split[T any](list []T, most int) (head, rest []T) {
	most = min(most, len(list))
	return list[:most], list[most:]
}
