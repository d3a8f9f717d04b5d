package schedule

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A root is a donor to which a seed pushes slices. Its claim of a fast uplink only gets it tried. It stays a root while the seed
// sees it take its slices in time, and does not have to send them again to chats that got nothing from it.

const (
	// droppedRootS is how long a network whose root has failed is dealt no more.
	droppedRootS = 600.0
	// rootSpanS is the time over which a root's slices, and the repeats of them, are averaged.
	rootSpanS = 5.0
)

type root struct {
	donor *neighbour
	// stripe lists the slices of one model that have been dealt to the donor, and have not left the seed yet.
	stripe []manifest.Ref
	// owedS is for how long the root has kept the seed waiting since it last took a whole slice.
	owedS float64
	// grown means that the stripe has slices of which the donor has not been told.
	grown bool
	// dealt measures the slices that the root is given, and repeated the chunks of those that stalled chats then got from the seed.
	dealt, repeated rateMeter
}

// roots is a seed's set of roots. It has at most one for each network, since identities cost nothing.
type roots struct {
	*state
	upload *uploader
	all    []*root
	// droppedAt says when each network's root failed, if that was lately.
	droppedAt map[netip.Prefix]instant
	// uplinks is the sum of the roots' uplinks, and stripeBytes is the size of all their stripes.
	uplinks, stripeBytes float64
}

// review drops the roots that have failed, and takes on new ones if any are wanted. It returns the slices that must be dealt again.
func (rs *roots) review(elapsedS float64, wanted bool) (returned []manifest.Ref) {
	link := &rs.upload.link
	minUplink := fastShare * max(link.rate(), link.estimate())
	qualifies := func(n *neighbour) bool {
		isOpenDonor := n.peer.Role == wire.Donor && n.peer.Reach == wire.ReachDialable && !n.noHelp
		return wanted && isOpenDonor && n.uplink >= minUplink
	}
	rs.uplinks = 0
	rs.stripeBytes = 0
	rs.all = slices.DeleteFunc(rs.all, func(r *root) bool {
		failed := rs.judge(r, elapsedS)
		if failed {
			rs.droppedAt[r.donor.network] = rs.now
		}
		if failed || r.donor.gone || (len(r.stripe) == 0 && !qualifies(r.donor)) {
			returned = append(returned, r.stripe...)
			r.donor.root = nil
			return true
		}
		for _, ref := range r.stripe {
			rs.stripeBytes += rs.bytesOf(ref)
		}
		rs.uplinks += r.donor.uplink
		return false
	})

	maps.DeleteFunc(rs.droppedAt, func(_ netip.Prefix, at instant) bool { return rs.now.since(at) > droppedRootS })
	for _, n := range rs.neighbours {
		if n.root != nil || !qualifies(n) || rs.droppedAt[n.network] != 0 {
			continue
		}
		if !slices.ContainsFunc(rs.all, func(r *root) bool { return r.donor.network == n.network }) {
			n.root = &root{donor: n, dealt: rateMeter{spanS: rootSpanS}, repeated: rateMeter{spanS: rootSpanS}}
			rs.all = append(rs.all, n.root)
			rs.uplinks += n.uplink
		}
	}
	return returned
}

// judge takes the slices that have left the seed off a root's stripe, and reports whether the root has failed.
func (rs *roots) judge(r *root, elapsedS float64) (failed bool) {
	u := rs.upload
	n := r.donor
	asks := slices.ContainsFunc(n.queue, func(q queued) bool { return n.isDealt(q.Ref) })
	waitsForSeed := asks && len(n.unwritten) == 0 && !u.backedUp(n)
	if len(r.stripe) > 0 && !waitsForSeed {
		r.owedS += min(elapsedS, recentS) // A longer gap is a pause of the seed's own.
	}
	r.stripe = slices.DeleteFunc(r.stripe, func(ref manifest.Ref) bool {
		left := u.leftOf(ref.Model).has(ref.Index)
		if record := u.records[ref]; left && record != nil && record.root == r {
			r.owedS = 0
		}
		return left
	})
	slowToTake := len(r.stripe) > 0 && r.owedS > rs.StalledS+2*rs.bytesOf(r.stripe[0])/u.link.rate()
	slowToPassOn := r.repeated.rate(rs.now) > r.dealt.rate(rs.now)/2+rs.chunkBytes
	return slowToTake || slowToPassOn
}

// give adds a slice to the stripe of the root that has lately been dealt least for its uplink. It reports false if none can take it.
// A claim counts for no more than the seed's own uplink, so that one liar is not dealt everything.
func (rs *roots) give(ref manifest.Ref) bool {
	bytes := rs.bytesOf(ref)
	rate := rs.upload.link.rate()
	load := func(r *root) float64 {
		return (r.dealt.rate(rs.now) + bytes/rootSpanS) / min(r.donor.uplink, rate)
	}
	var best *root
	for _, r := range rs.all {
		hasRoom := len(r.stripe) == 0 || (r.stripe[0].Model == ref.Model && len(r.stripe) < wire.MaxAsks)
		if hasRoom && (best == nil || load(r) < load(best)) {
			best = r
		}
	}
	if best == nil {
		return false
	}
	best.stripe = append(best.stripe, ref)
	best.grown = true
	best.dealt.add(rs.now, bytes)
	rs.stripeBytes += bytes
	return true
}

// sendStripes tells each root of its stripe, in a wish, if that has grown.
func (rs *roots) sendStripes() {
	for _, r := range rs.all {
		if !r.grown {
			continue
		}
		r.grown = false
		wish := &wire.Wish{Model: r.stripe[0].Model}
		for _, ref := range r.stripe {
			wish.Needed = append(wish.Needed, ref.Index)
		}
		rs.Effects.Send(r.donor.peer.ID, wish)
	}
}

// isDealt reports whether a neighbour is a root that has a slice in its stripe.
func (n *neighbour) isDealt(ref manifest.Ref) bool {
	return n.root != nil && slices.Contains(n.root.stripe, ref)
}

// hasFailed reports whether a chat has stalled on a slice, although any root that it was pushed to has had the time to pass it on.
func (rs *roots) hasFailed(q *queued) bool {
	return q.Stalled && rs.now.since(q.record.pushedAt) > rs.StalledS
}

// noteSent records a batch that a seed is sending, if it is for a root or makes up for one.
func (rs *roots) noteSent(n *neighbour, q *queued, bytes float64) {
	if n.isDealt(q.Ref) {
		q.record.root = n.root
		q.record.pushedAt = rs.now
	} else if q.record.root != nil && rs.hasFailed(q) {
		q.record.root.repeated.add(rs.now, bytes)
	}
}
