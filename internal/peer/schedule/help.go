package schedule

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// maxTransitChunks bounds what a node whose disk is full keeps in memory for others: 128 MiB of ordinary chunks.
	maxTransitChunks = 512
	// A slice in memory makes way for another when it has gone unasked for transitS.
	transitS = 1.5
	// minFanOut is how often a chatter must be able to pass each chunk on to count as a helper during its own turn.
	minFanOut = 1.5
	// abandonS without a chunk either way ends a favour.
	abandonS = 30.0
	// forgivenShare of its uplink is written off a helper's debt, or one that was unlucky would never help again.
	// Strangers who take nothing can so make it download twice that share, and no more.
	forgivenShare = 0.03
	// A helper owes this many bytes sent for each that it fetches. A relay is often overtaken by the chat's own sources.
	relayCost  = 0.5
	spreadCost = 2.0
	// wishLifetimes is how many times WishS a wish stands.
	wishLifetimes = 3
)

// relayReason says why a node fetches a slice for others.
type relayReason uint8

const (
	notRelayed   relayReason = iota
	relayForOne              // one neighbour cannot get it fast enough by itself
	relayForMany             // several want it, so each chunk fetched is sent on more than once
)

// helper puts an idle uplink to use. It fetches what neighbours wish for, and serves it as it comes.
//
// Whatever it fetches comes out of the crowd's share, so it keeps an account of that against what it sends.
type helper struct {
	*state
	download *downloader
	link     *uplink

	debt          float64    // bytes
	fetched       float64    // bytes ever, for others alone
	mostUrgent    wishSender // the latest of the neighbours that wish for something which this node is fetching
	underSupplied int        // neighbours whose downlinks the swarm is not filling
	wishedAt      instant    // when the last wish came
	updatedAt     instant
	relays        int // as of then
	votes         map[manifest.Ref]votes
}

// votes counts the neighbours that wish for a slice.
type votes struct {
	needed, likely int
	had            manifest.ChunkSet // by all of them
	mostUrgent     wishSender
}

// wishSender says where a wish came from, and how late its sender claims to be.
type wishSender struct {
	network  netip.Prefix
	urgencyS float64
}

// moreUrgent returns whichever of two origins claims to be later. The zero origin is before any other.
func (o wishSender) moreUrgent(other wishSender) wishSender {
	if !o.network.IsValid() || other.urgencyS > o.urgencyS {
		return other
	}
	return o
}

func (h *helper) receiveWish(n *neighbour, wish *wire.Wish) {
	m := h.model(wish.Model)
	if m == nil || h.role == wire.Seed || h.NoHelp {
		return
	}
	v := n.viewOrNew(m)
	v.wish = wish
	v.wishedAt = h.now
	h.wishedAt = h.now
	if len(wish.Needed) > 0 || h.now.since(h.updatedAt) > h.QuickTickS {
		h.updateRelays()
	}
}

func (h *helper) isCurrent(wishedAt instant) bool {
	return h.now.since(wishedAt) < wishLifetimes*h.WishS
}

// active reports whether there are wishes to look at, or favours to end.
func (h *helper) active() bool { return h.isCurrent(h.wishedAt) || h.relays > 0 }

func (h *helper) uplink() float64 { return cmp.Or(h.link.estimate(), h.typicalRate()) }

// claim returns what the node claims of its sources when its own chat is so late. A chunk that an idle uplink
// will pass on several times is worth more to the crowd than the same chunk sent to the latest of its chats.
//
// If the claim repeats a neighbour's, that neighbour's network is its sponsor. Uploaders hold the sponsor
// to account, so a wish buys no more of an uplink than the same claim would if it were made there directly.
func (h *helper) claim(ownS float64) (urgencyS float64, sponsor wire.Sponsor) {
	if !h.active() {
		return ownS, 0
	}
	idle := h.uplink() - h.link.recent.rate(h.now)
	fanOut := min(float64(h.underSupplied), idle/max(h.download.link.recent.rate(h.now), h.typicalRate()))
	if h.download.turn.inProgress() && fanOut < minFanOut {
		return ownS, 0
	}
	bonusS := h.SpreaderS * math.Log2(max(fanOut, 1))
	if h.mostUrgent.urgencyS <= ownS {
		return ownS + bonusS, 0
	}
	return h.mostUrgent.urgencyS + bonusS, wire.SponsorOf(h.mostUrgent.network)
}

// repay books bytes that were sent to a chat.
func (h *helper) repay(bytes float64) { h.debt = max(0, h.debt-bytes) }

// borrow books bytes that were fetched as a favour.
func (h *helper) borrow(w *want, bytes float64) {
	cost := relayCost
	if w.relayReason == relayForMany {
		cost = spreadCost
	}
	h.debt += cost * bytes
	if w.onlyForOthers() {
		h.fetched += bytes
	}
}

