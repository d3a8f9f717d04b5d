package schedule

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Requesters are ranked by a score in seconds: how long the swarm has kept
// their chat waiting, adjusted by these.
const (
	// maxUrgencyS bounds what a requester gains by lying.
	maxUrgencyS = 120.0
	// demandBonusS puts a slice that an engine waits for before a likely one.
	demandBonusS = 2.0
	// aging is the score gained for each second without a batch, so that
	// nobody starves.
	aging = 3.0
	// repairShare of the uplink is reserved for slices with too few copies.
	repairShare = 0.25
	// aboveAll is more than any chat can score.
	aboveAll = 1e6
)

const (
	// maxQueue bounds the asks that one neighbour may have standing here.
	maxQueue = 256
	// A neighbour gets nothing more while it has this many chunks
	// unacknowledged, or one for this long.
	maxUnacked = 512
	unackedS   = 2.0
	// lossyFlights keep a lossy connection busy; more would only wait in its socket.
	lossyFlights = 2
	// A seed has at most a round trip and receiverS of a downlink in flight to it.
	receiverS = 0.2
	// maxBatchBytes bounds the memory that one upload takes.
	maxBatchBytes = 2 << 20
)

// requester is a neighbour as one to upload to.
type requester struct {
	queue    []queued // by class, then oldest first
	waiting  instant  // since its last batch, or since it began to ask
	urgencyS float64
	batch    int // the most that it takes at once
	lossy    bool
	bulk     bool  // it is fetching much at once
	served   meter // chunks, kept by a seed
	held     meter // seconds of the whole window
	hog      bool

	hashed   manifest.Ref // the last slice whose hashes it was sent
	hashedAt instant

	flights  []*flight // oldest first
	landed   instant   // when the last of them did
	sent     uint64    // chunks in all flights
	acked    uint64    // chunks in those that have landed
	reported uint64    // by its last receipt
	unsent   uint64    // counted as sent, but could not be read
}

type queued struct {
	wire.Ask
	at instant
}

func (s *Scheduler) requested(n *neighbour, r *wire.Request) {
	n.batch = cmp.Or(r.Batch, mostBatch)
	n.bulk, n.downBytesPerS = r.Batch == 0, r.DownBytesPerS
	n.reported, n.upBytesPerS = r.Received, r.UpBytesPerS
	s.up.land(s.now, n, r.Full)
	n.urgencyS = min(float64(r.UrgencyMs)/1000, maxUrgencyS)
	for _, cancel := range r.Cancels {
		n.withdraw(cancel.Ref, cancel.Chunks)
	}
	for _, a := range r.Asks {
		s.enqueue(n, a)
	}
}

func (n *neighbour) withdraw(ref manifest.Ref, chunks manifest.ChunkSet) {
	for i := range n.queue {
		if q := &n.queue[i]; q.Ref == ref {
			q.Chunks = q.Chunks.Minus(chunks)
		}
	}
	n.queue = slices.DeleteFunc(n.queue, func(q queued) bool { return q.Chunks.Empty() })
}

func (s *Scheduler) enqueue(n *neighbour, a wire.Ask) {
	if lacking := a.Chunks.Minus(s.holding(a.Ref)); !lacking.Empty() {
		s.Effects.Send(n.peer.ID, &wire.Refuse{Ref: a.Ref, Chunks: lacking})
		a.Chunks = a.Chunks.Minus(lacking)
	}
	if a.Chunks.Empty() {
		return
	}
	if len(n.queue) >= maxQueue {
		s.Effects.Send(n.peer.ID, &wire.Refuse{Ref: a.Ref, Chunks: a.Chunks, Busy: true})
		return
	}
	if len(n.queue) == 0 {
		n.waiting = s.now
		if !slices.Contains(s.requesters, n) {
			s.requesters = append(s.requesters, n)
		}
	}
	for _, v := range n.views {
		v.quietS = 0
	}
	if s.rations() {
		s.audition(n, a)
	}
	at := len(n.queue)
	for at > 0 && n.queue[at-1].Class > a.Class {
		at--
	}
	n.queue = slices.Insert(n.queue, at, queued{a, s.now})
}

// holding returns the chunks of a slice that this node can serve.
func (s *Scheduler) holding(ref manifest.Ref) manifest.ChunkSet {
	if w := s.wants.byRef[ref]; w != nil {
		return w.have
	}
	if s.modelOf(ref) != nil && s.Facts.Has(ref) {
		return s.allChunks(ref)
	}
	return manifest.ChunkSet{}
}

// serve sends batches, each to the requester that ranks first, while the
// uplink's window has room.
func (s *Scheduler) serve() {
	for {
		s.requesters = slices.DeleteFunc(s.requesters, func(n *neighbour) bool { return len(n.queue) == 0 })
		if len(s.requesters) == 0 || !s.up.open(s.now) {
			return
		}
		n := s.nextServed()
		if n == nil {
			return
		}
		s.upload(n)
	}
}

