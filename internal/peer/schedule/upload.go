package schedule

import (
	"maps"
	"math"
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// maxQueue bounds the asks that one neighbour may have standing here, and maxUnacked the chunks that it may leave unacknowledged.
	maxQueue   = 256
	maxUnacked = 512
	// issueMemoryS after it was last sent, a slice counts as new again: those who got it may have left.
	issueMemoryS = 120.0
)

// requester is a neighbour as one to upload to.
type requester struct {
	queue    []queued // by class, then oldest first
	waiting  instant  // since its last batch, or since it began to ask
	batch    int      // the most that it takes at once
	full     bool
	supplies bool

	hashed   manifest.Ref // the last slice whose hashes it was sent
	hashedAt instant

	flights  []*flight // oldest first
	landed   instant   // when the last of them did
	sent     uint64    // chunks in all flights
	acked    uint64    // chunks in those that have landed
	reported uint64    // by its last receipt
	unsent   uint64    // counted as sent, but could not be read
	share    *share
}

type queued struct {
	wire.Ask
	at    instant
	issue *issue // if the slice is scarce
}

// issue is what has lately been sent of a scarce slice.
type issue struct {
	sent     [wire.MaxHolders]manifest.ChunkSet // at least once, at least twice, ...
	to       []wire.Peer                        // the latest
	spread   manifest.ChunkSet
	spreadAt instant
	first    *neighbour // the chat that asked first
	at       instant
}

// least returns those of some chunks that have been sent least, and how often.
func (is *issue) least(chunks manifest.ChunkSet) (least manifest.ChunkSet, times int) {
	for ; is != nil && times < len(is.sent); times++ {
		if rest := chunks.Minus(is.sent[times]); !rest.Empty() {
			return rest, times
		}
	}
	return chunks, times
}

// share is the least part of the uplink that a network, or a kind of copying, is guaranteed.
type share struct {
	due    float64 // it goes first once the uplink has sent this many bytes in all
	active instant
	held   meter // bytes times the seconds for which they were in the window
}

// heavy reports whether a network has lately had more than HeavyShare of the window. Requesters are ranked on
// their own word, and identities are free, so it then gives way to chats from other networks, whatever it claims.
func (u *uploader) heavy(n *neighbour) bool {
	return n.share.held.rate(u.now) > u.HeavyShare*u.link.held.rate(u.now)
}

// rank orders by tier, and within a tier by value. The higher goes first.
type rank struct {
	tier  int
	value float64
}

func (r rank) beats(other rank) bool {
	return r.tier > other.tier || (r.tier == other.tier && r.value > other.value)
}

// uploader decides whom to serve next.
type uploader struct {
	*state
	wants      *wantList
	link       uplink
	requesters []*neighbour // have asks queued here
	issues     map[manifest.Ref]*issue
	shares     map[netip.Prefix]*share
	copying    [classes]share
	backlogged bool
	servedS    float64
	networks   int     // that are waiting
	bytes      float64 // ever sent
	sending    func(n *neighbour, a wire.Ask, bytes float64)
}

func (u *uploader) requested(n *neighbour, r *wire.Request) {
	n.batch, n.reported = max(1, r.Batch), r.Received
	n.full = r.Full
	u.link.land(n, r.Full)
	for _, cancel := range r.Cancels {
		n.withdraw(cancel.Ref, cancel.Chunks)
	}
	for _, a := range r.Asks {
		if a.Chunks.Empty() {
			u.reclass(n, a)
		} else {
			u.enqueue(n, a)
		}
	}
	slices.SortStableFunc(n.queue, func(a, b queued) int { return int(a.Class) - int(b.Class) })
}

func (n *neighbour) withdraw(ref manifest.Ref, chunks manifest.ChunkSet) {
	for i := range n.queue {
		if q := &n.queue[i]; q.Ref == ref {
			q.Chunks = q.Chunks.Minus(chunks)
		}
	}
	n.queue = slices.DeleteFunc(n.queue, func(q queued) bool { return q.Chunks.Empty() })
}

