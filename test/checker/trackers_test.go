//go:build linux

package main

import (
	"testing"
	"time"
)

func TestATrackersCountIsJudgedAsOfItsAnswer(t *testing.T) {
	s := &swarm{options: new(options)}
	answered := time.Now().Add(-time.Hour)
	h := &holding{lastSeen: map[string]time.Time{
		"just lost": answered.Add(time.Millisecond - noticeDeath),
		"long lost": answered.Add(-noticeDeath),
	}}
	for slice, want := range map[string]bool{"just lost": true, "long lost": false, "never held": false} {
		if got := s.credibleAt(answered)(new(machine), h, slice); got != want {
			t.Errorf("a copy that was %s may be counted: %v", slice, got)
		}
	}
}
