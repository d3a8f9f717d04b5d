package tracker

import (
	"log/slog"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// measureEvery is how often the tracker adds up the bytes that each model needs to reach its promised copies.
	measureEvery = 2 * time.Second
	// stuckAfter is how long a shortfall may go without shrinking before the operator is warned.
	stuckAfter = time.Minute
	warnEvery  = 5 * time.Minute
	// paceWindow is how far back the tracker looks to say when a model will be ready.
	paceWindow = 30 * time.Second
)

// A shortfall records one model's progress while some of its slices have fewer copies than promised.
type shortfall struct {
	// minBytes is the smallest number of missing bytes that has been measured.
	minBytes int64
	// shrank is when the missing bytes last reached a new low.
	shrank time.Time
	warned time.Time
	// recent holds the measurements within paceWindow, oldest first.
	recent []measurement
}

type measurement struct {
	missingBytes int64
	at           time.Time
}

// remaining returns how long the shortfall will last at the recent pace, or zero if it is not shrinking.
func (s *shortfall) remaining() time.Duration {
	const longest = 365 * 24 * time.Hour
	first := s.recent[0]
	last := s.recent[len(s.recent)-1]
	if last.missingBytes >= first.missingBytes {
		return 0
	}
	windows := float64(last.missingBytes) / float64(first.missingBytes-last.missingBytes)
	return time.Duration(min(windows*float64(last.at.Sub(first.at)), float64(longest)))
}

// note records how many bytes of copies are missing, and reports whether the operator should be warned now.
func (s *shortfall) note(missingBytes int64, now time.Time) (warn bool) {
	// If the missing copies are no fewer than before, then copying has not begun, or donors were lost. Either
	// way, the earlier measurements say nothing about the speed of copying.
	if len(s.recent) > 0 && missingBytes >= s.recent[0].missingBytes {
		s.recent = s.recent[:0]
	}
	s.recent = slices.DeleteFunc(s.recent, func(m measurement) bool { return now.Sub(m.at) > paceWindow })
	s.recent = append(s.recent, measurement{missingBytes, now})

	if s.shrank.IsZero() || missingBytes < s.minBytes {
		s.minBytes = missingBytes
		s.shrank = now
	}
	if now.Sub(s.shrank) < stuckAfter || now.Sub(s.warned) < warnEvery {
		return false
	}
	s.warned = now
	return true
}

// A shortfallMonitor follows the models that have too few copies. It warns the operator about them, and describes
// them for Status. The tracker's lock guards it.
type shortfallMonitor struct {
	index    *index.Index
	metadata *metadata.Store
	log      *slog.Logger
	byModel  map[manifest.ModelID]*shortfall
	// measured is when byModel was last brought up to date.
	measured time.Time
}

// watch warns the operator of the models whose slices stay below their promised three copies.
func (sm *shortfallMonitor) watch(now time.Time, caughtUp bool) {
	if now.Sub(sm.measured) < measureEvery {
		return
	}
	before := sm.byModel
	sm.measured = now
	sm.byModel = make(map[manifest.ModelID]*shortfall)
	if !caughtUp {
		return
	}
	for _, m := range sm.index.Models() {
		id := m.Layout.ID()
		s := before[id]
		missingBytes := placement.MissingBytes(sm.index, m)
		if missingBytes == 0 {
			if s != nil && !s.warned.IsZero() {
				sm.log.Info("every slice has enough copies again", "model", sm.nameOf(m))
			}
			continue
		}
		if s == nil {
			s = new(shortfall)
		}
		sm.byModel[id] = s
		if s.note(missingBytes, now) {
			sm.warnOf(m, now.Sub(s.shrank))
		}
	}
}

func (sm *shortfallMonitor) warnOf(m *index.Model, stuck time.Duration) {
	status := placement.Diagnose(sm.index, m)
	sm.log.Warn("some slices still have fewer copies than promised; for details run `kestrel status`",
		"model", sm.nameOf(m), "slices", status.AtRisk, "least_copies", status.MinCopies, "floor", wire.Floor,
		"for", stuck.Round(time.Second), "slices_by_cause", status.Why())
}

func (sm *shortfallMonitor) nameOf(m *index.Model) string {
	signed := sm.metadata.Catalog()
	entry, _ := signed.Model(m.Layout.ID()) // A model that has just been withdrawn has no name.
	if signed.IsStaged(m.Layout.ID()) {
		return entry.Name + " (staged)"
	}
	return entry.Name
}
