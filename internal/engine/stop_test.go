package engine

import (
	"strings"
	"testing"
)

func TestStopper(t *testing.T) {
	for _, tc := range []struct {
		name, pieces, want string
		stops              []string
		stopped            bool
	}{
		{"no stops", "a|b", "a|b|", []string{""}, false},
		{"within a piece", "a|bENDc|d", "a|b", []string{"END"}, true},
		{"across pieces", "aE|N|Db", "a||", []string{"END"}, true},
		{"a false start", "aE|N|x", "a||ENx|", []string{"END"}, false},
		{"held to the end", "aEN", "a|EN", []string{"END"}, false},
		{"the earliest of two", "axby", "a", []string{"y", "x"}, true},
	} {
		t.Run(tc.name, func(t *testing.T) {
			s := NewStopper(tc.stops)
			var got []string
			var text string
			var stopped bool
			for piece := range strings.SplitSeq(tc.pieces, "|") {
				text, stopped = s.Feed(piece)
				got = append(got, text)
				if stopped {
					break
				}
			}
			if !stopped {
				got = append(got, s.Rest())
			}
			if strings.Join(got, "|") != tc.want || stopped != tc.stopped {
				t.Errorf("got %q, stopped %v", got, stopped)
			}
		})
	}
}
