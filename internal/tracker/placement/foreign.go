package placement

import (
	"maps"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
)

// foreignWaits records how long slices with too few copies have waited for fetches that donors say another
// tracker ordered. That claim cannot be checked, and a liar can renew it under a new id whenever it falls
// overdue. So the waiting time is kept for the slice, and not for the task.
type foreignWaits struct {
	waits    map[*index.Slice]wait
	surveyed time.Time
}

type wait struct {
	total time.Duration
	last  time.Time
}

// waitedTooLong reports whether s has waited too long for a fetch that another tracker is said to
// have ordered. It first adds the time since the last round to the wait.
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

// forget drops the records of waits that ended long ago. Dropping one as soon as its slice had its three
// copies would let a liar restart the wait, by claiming the copy for a moment.
func (f *foreignWaits) forget(now time.Time) {
	maps.DeleteFunc(f.waits, func(_ *index.Slice, w wait) bool { return now.Sub(w.last) >= index.Patience })
}
