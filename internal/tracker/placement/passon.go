package placement

import (
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
)

// A new slice's second and third copies come through the uplinks of the donors that have it. So a model has spread when the donor with
// the most to pass on, for its speed, has finished. The rules here keep that work in proportion to the uplinks.
// See journal/passing-on.md.

// A ledger says how many bytes each donor has to send.
type ledger map[*index.Peer]float64

// charge divides bytes among the donors that have s, in proportion to their uplinks.
func (l ledger) charge(x *index.Index, s *index.Slice, bytes int64) {
	var uplinks float64
	for _, p := range s.Donors() {
		uplinks += x.Uplink(p)
	}
	for _, p := range s.Donors() {
		l[p] += float64(bytes) * x.Uplink(p) / uplinks
	}
}

// measureDebts works out how soon the average donor would have passed on one more first copy, if all shared the work fairly.
func (r *round) measureDebts() {
	// An uplink that nothing has filled is taken to be fast. Otherwise it might never get enough work to show that.
	const neverFullWeight = 16
	var owedBytes, upBytesPerS, measured, neverFull float64
	for i := range r.takers.all {
		switch t := &r.takers.all[i]; {
		case t.roomBytes < r.catalog.sliceBytes() || r.dawdles(t):
		case t.UpBytesPerS == 0:
			neverFull++
		default:
			measured++
			owedBytes += r.launch.owed[t.Peer]
			upBytesPerS += float64(t.UpBytesPerS)
		}
	}
	if measured > 0 {
		shareBytes := owedBytes / (measured + neverFullWeight*neverFull)
		r.launch.fairS = r.passOnS(shareBytes, upBytesPerS/measured)
	}
	for i := range r.takers.all {
		r.launch.anyBehind = r.launch.anyBehind || r.isBehind(&r.takers.all[i])
	}
}

// passOnS returns how long an uplink needs for what it owes, and then for one more slice's copies.
func (r *round) passOnS(owedBytes, upBytesPerS float64) float64 {
	return (owedBytes + float64(passedOn*r.catalog.sliceBytes())) / upBytesPerS
}

// mayPickAndChoose reports whether s needs its first copy, and can wait for a good donor because its origin has enough other orders.
func (r *round) mayPickAndChoose(s *index.Slice) bool {
	return r.spreadsFreely(s) && s.Volunteers(1) == 0 && r.window.keepsBusy(r.pool.Origin(s, !r.x.OnSeed(s)))
}

// isBehind reports whether t has more than its share of new slices to pass on.
func (r *round) isBehind(t *taker) bool {
	const slack = 1.25
	return t.UpBytesPerS > 0 && r.passOnS(r.launch.owed[t.Peer], float64(t.UpBytesPerS)) > max(index.PaceSpan.Seconds(), slack*r.launch.fairS)
}

// wouldHoard reports whether t owes a good share of the model of s, and would get the first copies for which others are passed over.
// One boast of a huge uplink makes all the other donors seem behind.
func (r *round) wouldHoard(t *taker, s *index.Slice) bool {
	_, tooMany := r.owedSlices(t, s)
	return tooMany && r.launch.anyBehind
}

// dawdles reports whether t has had orders, and finished none, for much longer than a holder needs to pass a slice on.
func (r *round) dawdles(t *taker) bool {
	return t.OwingFor(r.now).Seconds() > 2*max(index.PaceSpan.Seconds(), r.launch.fairS)
}

// wouldHoldUp reports whether t is the last resort for s, because the spread of a model ends with its slowest copy.
func (r *round) wouldHoldUp(t *taker, s *index.Slice) bool { return r.dawdles(t) && r.spreadsFreely(s) }

// firstCopyWorth returns a donor's weight in the draw for a first copy. The other copies have to come through its uplink, so
// the draw all but goes to the donor that would have passed the slice on soonest. But its downlink may be slow whatever its
// uplink, so one that owes a good share of the model of s is the last resort.
func (r *round) firstCopyWorth(t *taker, s *index.Slice) float64 {
	const sharpness = 4
	owedSlices, tooMany := r.owedSlices(t, s)
	if tooMany {
		return 0
	}
	return math.Pow(r.x.Uplink(t.Peer)/(1+owedSlices), sharpness)
}

// owedSlices returns about how many new slices t has to pass on, and whether that is a good share of the model of s.
func (r *round) owedSlices(t *taker, s *index.Slice) (count float64, tooMany bool) {
	const few = 2
	const shares = 8
	i := slices.IndexFunc(r.x.Models(), func(m *index.Model) bool { return len(m.Slices) > 0 && m.Slices[0].Ref().Model == s.Ref().Model })
	m := r.x.Models()[i]
	count = r.launch.owed[t.Peer] / passedOn / float64(m.Bytes) * float64(len(m.Slices))
	return count, math.Round(count) >= float64(few+len(m.Slices)/shares)
}

// firstCopySlots returns how many more first copies than the usual few a donor may have on order. That is as many as it could pass on
// while they wait at the origin. Otherwise the few fast donors would always be busy, and most first copies would go to slow ones.
// A donor only claims its speed, so these grow with the slices that it has, and it gets none while it holds a fetch up.
func (r *round) firstCopySlots(p *index.Peer) int {
	const atFirst = 2
	const limit = 16
	if slices.ContainsFunc(p.Tasks(), (*index.Task).Slow) {
		return 0
	}
	sliceBytes := float64(max(r.catalog.sliceBytes(), 1))
	return int(min(index.PaceSpan.Seconds()*float64(p.UpBytesPerS)/sliceBytes, float64(atFirst+p.Claims()), limit))
}
