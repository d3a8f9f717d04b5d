//go:build linux

package main

import (
	"context"
	"encoding/json"
	"maps"
	"sync"
	"time"
)

// A census knows what the disks really hold.
type census struct {
	mu       sync.Mutex
	holdings map[*machine]*holding
}

type holding struct {
	sound      map[string]string    // at the last look
	lastSeen   map[string]time.Time // when each slice was last a copy that a tracker could have heard of
	forged     map[string]bool
	tamperings int
	dead       bool // for good
}

// look reads every volunteer's disk, and records forgeries and deletions.
func (s *swarm) look() {
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	lost := map[*machine][]string{}
	for m, h := range s.census.holdings {
		if h.dead {
			continue
		}
		found, tamperings := m.survey()
		maps.DeleteFunc(found, func(name, digest string) bool {
			genuine, ok := s.genuine[name]
			if ok && digest != genuine && !h.forged[name] {
				h.forged[name] = true
				s.record.add(event{Node: m.name, Forgery: &forgery{name}})
			}
			return digest != genuine
		})
		for name := range h.sound {
			if found[name] == "" && m.role == donor && tamperings == h.tamperings {
				lost[m] = append(lost[m], name)
			}
		}
		for name := range found {
			h.lastSeen[name] = time.Now()
		}
		h.sound, h.tamperings = found, tamperings
	}
	for m, names := range lost {
		for _, name := range names {
			// Those who proved their copies may have lost them since, to a fault.
			others := s.holders(func(other *machine, h *holding) bool { return other != m && h.hadLately(name, s.slack) })
			s.record.add(event{Node: m.name, Deletion: &deletion{Slice: name, Others: others}})
		}
	}
}

func (h *holding) hadLately(slice string, within time.Duration) bool {
	return time.Since(h.lastSeen[slice]) < within
}

// holders counts donors. The caller holds the census's lock.
func (s *swarm) holders(has func(*machine, *holding) bool) (n int) {
	for _, m := range s.donors {
		if has(m, s.census.holdings[m]) {
			n++
		}
	}
	return n
}

// byCopies returns the number of slices that n donors have, for each n.
func (s *swarm) byCopies(has func(m *machine, h *holding, slice string) bool) []int {
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	slices := make([]int, len(s.donors)+1)
	for name := range s.genuine {
		slices[s.holders(func(m *machine, h *holding) bool { return has(m, h, name) })]++
	}
	return slices
}

func onDisk(_ *machine, h *holding, slice string) bool { return !h.dead && h.sound[slice] != "" }

func onHonestDisk(m *machine, h *holding, slice string) bool {
	return m.vice == "" && onDisk(m, h, slice)
}

// status is the part of `kestrel status --json` that is checked.
type status struct {
	Ready          bool
	CatalogVersion int64 `json:"catalog_version"`
	Models         []struct {
		Name     string
		ByCopies []int `json:"by_copies"`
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

// watch sets the trackers' counts beside the disks, all through the storm. A tracker may believe in a copy until it has
// had time to notice its loss, and in a boaster until it has audited it.
func (s *swarm) watch(ctx context.Context) {
	grace := noticeDeath + s.slack
	credible := func(m *machine, h *holding, slice string) bool { return m.vice == "boast" || h.hadLately(slice, grace) }
	for sleep(ctx, time.Second) {
		for i, m := range s.trackers {
			if !m.calmFor(0) {
				continue
			}
			began, st := time.Now(), s.ask(i)
			if s.look(); st.counted() != nil && m.calmFor(grace) {
				s.record.add(event{Node: m.name, Began: began, Claim: &claim{Counted: st.counted(), AtMost: s.byCopies(credible)}})
			}
		}
		s.look()
	}
}