func (u *uploader) reclass(n *neighbour, a wire.Ask) {
	for i := range n.queue {
		if n.queue[i].Ref == a.Ref {
			n.queue[i].Class, n.queue[i].Spread = a.Class, a.Spread
		}
	}
}

func (u *uploader) enqueue(n *neighbour, a wire.Ask) {
	if lacking := a.Chunks.Minus(u.holding(a.Ref)); !lacking.Empty() {
		u.Effects.Send(n.peer.ID, &wire.Refuse{Ref: a.Ref, Chunks: lacking})
		a.Chunks = a.Chunks.Minus(lacking)
	}
	if a.Chunks.Empty() {
		return
	}
	if len(n.queue) >= maxQueue {
		u.Effects.Send(n.peer.ID, &wire.Refuse{Ref: a.Ref, Chunks: a.Chunks, Busy: true})
		return
	}
	if !slices.Contains(u.requesters, n) {
		n.waiting = u.now
		u.requesters = append(u.requesters, n)
	}
	q := queued{Ask: a, at: u.now}
	if !u.SeedOnly && (u.role == wire.Seed || a.Holders <= u.PeerScarce && u.PeerScarce > 0) {
		q.issue = u.issues[a.Ref]
		if q.issue == nil {
			q.issue = &issue{at: u.now}
			u.issues[a.Ref] = q.issue
		}
		if is := q.issue; is.first == nil && !n.private && a.Class == wire.ClassDemand && a.Holders == 0 {
			is.first = n
		}
	}
	if is := q.issue; u.SuperSeed && u.role == wire.Seed && is != nil && is.first != n && u.now.since(is.spreadAt) < u.ReferS {
		if again := a.Chunks.Intersect(is.spread); !again.Empty() {
			u.Effects.Send(n.peer.ID, &wire.Refuse{Ref: a.Ref, Chunks: again, Busy: true, Sent: is.spread, Others: slices.Clone(is.to)})
			q.Chunks = q.Chunks.Minus(again)
			if q.Chunks.Empty() {
				return
			}
		}
	}
	n.queue = append(n.queue, q)
	u.activate(n, a)
}

// shareOf returns the share that an ask is served from, and its size.
func (u *uploader) shareOf(n *neighbour, class wire.Class) (*share, float64) {
	switch class {
	case wire.ClassRepair:
		return &u.copying[class], u.RepairShare
	case wire.ClassExtra:
		return &u.copying[class], u.ExtraShare
	}
	return n.share, u.FairShare / float64(max(u.networks, 1))
}

// activate starts the clock of a share that has not been waited on lately.
func (u *uploader) activate(n *neighbour, a wire.Ask) {
	n.share = u.shares[n.network]
	if n.share == nil {
		n.share = &share{held: meter{spanS: u.HeavySpanS}}
		u.shares[n.network] = n.share
	}
	s, size := u.shareOf(n, a.Class)
	if u.now.since(s.active) > u.StaleAskS {
		s.due = u.bytes + u.chunkBytes/size
	}
	s.active = u.now
}

// holding returns the chunks of a slice that this node can serve.
func (u *uploader) holding(ref manifest.Ref) manifest.ChunkSet {
	if w := u.wants.byRef[ref]; w != nil {
		return w.have
	}
	if u.modelOf(ref) != nil && u.Facts.Has(ref) {
		return manifest.ChunkRange(0, u.Facts.Slice(ref).Chunks())
	}
	return manifest.ChunkSet{}
}

// serve sends batches, each for the ask that ranks first, while the uplink has room. It returns when it next will.
func (u *uploader) serve() instant {
	u.backlogged = false
	for {
		u.requesters = slices.DeleteFunc(u.requesters, func(n *neighbour) bool { return len(n.queue) == 0 })
		if len(u.requesters) == 0 {
			return never
		}
		if !u.link.open() {
			u.backlogged = slices.ContainsFunc(u.requesters, func(n *neighbour) bool { return n.queue[0].Class != wire.ClassExtra })
			if u.link.paced <= u.now {
				return never
			}
			return u.link.paced
		}
		n, i := u.next()
		if n == nil {
			return never
		}
		u.upload(n, i)
	}
}

