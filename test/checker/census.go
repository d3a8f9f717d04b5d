//go:build linux

package main

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// A census knows what the disks really hold.
type census struct {
	mu       sync.Mutex
	holdings map[*machine]*holding
	// discarded holds the slices of retired versions whose last copies the operator has given up.
	discarded map[string]bool
	// origins holds what the operator has published, by the path of its manifest, and listedSide is the side model's last.
	origins    map[string]*origin
	listedSide *origin
	// seedLeftAt is when a trial took the seed away. It is zero while the seed is there.
	seedLeftAt time.Time
}

type holding struct {
	// sound holds the digest of each intact slice that was on the disk at the last look, by name.
	sound map[string]string
	// damaged holds the names of the finished files that were on the disk at the last look, and that the checker had spoiled.
	damaged []string
	// lastSeen holds when each slice was last seen intact on the disk, and so could have been reported to a tracker.
	lastSeen map[string]time.Time
	// deleted holds the slices that the node has given up of its own accord, and has not had again since.
	deleted    map[string]bool
	forged     map[string]bool
	tamperings int
	// dead means that the node is dead or banned, so that its copies do not count.
	dead bool
	// shrinking means that the node's disk limit has been lowered.
	shrinking bool
	// forced means that the node's owner is deleting even its last copies.
	forced bool
}

// look reads every volunteer's disk, and records forgeries and deletions.
func (s *swarm) look() {
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	lost := map[*machine][]string{}
	lostDamaged := map[*machine][]string{}
	for m, h := range s.census.holdings {
		if h.dead {
			continue
		}
		found, damaged, tamperings := m.survey()
		maps.DeleteFunc(found, func(name, digest string) bool {
			genuine, ok := s.genuine[name]
			if ok && digest != genuine && !h.forged[name] {
				h.forged[name] = true
				s.record.add(event{Node: m.name, Forgery: &forgery{name}})
			}
			return ok && digest != genuine
		})
		for _, name := range h.damaged {
			excused := h.forced || s.census.discarded[name]
			if m.role == donor && !excused && m.hasGivenUp(name, h.tamperings) {
				lostDamaged[m] = append(lostDamaged[m], name)
			}
		}
		for name := range h.sound {
			if s.isPassing(name) && (h.forced || s.census.discarded[name]) {
				continue
			}
			if found[name] == "" && m.role == donor && tamperings == h.tamperings {
				lost[m] = append(lost[m], name)
				h.deleted[name] = true
			}
		}
		for name := range found {
			h.lastSeen[name] = time.Now()
			delete(h.deleted, name)
		}
		h.sound = found
		h.damaged = damaged
		h.tamperings = tamperings
	}
	for m, h := range s.census.holdings {
		for i, name := range slices.Concat(lost[m], lostDamaged[m]) {
			d := &deletion{
				Slice: name, Others: s.otherHolders(m, name), OnOrigin: s.onOrigin(name), NeedsOrigin: s.trustNobody && !h.forced,
				Shrinking: h.shrinking, Passing: s.isPassing(name), Damaged: i >= len(lost[m]),
			}
			s.record.add(event{Node: m.name, Deletion: d})
		}
	}
}

// isPassing reports whether a slice is of a version that the operator replaces or withdraws during the storm.
func (s *swarm) isPassing(slice string) bool { return s.genuine[slice] == "" }

// otherHolders counts the donors whose copies may have justified a slice's deletion. They may have lost them since to a fault, or
// shed them. But one that has deleted its own counts only if some donor has not. The caller holds the census's lock.
func (s *swarm) otherHolders(deleter *machine, slice string) int {
	kept := s.holders(func(_ *machine, h *holding) bool { return h.hadLately(slice, s.slack) && !h.deleted[slice] })
	if kept == 0 {
		return 0
	}
	return kept + s.holders(func(m *machine, h *holding) bool {
		shed := h.deleted[slice] && h.shrinking
		return m != deleter && shed && h.hadLately(slice, s.slack)
	})
}

// update changes what the census knows of a volunteer.
func (c *census) update(m *machine, change func(*holding)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if h := c.holdings[m]; h != nil {
		change(h)
	}
}

func (h *holding) hadLately(slice string, within time.Duration) bool {
	return time.Since(h.lastSeen[slice]) < within
}

// holders counts donors, and only the enrolled ones if there are any. The caller holds the census's lock.
func (s *swarm) holders(has func(*machine, *holding) bool) (n int) {
	for _, m := range s.donors {
		mayCount := !s.enrol || m.invite != ""
		if mayCount && has(m, s.census.holdings[m]) {
			n++
		}
	}
	return n
}

// byCopies returns how many of the named slices n donors have, for each n.
func (s *swarm) byCopies(names []string, has func(m *machine, h *holding, slice string) bool) []int {
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	counts := make([]int, len(s.donors)+1)
	for _, name := range names {
		counts[s.holders(func(m *machine, h *holding) bool { return has(m, h, name) })]++
	}
	return counts
}

func onDisk(_ *machine, h *holding, slice string) bool { return !h.dead && h.sound[slice] != "" }

func onHonestDisk(m *machine, h *holding, slice string) bool {
	return m.misbehaviour == "" && onDisk(m, h, slice)
}
