//go:build linux

package main

import "testing"

func TestAShortSliceIsExcusedOnlyIfNoDonorThatLacksItHasRoom(t *testing.T) {
	const short, retired = "aa-100-1", "bb-100-1"
	onWeb := &origin{source: "http://web/file", manifest: []byte{0xbb}}
	for name, c := range map[string]struct {
		third     holding
		origin    *origin
		discarded bool
		usedUp    bool
	}{
		"free room":                {},
		"a retired copy":           {third: holding{sound: map[string]string{retired: "1"}}, usedUp: true},
		"a damaged one":            {third: holding{damaged: []string{retired}}, usedUp: true},
		"one that the web proves":  {third: holding{sound: map[string]string{retired: "1"}}, origin: onWeb},
		"one that was discarded":   {third: holding{sound: map[string]string{retired: "1"}}, discarded: true},
		"room on only a dead disk": {third: holding{dead: true}, usedUp: true},
	} {
		// Each donor has room for one slice.
		s := &swarm{options: &options{donorCount: roomCopies}, main: &model{bytes: 100}, lasting: []string{short}, genuine: map[string]string{short: "1"}}
		s.census.holdings = map[*machine]*holding{}
		s.census.listedSide = new(origin)
		s.census.discarded = map[string]bool{retired: c.discarded}
		if c.origin != nil {
			s.census.origins = map[string]*origin{"": c.origin}
		}
		for _, h := range []*holding{{sound: s.genuine}, {sound: s.genuine}, &c.third} {
			m := new(machine)
			s.donors = append(s.donors, m)
			s.census.holdings[m] = h
		}
		if got := s.roomIsUsedUp(); got != c.usedUp {
			t.Errorf("with %s, the room is used up: %v", name, got)
		}
	}
}
