package placement

import (
	"maps"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
)

// foreignWaits records how long slices below the Floor have waited for copies
// that donors say another tracker has ordered. Nothing can check that. Such a task
// falls overdue like any other, but a liar can begin it again, under a new name if
// need be. So the patience is the slice's, and not the task's.
type foreignWaits struct {
	waits    map[*index.Slice]wait
	surveyed time.Time
}

type wait struct {
	total time.Duration
	last  time.Time
}

// waitedTooLong adds this round to the wait of s, if it is waiting for such a copy, and
// reports whether it has waited long enough.
func (f *foreignWaits) waitedTooLong(pool *index.Pool, s *index.Slice, now time.Time) bool {
	waiting := false
	for t := range pool.Tasks(s) {
		waiting = waiting || t.Foreign
	}
	if !waiting {
		return false
	}
	w, ok := f.waits[s]
	if ok {
		w.total += now.Sub(f.surveyed)
	}
	f.waits[s] = wait{w.total, now}
	return w.total >= index.Patience
}

// forget drops the waits that ended long ago. Dropping one as soon as its slice
// reached the Floor would let a liar start afresh, by claiming the copy for a moment.
func (f *foreignWaits) forget(now time.Time) {
	maps.DeleteFunc(f.waits, func(_ *index.Slice, w wait) bool { return now.Sub(w.last) >= index.Patience })
}