// next returns the ask that ranks first of those whose requesters may be sent more, if any.
func (u *uploader) next() (best *neighbour, bestAsk int) {
	var bestRank rank
	lightS, heavyS := math.Inf(1), 0.0
	for _, n := range u.requesters {
		switch {
		case u.heavy(n):
			heavyS = max(heavyS, n.urgencyS)
		case n.queue[0].Class == wire.ClassDemand && !u.backedUp(n):
			lightS = min(lightS, n.urgencyS)
		}
	}
	lightWaits := heavyS > lightS+u.HeavyGapS
	for _, n := range u.requesters {
		if u.backedUp(n) || (lightWaits && u.heavy(n) && n.share.due > u.bytes) {
			continue
		}
		for i := range n.queue {
			if i > 0 && n.queue[i].issue == nil && !n.queue[i].Spread {
				continue
			}
			if r := u.rank(n, &n.queue[i]); best == nil || r.beats(bestRank) {
				best, bestAsk, bestRank = n, i, r
			}
		}
	}
	return best, bestAsk
}

// backedUp reports whether a requester has left too much unacknowledged to be sent more.
func (u *uploader) backedUp(n *neighbour) bool {
	return n.sent-n.acked >= maxUnacked || (len(n.flights) > 0 && u.now.since(n.flights[0].at) > unackedS)
}

// rank orders asks by these rules, the first that tells them apart deciding.
func (u *uploader) rank(n *neighbour, q *queued) rank {
	s, _ := u.shareOf(n, q.Class)
	if s.due <= u.bytes {
		return rank{10, u.now.since(n.waiting)}
	}
	if q.Class == wire.ClassExtra {
		return rank{-2, u.now.since(n.waiting)}
	}
	if q.issue != nil && q.Class != wire.ClassRepair {
		_, times := q.issue.least(q.Chunks)
		copies := max(times, q.Holders)
		pioneer := q.issue.first == n
		if u.SeedOrder > 0 {
			value := n.urgencyS + u.now.since(n.urgencyAt) + u.SpreaderS*math.Log2(1+n.uplink/u.ordinary())
			if q.Class != wire.ClassDemand && q.issue.first == nil {
				value -= 30
			}
			switch {
			case u.SeedOrder == 3 && pioneer && u.Pioneer > 0:
				return rank{0, value + 2*u.ScarceS}
			case u.SeedOrder == 3 && copies < 2:
				return rank{0, value + float64(2-copies)*u.ScarceS}
			case u.SeedOrder == 3:
			case u.Pioneer == 2 && pioneer:
				return rank{9, 0}
			case copies == 0:
				return rank{8, value}
			case u.Pioneer == 1 && pioneer:
				return rank{7, 0}
			case copies < u.ScarceCopies && u.SeedOrder == 2:
				return rank{8, value}
			case copies < u.ScarceCopies:
				return rank{5, value}
			}
		}
		switch {
		case u.SeedOrder == 3:
		case u.Pioneer == 2 && pioneer:
			return rank{9, 0}
		case copies == 0:
			return rank{8, n.uplink}
		case u.Pioneer == 1 && pioneer:
			return rank{7, 0}
		case copies < u.ScarceCopies:
			return rank{6 - copies, n.uplink}
		}
	}
	if q.Spread {
		return rank{0, max(n.urgencyS, u.servedS) + u.SpreadBonusS}
	}
	if q.Class == wire.ClassDemand {
		return rank{0, n.urgencyS + u.now.since(n.urgencyAt) + u.DemandBonusS}
	}
	return rank{0, n.urgencyS + u.now.since(n.urgencyAt)}
}

