package placement

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// passedOn is how many of a slice's promised copies come from donors.
const passedOn = wire.Floor - 1

// A launch is what a round knows of the new slices: those that an origin has, and that have never had their promised copies.
// Until they have them, a model lasts only as long as its origin does. So first copies go before second and third ones, and
// those before surplus ones, on the donors' links as well as in the order of orders.
type launch struct {
	// unspread holds the models that have a new slice.
	unspread map[manifest.ModelID]bool
	// unsent holds the models that have a new slice which no volunteer has.
	unsent map[manifest.ModelID]bool
	// owed holds the copies that new slices still lack, charged to the donors that have them or are fetching them from an origin.
	owed ledger
	// fairS is how soon the average donor would have passed on one more first copy.
	fairS float64
	// anyBehind means that some donor would take much longer than that.
	anyBehind bool
}

func newLaunch() launch {
	return launch{unspread: make(map[manifest.ModelID]bool), unsent: make(map[manifest.ModelID]bool), owed: ledger{}}
}

func (r *round) isNew(s *index.Slice) bool { return r.pool.PeakCopies(s) < r.floor && r.x.Seeded(s) }

// spreadsFreely reports whether s is new, and no chats use its model. Chats would take the donors' uplinks, and bring their own.
func (r *round) spreadsFreely(s *index.Slice) bool {
	return r.isNew(s) && !s.InUse(r.now) && !r.Policy.Unpaced
}

// noteNew records s in the round's launch, if it is a new slice.
func (r *round) noteNew(s *index.Slice) {
	if !r.isNew(s) {
		return
	}
	r.launch.unspread[s.Ref().Model] = true
	if s.Volunteers(1) == 0 {
		r.launch.unsent[s.Ref().Model] = true
	}
	r.launch.owed.charge(r.x, s, int64(max(r.floor-len(s.Donors()), 0))*s.Bytes())
	for t := range r.pool.Tasks(s) {
		r.noteFirstCopy(t)
	}
}

// noteFirstCopy charges a task's donor with passing the slice on, if the task is to fetch it from an origin.
func (r *round) noteFirstCopy(t *index.Task) {
	if t.NeedsOrigin() {
		r.launch.owed[t.Donor] += float64(passedOn * t.Slice.Bytes())
	}
}

// yields reports whether a copy of s is a new slice's, and must leave the links to chats on its model or to that model's first copies.
func (r *round) yields(s *index.Slice) bool {
	if s.Staged() && r.stagedYields {
		return true
	}
	return r.isNew(s) && (s.InUse(r.now) || r.launch.unsent[s.Ref().Model])
}

// holdsBack reports whether a copy of s, at a level, is a surplus one that must wait until the rest of its model has spread.
// It does not wait while chats use the model, since those need the sources more.
func (r *round) holdsBack(s *index.Slice, level int) bool {
	return level >= r.floor && r.launch.unspread[s.Ref().Model] && !s.InUse(r.now)
}
