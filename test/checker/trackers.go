//go:build linux

package main

import (
	"context"
	"encoding/json"
	"time"
)

// status is the part of `kestrel status --json` that is checked.
type status struct {
	Ready          bool
	Suspects       int
	CatalogVersion int64 `json:"catalog_version"`
	Versions       []struct {
		Role  string
		Build string
	}
	Models []struct {
		Name     string
		ByCopies []int `json:"by_copies"`
		AtRisk   int   `json:"at_risk"`
		Risks    []struct{ Index, Copies int }
	}
}

// ask returns what one tracker says, which is nothing if it does not answer.
func (s *swarm) ask(tracker int) (st status) {
	ctx, cancel := context.WithTimeout(s.life, 3*time.Second)
	defer cancel()
	if out, err := s.watchers[tracker].run(ctx, "status", "--json"); err == nil {
		s.must(json.Unmarshal([]byte(out), &st))
	}
	return st
}

func (st status) counted() []int {
	for _, m := range st.Models {
		if m.Name == mainModel {
			return m.ByCopies
		}
	}
	return nil
}

// overcounted returns the main model's slices of which a tracker counts more copies than there are, up to the floor. A tracker names
// the slices that it finds short of that, so it counts three of any other, unless it had too many to name.
func (s *swarm) overcounted(st status, has func(m *machine, h *holding, slice string) bool) (names []string) {
	for _, m := range st.Models {
		if m.Name != mainModel || !st.Ready {
			continue
		}
		counted := map[int]int{}
		for _, risk := range m.Risks {
			counted[risk.Index] = risk.Copies
		}
		for i, name := range s.main.slices {
			n, named := counted[i]
			if !named && len(m.Risks) == m.AtRisk {
				n = copyFloor
			}
			if n > least(s.byCopies([]string{name}, has)) {
				names = append(names, name)
			}
		}
	}
	return names
}

// noticeGrace returns how long a tracker may take to notice that a copy is lost.
func (s *swarm) noticeGrace() time.Duration { return noticeDeath + s.slack }

// credibleAt returns a test for the copies that a tracker could count when it answered. It may believe in a copy until it has had
// time to notice its loss, and in a boaster until it has audited it.
func (s *swarm) credibleAt(answered time.Time) func(*machine, *holding, string) bool {
	return func(m *machine, h *holding, slice string) bool {
		return m.misbehaviour == "boast" || answered.Sub(h.lastSeen[slice]) < s.noticeGrace()
	}
}

// watch records the trackers' counts of copies beside what the disks really hold, all through the storm.
func (s *swarm) watch(ctx context.Context) {
	for sleep(ctx, time.Second) {
		for i, m := range s.trackers {
			if !m.calmFor(0) {
				continue
			}
			began := time.Now()
			st := s.ask(i)
			// The disks may take long to read, so the answer is judged as of now.
			credible := s.credibleAt(time.Now())
			calm := m.calmFor(s.noticeGrace())
			s.look()
			if st.counted() != nil && calm {
				c := &claim{Counted: st.counted(), AtMost: s.byCopies(s.main.slices, credible), Overcounted: s.overcounted(st, credible)}
				s.record.add(event{Node: m.name, Began: began, Claim: c})
			}
		}
		s.look()
	}
}
