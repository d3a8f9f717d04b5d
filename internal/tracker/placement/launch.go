package placement

import (
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
)

// A launch is what a round knows of the new slices: those that an origin has, and that have never had their promised copies.
// Until they have them, a model lasts only as long as its origin does. So first copies go before second and third ones, and
// those before surplus ones, on the donors' links as well as in the order of orders.
type launch struct {
	// unspread holds the models that have a new slice.
	unspread map[manifest.ModelID]bool
	// unsent holds the models that have a new slice which no volunteer has.
	unsent map[manifest.ModelID]bool
	// owed counts, for each donor, the new slices that it alone has, or is fetching from an origin. It has to pass each of them on.
	owed map[*index.Peer]int
}

func newLaunch() launch {
	return launch{unspread: make(map[manifest.ModelID]bool), unsent: make(map[manifest.ModelID]bool), owed: make(map[*index.Peer]int)}
}

// noteNew records s in the round's launch, if it is a new slice.
func (r *round) noteNew(s *index.Slice) {
	if r.pool.PeakCopies(s) >= r.floor || !r.x.Seeded(s) {
		return
	}
	r.launch.unspread[s.Ref().Model] = true
	if s.Volunteers(1) == 0 {
		r.launch.unsent[s.Ref().Model] = true
	}
	if holders := s.Donors(); len(holders) == 1 {
		r.launch.owed[holders[0]]++
	}
	for t := range r.pool.Tasks(s) {
		if t.NeedsOrigin() {
			r.launch.owed[t.Donor]++
		}
	}
}

// yields reports whether a copy of s is a new slice's, and must leave the links to chats on its model or to that model's first copies.
func (r *round) yields(s *index.Slice) bool {
	isNew := r.pool.PeakCopies(s) < r.floor && r.x.Seeded(s)
	if s.Staged() && r.stagedYields {
		return true
	}
	return isNew && (s.InUse(r.now) || r.launch.unsent[s.Ref().Model])
}

// holdsBack reports whether a copy of s, at a level, is a surplus one that must wait until the rest of its model has spread.
// It does not wait while chats use the model, since those need the sources more.
func (r *round) holdsBack(s *index.Slice, level int) bool {
	return level >= r.floor && r.launch.unspread[s.Ref().Model] && !s.InUse(r.now)
}

// firstCopyWorth returns a donor's weight in the draw for a first copy. The other copies have to come through its uplink, so
// the draw all but goes to the donor that would have passed the slice on soonest. But its downlink may be slow whatever its
// uplink, so one that owes a good share of the model of s is the last resort.
func (r *round) firstCopyWorth(t *taker, s *index.Slice) float64 {
	const sharpness = 4
	const few = 2
	const shares = 8
	i := slices.IndexFunc(r.x.Models(), func(m *index.Model) bool { return len(m.Slices) > 0 && m.Slices[0].Ref().Model == s.Ref().Model })
	if r.launch.owed[t.Peer] >= few+len(r.x.Models()[i].Slices)/shares {
		return 0
	}
	return math.Pow(r.x.Uplink(t.Peer)/float64(1+r.launch.owed[t.Peer]), sharpness)
}

// firstCopySlots returns how many more first copies than the usual few a donor may have on order. That is as many as it could pass on
// while they wait at the origin. Otherwise the few fast donors would always be busy, and most first copies would go to slow ones.
// A donor only claims its speed, so it gets none while it holds a fetch up.
func (r *round) firstCopySlots(p *index.Peer) int {
	const limit = 16
	if slices.ContainsFunc(p.Tasks(), (*index.Task).Slow) {
		return 0
	}
	sliceBytes := float64(max(r.catalog.sliceBytes(), 1))
	return int(min(index.PaceSpan.Seconds()*float64(p.UpBytesPerS)/sliceBytes, limit))
}
