package trackerclient

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// stuckAfter is how long a slice may be looked up at the usual tracker before another tracker is tried.
	// Until then the usual tracker is best, since only it knows who else is fetching the slice.
	stuckAfter = 10 * time.Second
	// searchMemory is how long the lookups of a slice are remembered. It is longer than any pause between two lookups of a missing slice.
	searchMemory = 20 * time.Second
)

// searches sends the lookups of a slice to other trackers when the usual one has not helped to find it.
// That tracker may be cut off from the holders, or may be lying.
type searches struct {
	byRef map[manifest.Ref]search
	swept time.Time
}

// search is the history of the recent lookups of one slice.
type search struct {
	began, last time.Time
	// detour says which tracker the last lookup went to, as a number of places after the usual one in the node's list of trackers.
	detour uint64
	// foundNone means that the last lookup found no holder of the whole slice.
	foundNone bool
}

func (s search) over(now time.Time) bool { return now.Sub(s.last) >= searchMemory }

// detour returns which tracker the next lookup of some slices should go to, as a number of places after the usual one in the node's
// list of trackers.
func (all *searches) detour(refs []manifest.Ref, now time.Time) (detour uint64) {
	for _, ref := range refs {
		s := all.byRef[ref]
		unhelpful := s.foundNone || now.Sub(s.began) >= stuckAfter
		if unhelpful && !s.over(now) {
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
	// A slice of any class is looked up again only while it has almost no supply, so every series of lookups counts.
	for i, ref := range query.Refs {
		s := all.byRef[ref]
		if s.over(now) {
			s.began = now
		}
		s.last = now
		s.detour = detour
		s.foundNone = !slices.ContainsFunc(found[i], func(s wire.Source) bool { return s.Whole })
		all.byRef[ref] = s
	}
}
