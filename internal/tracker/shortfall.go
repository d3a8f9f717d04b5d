package tracker

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// measureEvery is how often the tracker adds up what each model lacks.
	measureEvery = 2 * time.Second
	// stuckAfter is how long a shortfall may go without shrinking before the operator is warned.
	stuckAfter = time.Minute
	warnEvery  = 5 * time.Minute
)

// shortfall follows a model for as long as some of its slices are below the floor.
type shortfall struct {
	leastBytes int64     // the least that has been missing
	shrank     time.Time // when that was reached
	warned     time.Time
}

// note takes a measurement, and reports whether it is time for a warning.
func (s *shortfall) note(missingBytes int64, now time.Time) (warn bool) {
	if s.shrank.IsZero() || missingBytes < s.leastBytes {
		s.leastBytes, s.shrank = missingBytes, now
	}
	if now.Sub(s.shrank) < stuckAfter || now.Sub(s.warned) < warnEvery {
		return false
	}
	s.warned = now
	return true
}

// watchShortfalls warns of the models whose slices stay below the floor.
func (t *Tracker) watchShortfalls(now time.Time) {
	if now.Sub(t.measured) < measureEvery {
		return
	}
	before := t.shortfalls
	t.measured, t.shortfalls = now, make(map[manifest.ModelID]*shortfall)
	if !t.state.Ready {
		return
	}
	for _, m := range t.index.Models() {
		id := m.Layout.ID()
		s, missingBytes := before[id], placement.MissingBytes(t.index, m)
		if missingBytes == 0 {
			if s != nil && !s.warned.IsZero() {
				t.cfg.Log.Info("every slice has enough copies again", "model", t.nameOf(m))
			}
			continue
		}
		if s == nil {
			s = new(shortfall)
		}
		t.shortfalls[id] = s
		if s.note(missingBytes, now) {
			t.warnOf(m, now.Sub(s.shrank))
		}
	}
}

func (t *Tracker) warnOf(m *index.Model, stuck time.Duration) {
	status := placement.Diagnose(t.index, m)
	t.cfg.Log.Warn("slices are staying below the floor; see `kestrel status`",
		"model", t.nameOf(m), "slices", status.AtRisk, "least_copies", status.LeastCopies, "floor", wire.Floor,
		"for", stuck.Round(time.Second), "why", status.Why())
}

func (t *Tracker) nameOf(m *index.Model) string {
	if found, ok := t.cfg.Library.Model(m.Layout.ID()); ok {
		return found.Name()
	}
	return ""
}
