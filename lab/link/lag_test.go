//go:build linux

package link

import (
	"testing"
	"time"
)

func TestLag(t *testing.T) {
	s := newBench(home(1, 1), home(1, 1)).shared
	for range 98 {
		s.mailboxes[0].lag.add(-time.Millisecond)
	}
	s.mailboxes[1].lag.add(60 * time.Millisecond)
	s.mailboxes[1].lag.add(time.Hour)
	if got := s.lag(0.99); got < 60*time.Millisecond || got > 66*time.Millisecond {
		t.Errorf("p99 is %v, want 60 ms or a little more", got)
	}
}