// cutoffS returns the urgency that an ask needs to be served soon.
func (u *uploader) cutoffS() float64 {
	cutoffS := math.Inf(-1)
	for _, n := range u.requesters {
		if len(n.queue) > 0 && n.queue[0].Class != wire.ClassExtra {
			cutoffS = max(cutoffS, n.urgencyS)
		}
	}
	return cutoffS
}

// upload sends one batch of an ask.
func (u *uploader) upload(n *neighbour, i int) {
	q := n.queue[i]
	a, m := q.Ask, u.modelOf(q.Ref)
	if len(u.wants.order) == 0 {
		u.chunkBytes = m.chunkBytes
	}
	a.Chunks, _ = q.issue.least(a.Chunks)
	a.Chunks = take(a.Chunks, 0, min(u.batchFor(u.link.peak, m.chunkBytes), n.batch))
	n.withdraw(a.Ref, a.Chunks)

	// Asks made before the hashes arrived all wish for them.
	a.Hashes = a.Hashes && (n.hashed != a.Ref || u.now.since(n.hashedAt) > 1)
	if a.Hashes {
		n.hashed, n.hashedAt = a.Ref, u.now
	}
	slice := u.Facts.Slice(a.Ref)
	bytes := float64(a.Chunks.Len()) * float64(slice.Bytes) / float64(slice.Chunks())
	s, size := u.shareOf(n, a.Class)
	s.due = u.bytes + bytes/size
	u.bytes += bytes
	if !a.Spread && a.Class == wire.ClassDemand {
		u.servedS += (n.urgencyS - u.servedS) / 8
	}
	n.sent += uint64(a.Chunks.Len())
	n.waiting = u.now
	u.link.launch(n, a.Chunks.Len(), bytes)
	if q.issue != nil {
		q.issue.record(u.now, n, a.Chunks)
		if n.uplink*(1-n.load) > u.link.peak/2 {
			q.issue.spread, q.issue.spreadAt = q.issue.spread.Union(a.Chunks), u.now
		}
	}
	u.sending(n, a, bytes)
	u.Effects.Upload(n.peer.ID, a, int(1000*u.now.since(q.at)))
}

func (is *issue) record(now instant, n *neighbour, chunks manifest.ChunkSet) {
	is.at = now
	if n.private {
		return // it passes nothing on
	}
	to := n.peer
	for times, sent := range is.sent {
		is.sent[times], chunks = sent.Union(chunks), sent.Intersect(chunks)
	}
	if !slices.ContainsFunc(is.to, func(p wire.Peer) bool { return p.ID == to.ID }) {
		is.to = append(is.to[max(0, len(is.to)+1-wire.MaxOthers):], to)
	}
}

// tend counts the networks that are waiting. At a seed, it sends those who have waited long to the peers that it did serve.
func (u *uploader) tend() {
	u.networks = 0
	for _, n := range u.requesters {
		for _, q := range n.queue {
			s, _ := u.shareOf(n, q.Class)
			if s == n.share && s.active != u.now {
				u.networks++
			}
			s.active = u.now
		}
	}
	maps.DeleteFunc(u.shares, func(_ netip.Prefix, s *share) bool { return u.now.since(s.active) > issueMemoryS })
	maps.DeleteFunc(u.issues, func(_ manifest.Ref, is *issue) bool { return u.now.since(is.at) > issueMemoryS })
	if u.role != wire.Seed || u.SeedOnly {
		return
	}
	for _, n := range u.requesters {
		n.queue = slices.DeleteFunc(n.queue, func(q queued) bool {
			if u.now.since(max(q.at, n.waiting)) < u.ReferS {
				return false
			}
			u.Effects.Send(n.peer.ID, &wire.Refuse{Ref: q.Ref, Chunks: q.Chunks, Busy: true, Sent: q.issue.sent[0], Others: slices.Clone(q.issue.to)})
			return true
		})
	}
}

// forget drops what a neighbour that has gone asked for.
func (u *uploader) forget(n *neighbour) {
	u.link.forget(n)
	u.requesters = without(u.requesters, n)
}
