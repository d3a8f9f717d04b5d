package placement

import (
	"cmp"
	"math"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
)

// Where no copy can be moved and the repairs only just fit, the last room must not be left with donors that hold the needy slices
// already. So each repair goes to the donor whose room is of least use to the others (journal/room-without-trust.md).
const (
	// outlookSlack is how many times the missing copies must fit in the usable room, for repairs to go to the quickest donors instead.
	outlookSlack = 1.5
	// outlookSharpness is the power to which a donor's share of room is raised, to give its weight.
	outlookSharpness = 16
	// outlookPatience is how many times a busy donor must outweigh an idle one, for a repair to wait for it.
	outlookPatience = 100
	// maxOutlookWait is for how long on end repairs wait for such donors, which may be strangers that are slow on purpose.
	maxOutlookWait = 10 * time.Second
)

// An outlook says how much use each donor's room can be to the slices that have lost copies, beyond those on order. The zero value
// prefers no donor.
type outlook struct {
	// shortBytes is the size of those slices, and barredBytes that of the ones which a donor has or is fetching.
	shortBytes  int64
	barredBytes map[*index.Peer]int64
	// patient means that a repair may wait for a busy donor.
	patient bool
}

// lookAhead gives the round an outlook, if it needs one.
func (r *round) lookAhead() {
	if r.floor == 0 {
		return
	}
	since := cmp.Or(r.outlookSince, r.now)
	r.outlookSince = time.Time{}
	if !r.Policy.KeepsSurplus || r.unorderedBytes == 0 {
		return
	}
	r.outlook.barredBytes = make(map[*index.Peer]int64)
	for _, queue := range r.needs[:r.floor*heats] {
		for _, s := range queue {
			r.countInOutlook(s, 1)
		}
	}
	var usableBytes int64
	for _, t := range r.takers.all {
		usableBytes += min(max(t.roomBytes, 0), r.outlook.shortBytes-r.outlook.barredBytes[t.Peer])
	}
	if float64(usableBytes) >= outlookSlack*float64(r.unorderedBytes) {
		r.outlook = outlook{}
		return
	}
	r.outlookSince = since
	r.outlook.patient = r.now.Sub(since) < maxOutlookWait
}

// countInOutlook adds s to the round's outlook, or takes it off, if it lacks a lost copy that is not on order.
func (r *round) countInOutlook(s *index.Slice, change int64) {
	o := &r.outlook
	if o.barredBytes == nil || !r.lostCopy(s) || r.pool.Copies(s)+r.pool.Incoming(s) >= r.floor {
		return
	}
	o.shortBytes += change * s.Bytes()
	for _, p := range s.Donors() {
		o.barredBytes[p] += change * s.Bytes()
	}
	for t := range r.pool.Tasks(s) {
		o.barredBytes[t.Donor] += change * s.Bytes()
	}
}

// weight returns a factor of t's weight in the draw for a copy. It is highest for a donor that has room for all the needy slices that
// it lacks, since whatever that one is not given now is room that no other slice can use.
func (o *outlook) weight(t *taker) float64 {
	if o.barredBytes == nil {
		return 1
	}
	usableBytes := max(o.shortBytes-o.barredBytes[t.Peer], t.roomBytes, 1)
	return math.Pow(float64(t.roomBytes)/float64(usableBytes), outlookSharpness)
}

// minWeight returns the weight below which a donor is passed over, given those that could take the copy now or later.
func (o *outlook) minWeight(takers []taker, couldTake func(*taker) bool) (weight float64) {
	for i := 0; o.patient && i < len(takers); i++ {
		if t := &takers[i]; couldTake(t) {
			weight = max(weight, o.weight(t)/outlookPatience)
		}
	}
	return weight
}
