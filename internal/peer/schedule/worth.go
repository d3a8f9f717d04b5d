package schedule

import "github.com/kestrel-commons/kestrel/internal/wire"

// One rule decides every ask whose bytes may turn out to be of no use: it is made when its worth is at least its price.
// Both are in units of the time that the downlink needs for those bytes.
//
// The worth is the wait that the ask is expected to save. For a popular slice, a slice of the fill or a drafted one, that comes from
// the chance that the engine will use it. For a late chunk that is moved to another source, it comes from how much sooner the wait would end.
// The price is the wait that the ask is expected to cause: to this node's own chat, whose chunks share the downlink with it,
// and to other chats that need the same source. journal/guessing.md has the trials.

// worth returns the worth of asking for some bytes that are expected to save the chat savedS.
func (l *downlink) worth(savedS, bytes float64) float64 { return savedS * l.capacity() / bytes }

// worth returns the worth of fetching a slice on a guess. A right guess saves the slice's own time in the downlink.
// If a reply needs the slice, it also saves a stop of the engine, which is worth stopWorth.
func (c chances) worth(stopWorth float64) float64 { return c.inTurn + c.inReply*stopWorth }

// worth returns the worth of guessing a slice that is not drafted. Nobody knows how long a reply will be, so once one has begun,
// any use within the horizon counts. But a prompt, or a reply beside other chats, looks no further than a typical reply,
// since it would guess at uplinks that others need.
func (g *guesses) worth(c chances) float64 {
	if g.forecast.replying && g.alone {
		c.inReply += c.ever - c.inTurn
		c.inTurn = c.ever
	}
	return c.worth(g.stopWorth)
}

// prompting reports whether a turn is under way, and has not written a token yet.
func (t *turn) prompting() bool { return t.inProgress() && !t.replying() }

// waitsForOrigin reports whether a prompt is later than its neighbours, and is held up by slices that have yet to leave their origin.
// No volunteer can shorten that wait, and it can never be made up. So the chat fetches for its reply meanwhile, as urgently as for
// its prompt and at any volunteer. See journal/first-copies.md.
func (p *prefetcher) waitsForOrigin() bool {
	t := &p.download.turn
	return p.now.since(t.atOriginAt) < resurveyS && t.prompting() && t.finalLateS() >= p.market.meanClaimS
}

// linkPrice returns the price of this node's own downlink. Between turns it is free. During a turn, a part of a guess that is
// asked for in a gap arrives together with the chunks that the chat awaits next.
func (p *prefetcher) linkPrice() float64 {
	if p.download.turn.inProgress() {
		return p.TurnPrice
	}
	return 0
}

// price returns the least worth at which a source is asked for bytes that may be of no use.
func (p *prefetcher) price(n *neighbour) float64 {
	if !n.isOrigin() && p.waitsForOrigin() {
		return p.HeldUpPrice
	}
	if p.isSpare(n) {
		return p.linkPrice()
	}
	return p.linkPrice() + p.ContendedPrice
}

// watchRivals notes when a neighbour's chat last stated an urgency.
func (p *prefetcher) watchRivals() {
	for _, n := range p.neighbours {
		if n.peer.Role == wire.Chatter && n.urgencyS > 0 {
			p.rivalSeenAt = max(p.rivalSeenAt, n.urgencyAt)
		}
	}
}

// isSpare reports whether no other chat seems to need a source's uplink.
//
// A source serves guesses last, and may seem idle, but each batch that is on its way holds up the next miss of some reply. So any
// chat nearby has a claim on an origin, which alone has the rarest slices.
//
// A source that is not asked sends no updates, so its load counts only if this node's chat has fetched lately, and its
// queueing only if it has delivered lately. Where no other chat is known, as much of the load as this node receives is taken for its own.
func (p *prefetcher) isSpare(n *neighbour) bool {
	lately := func(at instant) bool { return p.now.since(at) < evidenceS }
	claimed := n.isOrigin() && lately(p.rivalSeenAt)
	othersLoad := n.load
	if isSending := p.now.since(n.deliveredAt) < recentS; isSending && !lately(p.rivalSeenAt) {
		othersLoad -= p.download.link.recent.rate(p.now) / p.uplinkOf(n)
	}
	loaded := othersLoad > p.SpareLoad && lately(p.download.progressAt[wire.ClassDemand])
	contended := n.keepsAsksWaiting() && lately(n.deliveredAt)
	return !claimed && !loaded && !contended
}