// updateRelays ends the favours that nobody needs any more, and begins as many as the uplink can put to use.
func (h *helper) updateRelays() {
	d := h.download
	h.repay(forgivenShare * h.uplink() * h.now.since(h.updatedAt))
	h.updatedAt = h.now
	wished := h.countVotes()
	openBytes := h.reviewRelays()
	room := func() bool {
		return openBytes < h.uplink()*h.WishS && h.debt/spreadCost+openBytes < h.uplink()*h.RelayCreditS
	}
	if !room() || h.link.load() > h.BusyLoad {
		return
	}
	for _, ref := range h.worthFetching(wished) {
		m := h.modelOf(ref)
		slice := h.Facts.Slice(ref)
		transit := !m.wanted.has(ref.Index) && !h.Facts.Fits(int64(openBytes)+int64(slice.Bytes))
		if !room() || (transit && !h.makeTransitRoom(slice.Chunks())) {
			return
		}
		w := d.open(m, ref.Index)
		w.relayReason = relayForMany
		w.inTransit = transit
		w.fetchedFor = h.votes[ref].mostUrgent.network
		h.mostUrgent = h.mostUrgent.moreUrgent(h.votes[ref].mostUrgent)
		if v := h.votes[ref]; v.needed == 1 && v.likely == 0 {
			w.relayReason = relayForOne
			w.skipped = v.had
		}
		d.classify(w)
		d.nextPlan = h.now
		w.surveyedAt = 0
		openBytes += w.bytes(w.missing())
		h.relays++
	}
}

// countVotes counts the neighbours' wishes, and returns the missing slices that they are for.
func (h *helper) countVotes() (refs []manifest.Ref) {
	clear(h.votes)
	h.underSupplied = 0
	count := func(v *view, indexes []uint32, vote votes) {
		for _, index := range indexes {
			if m := v.model; m.contains(index) && !m.held.has(index) && !v.holds.has(index) {
				sum, seen := h.votes[m.ref(index)]
				if !seen {
					refs = append(refs, m.ref(index))
					sum.had = v.parts[index]
				}
				h.votes[m.ref(index)] = votes{
					needed:     sum.needed + vote.needed,
					likely:     sum.likely + vote.likely,
					had:        sum.had.Intersect(v.parts[index]),
					mostUrgent: sum.mostUrgent.moreUrgent(vote.mostUrgent),
				}
			}
		}
	}
	for _, n := range h.neighbours {
		for _, v := range n.views {
			if v.wish != nil && h.isCurrent(v.wishedAt) {
				origin := wishSender{n.network, float64(v.wish.UrgencyMs) / 1000}
				h.underSupplied += min(len(v.wish.Likely), 1)
				count(v, v.wish.Needed, votes{needed: 1, mostUrgent: origin})
				count(v, v.wish.Likely, votes{likely: 1, mostUrgent: origin})
			}
		}
	}
	return refs
}

// reviewRelays ends the favours that have lapsed, finds the latest neighbour that this node is fetching for,
// and returns the bytes still to come of those that are moving.
func (h *helper) reviewRelays() (openBytes float64) {
	h.relays = 0
	h.mostUrgent = wishSender{}
	for _, w := range slices.Backward(h.download.wants.order) {
		v, wished := h.votes[w.ref]
		h.mostUrgent = h.mostUrgent.moreUrgent(v.mostUrgent)
		if w.relayedForOne() {
			w.skipped = v.had
		}
		switch idleS := h.now.since(w.lastUsed()); {
		case w.relayReason == notRelayed:
		case idleS > abandonS || (!wished && !w.missing().Empty()):
			w.relayReason = notRelayed
			h.download.classify(w)
		default:
			h.relays++
			if idleS < h.StalledS {
				openBytes += w.bytes(w.missing().Minus(w.skipped))
			}
		}
	}
	return openBytes
}

func (w *want) lastUsed() instant { return max(w.beganAt, w.gainedAt, w.servedAt) }

// worthFetching returns the wished slices that this node should take on: those that are needed
// first, and then those that the most neighbours want and the fewest have.
func (h *helper) worthFetching(wished []manifest.Ref) []manifest.Ref {
	type choice struct {
		ref  manifest.Ref
		rank rank
	}
	var choices []choice
	for _, ref := range wished {
		if v := h.votes[ref]; h.isWorthFetching(ref, v) {
			gain := float64(v.needed+v.likely) / float64(1+int(h.modelOf(ref).copies[ref.Index]))
			choices = append(choices, choice{ref, rank{min(v.needed, 1), gain * (1 + h.download.shuffle(ref.Index))}})
		}
	}
	slices.SortFunc(choices, func(a, b choice) int {
		return cmp.Or(cmp.Compare(b.rank.tier, a.rank.tier), cmp.Compare(b.rank.value, a.rank.value))
	})
	refs := wished[:len(choices)]
	for i, c := range choices {
		refs[i] = c.ref
	}
	return refs
}

// isWorthFetching reports whether a slice has the votes, and would not get in the way of this node's own chat.
func (h *helper) isWorthFetching(ref manifest.Ref, v votes) bool {
	d := h.download
	m := h.modelOf(ref)
	switch w := d.wants.byRef[ref]; {
	case v.needed == 0 && v.likely < h.SpreadWishes:
		return false
	case w != nil:
		return w.relayReason == notRelayed
	case !d.turn.inProgress() || m.sure.has(ref.Index):
		return true
	default:
		return !d.link.full() && (v.needed > 0 || m.likely.has(ref.Index))
	}
}

// isFinished reports whether a slice in memory has done its work.
func (h *helper) isFinished(w *want) bool {
	return w.missing().Minus(w.skipped).Empty() && h.now.since(w.lastUsed()) > transitS
}

// makeTransitRoom drops the least lately used slices from memory until more chunks fit, and reports whether they do.
func (h *helper) makeTransitRoom(chunks int) bool {
	for {
		held := chunks
		var oldest *want
		for _, w := range h.download.wants.order {
			if !w.inTransit {
				continue
			}
			held += w.all.Len()
			if h.isFinished(w) && (oldest == nil || w.lastUsed() < oldest.lastUsed()) {
				oldest = w
			}
		}
		if held <= maxTransitChunks || oldest == nil {
			return held <= maxTransitChunks
		}
		h.download.drop(oldest)
	}
}
