package trackerclient

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// stuckAfter is how long an awaited slice may be sought before the holders that
	// were named are doubted. Short of that the usual tracker is best, since only
	// it knows who else is fetching the slice.
	stuckAfter = 10 * time.Second
	// searchMemory outlasts the longest pause between two lookups of a missing slice.
	searchMemory = 20 * time.Second
)

// searches steers the lookups of slices that the usual tracker has not helped to
// find. It may be cut off from the holders, or be lying.
type searches struct {
	byRef map[manifest.Ref]search
	swept time.Time
}

type search struct {
	began, last time.Time
	detour      uint64 // of the last lookup
	barren      bool   // which found no holder
}

func (s search) over(now time.Time) bool { return now.Sub(s.last) >= searchMemory }

// detour returns how many trackers past the usual one to look some slices up at.
func (all *searches) detour(refs []manifest.Ref, now time.Time) (detour uint64) {
	for _, ref := range refs {
		if s := all.byRef[ref]; !s.over(now) && (s.barren || now.Sub(s.began) >= stuckAfter) {
			detour = max(detour, s.detour+1)
		}
	}
	return detour
}

// note records the answer to a lookup.
func (all *searches) note(query *wire.Lookup, found [][]wire.Source, detour uint64, now time.Time) {
	if now.Sub(all.swept) >= searchMemory {
		all.swept = now
		maps.DeleteFunc(all.byRef, func(_ manifest.Ref, s search) bool { return s.over(now) })
	}
	// The other classes wait behind these, so their delays say nothing of a tracker.
	awaited := query.Class == wire.ClassDemand || query.Class == wire.ClassRepair
	for i, ref := range query.Refs {
		s := all.byRef[ref]
		if s.over(now) {
			s.began = now
		}
		s.last, s.detour = now, detour
		s.barren = !slices.ContainsFunc(found[i], func(s wire.Source) bool { return s.Whole })
		if s.barren || awaited {
			all.byRef[ref] = s
		} else {
			delete(all.byRef, ref)
		}
	}
}
