//go:build linux

package main

import (
	"log"
	"maps"
	"slices"
)

// needsDiscard reports whether the donors that stay cannot get back to three copies without the seed, unless the operator gives up
// the retired versions.
func (s *swarm) needsDiscard(gone []*machine) bool {
	s.look()
	if s.trustNobody {
		return s.untrustedLack(gone) > 0
	}
	return s.roomWithout(gone) < 0
}

// roomWithout returns how many bytes the honest donors that stay can spare, once they have three copies of each listed slice, and
// one of each retired slice that they have now. If it is negative, only the loss of a last copy could make room for a repair.
func (s *swarm) roomWithout(gone []*machine) (bytes int) {
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	passing := map[string]bool{}
	for _, m := range s.donors {
		if m.misbehaviour != "" || slices.Contains(gone, m) {
			continue
		}
		bytes += s.donorBytes() / sliceBytes * sliceBytes
		for name := range s.census.holdings[m].sound {
			if s.isPassing(name) && !passing[name] {
				passing[name] = true
				bytes -= weightBytes(name)
			}
		}
	}
	bytes -= (copyFloor - 1) * sideBytes // One copy of the side model's listed version has been counted above.
	for _, name := range s.lasting {
		bytes -= copyFloor * weightBytes(name)
	}
	log.Printf("without %d donors, the rest can spare %d bytes beside one copy of %d slices of the passing versions", len(gone), bytes, len(passing))
	return bytes
}

// untrustedLack returns how many bytes of missing copies find no room on the honest donors that stay, where none is trusted.
func (s *swarm) untrustedLack(gone []*machine) (bytes int) {
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	room := map[*machine]int{}
	holders := map[string][]*machine{}
	for _, m := range s.donors {
		if m.misbehaviour != "" {
			continue
		}
		for name := range s.census.holdings[m].sound {
			if s.isListed(name) {
				holders[name] = append(holders[name], m)
			}
		}
		if !slices.Contains(gone, m) {
			room[m] = s.untrustedRoom(m)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(holders)) {
		takers := slices.DeleteFunc(slices.Clone(s.donors), func(m *machine) bool {
			_, stays := room[m]
			return !stays || slices.Contains(holders[name], m)
		})
		slices.SortStableFunc(takers, func(a, b *machine) int { return room[b] - room[a] })
		missing := copyFloor - (len(room) - len(takers))
		for _, m := range takers[:min(max(0, missing), len(takers))] {
			if room[m] < weightBytes(name) {
				bytes += weightBytes(name)
			} else {
				room[m] -= weightBytes(name)
			}
		}
	}
	log.Printf("without %d donors, %d bytes of copies find no room, and the rest would have %v free", len(gone), bytes, slices.Sorted(maps.Values(room)))
	return bytes
}

// untrustedRoom returns the room that a donor has while no donor is trusted and the seed is away. It may then delete nothing but the
// retired slices that the web server proves, and those that the operator has discarded. The caller holds the census's lock.
func (s *swarm) untrustedRoom(m *machine) int {
	h := s.census.holdings[m]
	bytes := s.donorBytes()
	for _, name := range slices.AppendSeq(slices.Clone(h.damaged), maps.Keys(h.sound)) {
		onWeb := s.census.anyOrigin(name, func(o *origin) bool { return o.onWeb() && !o.disowned })
		mayGo := !s.isListed(name) && (onWeb || s.census.discarded[name])
		if !mayGo {
			bytes -= weightBytes(name)
		}
	}
	return bytes
}

// isListed reports whether a slice is of a version that the catalogue lists now. The caller holds the census's lock.
func (s *swarm) isListed(slice string) bool {
	return !s.isPassing(slice) || placeInManifest(s.census.listedSide.manifest, slice) >= 0
}

// roomIsUsedUp reports whether no live, honest donor has room for a short slice that it lacks, at the last look. Untrusted donors
// cannot move copies, so the last room may be left with those that already have the short slices, although all could have fitted.
func (s *swarm) roomIsUsedUp() bool {
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	short := slices.DeleteFunc(slices.Clone(s.lasting), func(name string) bool {
		return s.holders(func(m *machine, h *holding) bool { return onDisk(m, h, name) }) >= copyFloor
	})
	for _, m := range s.donors {
		h := s.census.holdings[m]
		if h.dead || m.misbehaviour != "" {
			continue
		}
		room := s.untrustedRoom(m)
		if slices.ContainsFunc(short, func(name string) bool { return h.sound[name] == "" && weightBytes(name) <= room }) {
			return false
		}
	}
	return true
}

// discard has the operator give up the retired versions' last copies, as the guide says to do when disk is lacking.
func (s *swarm) discard() {
	s.look()
	s.census.mu.Lock()
	for _, h := range s.census.holdings {
		for name := range h.lastSeen {
			s.census.discarded[name] = s.isPassing(name) && placeInManifest(s.census.listedSide.manifest, name) < 0
		}
	}
	s.census.mu.Unlock()
	s.operate("discard")
	s.awaitCatalog("after a discard, without which the repair would have no room")
}
