//go:build linux

package main

import (
	"testing"
	"time"
)

func TestDonorsThatHaveBothDeletedASliceAreNotEachOthersHolders(t *testing.T) {
	s := &swarm{options: new(options)}
	s.slack = time.Minute
	s.census.holdings = map[*machine]*holding{}
	for range 2 {
		m := new(machine)
		s.donors = append(s.donors, m)
		s.census.holdings[m] = &holding{lastSeen: map[string]time.Time{"x": time.Now()}, deleted: map[string]bool{"x": true}, shrinking: true}
	}
	if others := s.otherHolders(s.donors[0], "x"); others != 0 {
		t.Errorf("when both have deleted it, %d others count", others)
	}
	clear(s.census.holdings[s.donors[1]].deleted)
	if others := s.otherHolders(s.donors[0], "x"); others != 1 {
		t.Errorf("when the other has lost it to a fault, %d others count", others)
	}
}
