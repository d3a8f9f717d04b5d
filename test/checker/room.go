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
	return s.roomWithout(gone, s.isPassing) < 0
}

// halvingNeedsDiscard reports whether three copies cannot fit once some donors have halved their disks, even though every retired
// slice that an origin has makes way.
func (s *swarm) halvingNeedsDiscard(donors int) bool {
	s.look()
	mustStay := func(name string) bool { return s.isPassing(name) && !s.onOrigin(name) }
	return s.roomWithout(nil, mustStay) < donors*s.donorBytes()/2
}

// roomWithout returns how many bytes the honest donors that stay can spare, once they have three copies of each listed slice, and
// one of each retired slice that must stay. If it is negative, only the loss of a last copy could make room for a repair.
func (s *swarm) roomWithout(gone []*machine, mustStay func(slice string) bool) (bytes int) {
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	passing := map[string]bool{}
	for _, m := range s.donors {
		if m.misbehaviour != "" || slices.Contains(gone, m) {
			continue
		}
		bytes += s.donorBytes() / sliceBytes * sliceBytes
		for name := range s.census.holdings[m].sound {
			if mustStay(name) && !passing[name] {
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

// untrustedLack returns how many bytes of missing copies find no room on the honest donors that stay, where none is trusted. With
// the seed away they may delete nothing but the retired slices that the web server proves.
func (s *swarm) untrustedLack(gone []*machine) (bytes int) {
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	room := map[*machine]int{}
	holders := map[string][]*machine{}
	for _, m := range s.donors {
		if m.misbehaviour != "" {
			continue
		}
		stays := !slices.Contains(gone, m)
		freeBytes := s.donorBytes()
		for name := range s.census.holdings[m].sound {
			listed := !s.isPassing(name) || placeInManifest(s.census.listedSide.manifest, name) >= 0
			if listed {
				holders[name] = append(holders[name], m)
			}
			if listed || !s.census.anyOrigin(name, func(o *origin) bool { return o.onWeb() && !o.disowned }) {
				freeBytes -= weightBytes(name)
			}
		}
		if stays {
			room[m] = freeBytes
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