// nextServed returns the requester that ranks first of those that may be sent more, if any.
func (s *Scheduler) nextServed() (best *neighbour) {
	bestScore, walledS, only := math.Inf(-1), s.walledBonus(), s.crowdedOut()
	heavyWait := slices.ContainsFunc(s.requesters, s.displacesHeavy)
	for _, n := range s.requesters {
		if (only != nil && n != only) || (heavyWait && s.heavy(n)) || s.backedUp(n) {
			continue
		}
		score := s.score(n)
		if n.walled() {
			score += walledS
		}
		if s.yields(n) {
			score -= hogS
		}
		if score > bestScore {
			best, bestScore = n, score
		}
	}
	return best
}

// backedUp reports whether a requester has all in flight that it can use.
func (s *Scheduler) backedUp(n *neighbour) bool {
	unacked, down := float64(n.sent-n.acked), s.downlinkOf(n)
	switch {
	case unacked >= maxUnacked, len(n.flights) > 0 && s.since(n.flights[0].at) > unackedS:
		return true
	case n.lossy && len(n.flights) >= lossyFlights:
		return true
	default:
		return s.rations() && down > 0 && len(n.flights) > 1 && unacked > down*(s.up.tripS(n)+receiverS)
	}
}

// score ranks a requester by its first ask.
func (s *Scheduler) score(n *neighbour) float64 {
	first := n.queue[0]
	if s.rations() {
		return s.rationScore(n, first.Ask)
	}
	score := aging*s.since(n.waiting) + s.scarceBonusS(n, first.Ask)
	switch first.Class {
	case wire.ClassDemand:
		return score + n.urgencyS + demandBonusS
	case wire.ClassPrefetch:
		return score + n.urgencyS
	case wire.ClassRepair:
		if s.repairsBelow(repairShare) {
			return score + aboveAll
		}
		return score
	default:
		return score/100 - 2*maxUrgencyS
	}
}

func (s *Scheduler) repairsBelow(share float64) bool {
	return s.repairs.rate(s.now, gaugeSpanS) < share*s.up.rate(s.now)
}

// upload sends one batch of a requester's first ask.
func (s *Scheduler) upload(n *neighbour) {
	a, heldS := n.queue[0].Ask, s.since(n.queue[0].at)
	s.chunkBytes = s.models[a.Ref.Model].chunkBytes
	most := min(s.up.batch(), n.batch, max(1, maxBatchBytes/s.chunkBytes))
	if n.downBytesPerS > 0 {
		most = min(most, batchFor(s.downlinkOf(n)))
	}
	if n.lossy {
		most = 1
	}
	a.Chunks, _ = s.ration.least(a)
	a.Chunks = take(a.Chunks, 0, most)
	n.withdraw(a.Ref, a.Chunks)

	// Asks made before the hashes arrived all wish for them.
	if a.Hashes = a.Hashes && (n.hashed != a.Ref || s.since(n.hashedAt) > 1); a.Hashes {
		n.hashed, n.hashedAt = a.Ref, s.now
	}
	count := a.Chunks.Len()
	n.sent += uint64(count)
	n.waiting = s.now
	f := s.up.launch(s.now, n, count, s.weigh(n, count), copying(a.Class))
	if !s.leads(n, a) {
		f.payer = n.subnet
	}
	switch a.Class {
	case wire.ClassDemand, wire.ClassPrefetch:
		if n.peer.Role == wire.Chatter { // what donors take from each other earns nothing
			s.servedS += (n.urgencyS - s.servedS) / 16
			if st := s.models[a.Ref.Model].stake; st != nil {
				st.earned += count
			}
		}
	case wire.ClassRepair:
		s.repairs.add(s.now, gaugeSpanS, float64(count))
	case wire.ClassExtra:
	}
	if s.rations() || s.scarce(a.Ref) {
		s.recordSent(n, a)
	}
	s.tellInPassing(n)
	s.Effects.Upload(n.peer.ID, a, int(1000*heldS))
}

// SetLossy says whether lost packets, and no full link, limit the connection to a neighbour. Its slowness then says
// nothing about the uplink, which it takes many such connections to fill: its flights do not count against the window.
func (s *Scheduler) SetLossy(to wire.PeerID, lossy bool) {
	if n := s.byID[to]; n != nil {
		if n.lossy = lossy; lossy {
			s.up.forget(s.now, n)
		}
	}
}

// Unsent reports that chunks ordered by Upload could not be read.
func (s *Scheduler) Unsent(to wire.PeerID, ref manifest.Ref, chunks manifest.ChunkSet) {
	if n := s.byID[to]; n != nil {
		n.unsent += uint64(chunks.Len())
		s.up.land(s.now, n, true)
		s.Effects.Send(to, &wire.Refuse{Ref: ref, Chunks: chunks})
	}
}
