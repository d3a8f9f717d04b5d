package schedule

import (
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// havesPerWakeUp is how many neighbours are told in one wake-up which slices this node has (in a Have message).
	havesPerWakeUp = 3
	// haveAgeing is the urgency that a neighbour gains for each second that it waits for a Have message, so that all are told in the end.
	haveAgeing = 8
)

// gossip tells neighbours which slices this node has, in Have messages, and asks them to do the same. A neighbour that has asked is a follower.
//
// A Have message invites asks. It is piggybacked on other traffic where possible. By itself it is sent only to followers that
// would be served if they asked, the most urgent first. In a crowd, telling everyone everything would cost more messages than the chunks do.
type gossip struct {
	*state
	wants  *wantList
	upload *uploader
	// nextSend is when Have messages may next be sent by themselves.
	nextSend instant
	// allToldAt is when every neighbour that subscribes to this node's list of slices was last found to be up to date.
	allToldAt instant
	// wishersToldAt is when tellWishers last looked for news.
	wishersToldAt instant
}

// follow asks every neighbour to announce its slices of the models that this node is fetching, and to stop for all other models.
func (g *gossip) follow(urgencyS float64) {
	for _, w := range g.wants.order {
		w.model.neededAt = g.now
	}
	for _, m := range g.models {
		fetching := m.guessing || g.now.since(m.neededAt) < g.StalledS
		following := fetching && !g.SeedOnly
		if following == m.following {
			continue
		}
		m.following = following
		for _, n := range g.neighbours {
			g.followAt(n, m, urgencyS)
		}
	}
}

// followAt tells one volunteer to start or stop announcing its slices of a model to this node, unless it has been told that
// already.
func (g *gossip) followAt(n *neighbour, m *model, urgencyS float64) {
	v := n.view(m)
	wasFollowing := v != nil && v.following
	if !n.isOrigin() && m.following != wasFollowing {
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

// receiveHave records which slices and chunks a neighbour says that it has.
func (g *gossip) receiveHave(n *neighbour, have *wire.Have) {
	m := g.model(have.Model)
	involvesOrigin := n.isOrigin() || g.role == wire.Seed
	if m == nil || involvesOrigin {
		return
	}
	v := n.viewOrNew(m)
	for _, index := range have.Whole {
		if m.contains(index) {
			v.gain(index)
		}
	}
	for _, part := range have.Parts {
		if m.contains(part.Index) {
			v.gainPart(part)
		}
	}
}

// retract notes that this node has lost a slice, so that the slice is announced again if it comes back.
func (g *gossip) retract(m *model, index uint32) {
	for _, n := range g.neighbours {
		if v := n.view(m); v != nil {
			v.told.remove(index)
		}
	}
}

// announce sends Have messages by themselves, within the rate limit. It returns when it should be called again.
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

// tellWishers tells each neighbour of new chunks of the slices that it has asked this node to pass on, every QuickTickS. It can ask
// for none before it hears of them, so the usual wait for a Have would be added to each of its stops. It returns when it should be called again.
func (g *gossip) tellWishers() instant {
	if !slices.ContainsFunc(g.models, func(m *model) bool { return m.changedAt > g.wishersToldAt }) {
		return never
	}
	if due := g.wishersToldAt.plus(g.QuickTickS + g.cpu.graceS()); g.now < due {
		return due
	}
	g.wishersToldAt = g.now
	for _, n := range g.neighbours {
		for _, v := range n.views {
			if v.hasNews() && g.hasNeededNews(v) {
				g.tell(n, v)
			}
		}
	}
	return never
}

// hasNeededNews reports whether a slice that a neighbour's current wish needs has grown since the neighbour was last told.
func (g *gossip) hasNeededNews(v *view) bool {
	if v.wish == nil || !g.isCurrent(v.wishedAt) {
		return false
	}
	m := v.model
	return slices.ContainsFunc(v.wish.Needed, func(index uint32) bool {
		if w := g.wants.byRef[m.ref(index)]; w != nil {
			return w.gainedAt > v.toldAt
		}
		return m.contains(index) && m.held.has(index) && !v.told.has(index)
	})
}

// mostUrgent returns the most urgent of the neighbours that subscribe to this node's list of slices and are not up to date, or nil
// if all are.
func (g *gossip) mostUrgent() (best *neighbour, bestView *view, bestS float64) {
	for _, n := range g.neighbours {
		for _, v := range n.views {
			if !v.hasNews() {
				continue
			}
			urgencyS := n.urgencyS + g.now.since(max(n.urgencyAt, v.toldAt))*haveAgeing
			// This neighbour has chunks queued for it, so the news of this node's slices can go along with its next upload.
			if len(n.queue) > 0 {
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

// hasNews reports whether a neighbour follows a model, and has not been told of this node's latest chunks.
func (v *view) hasNews() bool { return v.followed && v.model.changedAt > v.toldAt }

// piggyback sends Have messages along with other traffic that is going to a neighbour, at most once in two ticks.
func (g *gossip) piggyback(n *neighbour) {
	for _, v := range n.views {
		if v.hasNews() && g.now.since(v.toldAt) > 2*(g.TickS+g.cpu.graceS()) {
			g.tell(n, v)
		}
	}
}

// tell sends a neighbour Have messages for the slices that it has not been told of. It reports whether it sent any.
// It includes those that the neighbour has announced itself, because nobody announces the loss of a slice.
func (g *gossip) tell(n *neighbour, v *view) bool {
	m := v.model
	var whole []uint32
	for index := range m.held.minus(v.told) {
		whole = append(whole, index)
		v.told.add(index)
	}
	parts := g.newParts(v)
	v.toldAt = g.now
	some := len(whole)+len(parts) > 0
	for more := some; more; more = len(whole)+len(parts) > 0 {
		have := &wire.Have{Model: m.id}
		have.Parts, parts = split(parts, wire.MaxAsks)
		have.Whole, whole = split(whole, wire.MaxWhole)
		g.sendHave(n, have)
	}
	return some
}

// sendHave adds this node's uplink and load to a Have message, and sends it.
func (g *gossip) sendHave(n *neighbour, have *wire.Have) {
	have.UpBytesPerS, have.Load = g.upload.link.report()
	n.loadReport.upBytesPerS = have.UpBytesPerS
	n.loadReport.load = have.Load
	n.loadReport.told = true
	g.Effects.Send(n.peer.ID, have)
}

// newParts returns the unfinished slices that have grown since a neighbour was last told, and, with no chunks, those that were given up.
// A slice that is relayed from memory never becomes whole, so if it were not withdrawn, the neighbour would remember it for ever.
func (g *gossip) newParts(v *view) []wire.Part {
	m := v.model
	parts := make([]wire.Part, 0, 32) // This stays on the stack, so that the list is allocated once, at its final size.
	for index := range v.toldPart.minus(m.wanted) {
		v.toldPart.remove(index)
		if !m.held.has(index) {
			parts = append(parts, wire.Part{Index: index})
		}
	}
	for _, w := range g.wants.order {
		hasGrown := w.gainedAt > v.toldAt && w.opened
		isNews := hasGrown && w.model == m && !v.holds.has(w.ref.Index)
		if isNews {
			v.toldPart.add(w.ref.Index)
			parts = append(parts, wire.Part{Index: w.ref.Index, Chunks: w.have})
		}
	}
	return append([]wire.Part(nil), parts...)
}

func split[T any](list []T, limit int) (head, rest []T) {
	limit = min(limit, len(list))
	return list[:limit], list[limit:]
}
