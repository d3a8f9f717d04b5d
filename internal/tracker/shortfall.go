package tracker

import (
	"slices"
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
	// paceWindow is how far back the tracker looks to say when a model will be ready.
	paceWindow = 30 * time.Second
)

// shortfall follows a model for as long as some of its slices are below the floor.
type shortfall struct {
	leastBytes int64     // the least that has been missing
	shrank     time.Time // when that was reached
	warned     time.Time
	recent     []measurement // within paceWindow, oldest first
}

type measurement struct {
	missingBytes int64
	at           time.Time
}

// remaining returns how long the shortfall will last at the recent pace, or zero if it is not shrinking.
func (s *shortfall) remaining() time.Duration {
	const longest = 365 * 24 * time.Hour
	first, last := s.recent[0], s.recent[len(s.recent)-1]
	if last.missingBytes >= first.missingBytes {
		return 0
	}
	windows := float64(last.missingBytes) / float64(first.missingBytes-last.missingBytes)
	return time.Duration(min(windows*float64(last.at.Sub(first.at)), float64(longest)))
}

// note takes a measurement, and reports whether it is time for a warning.
func (s *shortfall) note(missingBytes int64, now time.Time) (warn bool) {
	// Neither the time before copying began nor a loss of donors says anything about its pace.
	if len(s.recent) > 0 && missingBytes >= s.recent[0].missingBytes {
		s.recent = s.recent[:0]
	}
	s.recent = slices.DeleteFunc(s.recent, func(m measurement) bool { return now.Sub(m.at) > paceWindow })
	s.recent = append(s.recent, measurement{missingBytes, now})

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
	if found, ok := t.cfg.Metadata.Model(m.Layout.ID()); ok {
		return found.Name()
	}
	return ""
}
