package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

// A quotaUser is a bond whose lanes each carry a set rate, and which always wants more.
type quotaUser struct {
	*bond
	laneBytesPerS int
}

func (u quotaUser) runFor(t *testing.T, q *laneQuota, span time.Duration) {
	if q.take(u.bond, maxBondLanes, false) {
		here, there := pipedStreams(t, 0)
		peer := newBond(&Stream{}, testWindowBytes, nil)
		t.Cleanup(peer.abort)
		peer.attach(there, func() {})
		u.attach(here, func() { q.release(u.bond) })
	}
	lanes := max(1, u.state().lanes)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.noteCarried(int(float64(u.laneBytesPerS*lanes) * span.Seconds()))
}

func TestScarceLanesMoveToWhereTheyCarryMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 40
		sockets := new(Sockets)
		sockets.SetMaxBondLanes(capacity)
		q := &sockets.bondLanes
		var users []quotaUser
		// The slow bond takes all that it can before the others begin.
		for _, laneBytesPerS := range []int{10_000, 30_000, 30_000} {
			u := quotaUser{newBond(&Stream{}, testWindowBytes, nil), laneBytesPerS}
			t.Cleanup(u.abort)
			users = append(users, u)
			for range 300 {
				const step = 100 * time.Millisecond
				for _, u := range users {
					u.runFor(t, q, step)
				}
				time.Sleep(step)
				if synctest.Wait(); q.taken > capacity {
					t.Fatalf("%d lanes are open", q.taken)
				}
			}
		}
		slow, fast, late := users[0].state().lanes, users[1].state().lanes, users[2].state().lanes
		if slow == 0 || 2*slow > late || 3*late < fast || slow+fast+late < capacity*3/4 {
			t.Errorf("the slow bond has %d lanes, and the fast ones %d and %d", slow, fast, late)
		}
	})
}
