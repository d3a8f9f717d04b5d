package schedule

import (
	"maps"
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A first copy is a chunk that only a seed can supply. A crowd can be no quicker than those leave it, and needs nearly all of them.
// If the latest chat chose what the seed sends, a few fast downlinks would run ahead through the layers, and late chats would take
// repeats, while everybody else waited. So a crowd gets its first copies before any repeat, and in the order of the layers.
// journal/first-copies.md has the measurements.

// crowdNetworks is how many networks must wait for a model's first copies to be a crowd. A network that has had more than its share
// among that many waits for its own turn, so that the few which can be throttled together cannot take the whole uplink instead.
const crowdNetworks = 8

// crowds says, for each model, when each network's chats last asked a seed for a slice that no volunteer had.
type crowds map[manifest.ModelID]map[netip.Prefix]instant

func (c crowds) expire(now instant) {
	for _, networks := range c {
		maps.DeleteFunc(networks, func(_ netip.Prefix, at instant) bool { return now.since(at) > stuckS })
	}
}

// noteUnsupplied records a new ask at a seed, if it is a chat's and that finds no supply elsewhere. If the slice's receivers have had
// the time to pass it on, they have left, lied or are out of reach, so it counts as unsent again.
func (u *uploader) noteUnsupplied(n *neighbour, q *queued) {
	if !n.chatsFor(q.Ask) || q.ElsewhereBytesPerS > 0 {
		return
	}
	if u.now.since(q.record.sentAt) > u.StalledS {
		*q.record = sentRecord{sentAt: u.now}
	}
	if u.crowds[q.Ref.Model] == nil {
		u.crowds[q.Ref.Model] = map[netip.Prefix]instant{}
	}
	if isPull := n.ownClaimS() <= 0; q.unsent() && !isPull {
		u.crowds[q.Ref.Model][n.network] = u.now
	}
}

// isFirstCopy reports whether an ask at a seed is for chunks that only it can supply. A slice that it has not begun to send may have
// left it before a restart, or left another seed, so there it takes the requester's word.
func (q *queued) isFirstCopy() bool {
	return q.record != nil && q.unsent() && (q.ElsewhereBytesPerS == 0 || !q.record.sent.Empty())
}

// forCrowd returns what a seed sends when it is a chat's turn. If a crowd waits for that chat's model, it is a first copy from the
// earliest layer, for whichever of some requesters can best pass it on. A starving chat keeps its turn.
func (u *uploader) forCrowd(turn choice, among []*neighbour, limits throttle) choice {
	if turn.rank.tier != tierChat || turn.requester.starvationS > 0 {
		return turn
	}
	id := turn.queued().Ref.Model
	if turn.queued().Class == wire.ClassRepair || len(u.crowds[id]) < crowdNetworks {
		return turn
	}
	// Donors' copies keep the link full of first copies whenever chats ask for none. But with a hot set, hardly any would be used.
	allAreNeeded := u.firstLayerHasLeft(u.model(id))
	var best choice
	for _, n := range among {
		asks := u.eligibleAsks(n)
		for i := range asks {
			q := &asks[i]
			isNeeded := q.Class != wire.ClassRepair && (q.Class != wire.ClassExtra || allAreNeeded)
			if !isNeeded || q.Ref.Model != id || !q.isFirstCopy() {
				continue
			}
			earliness := -u.Facts.Layer(q.Ref)
			if mayBeBest := best.requester == nil || earliness >= best.rank.tier; mayBeBest && u.mayTakeTurn(n, limits) {
				best.improve(choice{n, i, rank{earliness, u.scarcityS(n, q) + u.reachS(n)}})
			}
		}
	}
	if best.requester == nil {
		return turn
	}
	best.rank = turn.rank
	return best
}

// reachS returns the bonus of a requester that every peer can dial, which is that of four times the uplink.
func (u *uploader) reachS(n *neighbour) float64 {
	if n.peer.Reach == wire.ReachDialable {
		return 2 * u.SpreaderS
	}
	return 0
}

// firstLayerHasLeft reports whether a seed has sent most of the experts of a model's first layer.
func (u *uploader) firstLayerHasLeft(m *model) bool {
	left := u.leftOf(m.id)
	first := m.forecast.firstExpert
	var experts, sent int
	for i := first; m.contains(i) && u.Facts.Layer(m.ref(i)) == u.Facts.Layer(m.ref(first)); i++ {
		experts++
		if left.has(i) {
			sent++
		}
	}
	return 2*sent > experts
}

// mayTakeTurn reports whether a requester may be sent a first copy in another's turn.
func (u *uploader) mayTakeTurn(n *neighbour, limits throttle) bool {
	_, throttled := u.throttledClaim(limits, n)
	isReady := !throttled && !u.backedUp(n) && u.link.takesMore(n)
	return isReady && !n.private && crowdNetworks*u.shares.fraction(u.heavierShare(n)) < 1
}
