package transport

import (
	"context"
	"io"
	"sync/atomic"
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
			for range 140 { // All is over before a lane, which carries no real frame here, could seem idle.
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
		// Lanes are due in the proportion 1:3:3, and are not moved for less than a factor of moveRatio.
		most := moveRatio * (late + 2)
		if slow == 0 || 3*slow > most || fast > most || slow+fast+late < capacity*3/4 {
			t.Errorf("the slow bond has %d lanes, and the fast ones %d and %d", slow, fast, late)
		}
	})
}

func TestALoweredQuotaClosesLanes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sockets := new(Sockets)
		sockets.SetMaxBondLanes(40)
		u := quotaUser{newBond(&Stream{}, testWindowBytes, nil), 1000}
		defer u.abort()
		for range 20 {
			u.runFor(t, &sockets.bondLanes, time.Second)
		}
		sockets.SetMaxBondLanes(6)
		sockets.bondLanes.countQUICLane(+1)
		if synctest.Wait(); sockets.bondLanes.taken != 5 {
			t.Errorf("%d lanes are open", sockets.bondLanes.taken)
		}
	})
}

func TestLanesThatAreRefusedAreSeldomDialledAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sockets := new(Sockets)
		sockets.SetMaxBondLanes(300)
		var dials atomic.Int32
		k := &bondKeeper{bond: newBond(&Stream{}, testWindowBytes, nil), stream: &Stream{sockets: sockets}, ctx: t.Context()}
		k.dial = func(context.Context, uint64) (*Stream, error) {
			dials.Add(1)
			time.Sleep(time.Second / 2)
			return nil, io.EOF
		}
		for range 120 {
			k.dialUpTo(16)
			time.Sleep(time.Second)
		}
		if n := dials.Load(); n <= 16 || n > 24 {
			t.Errorf("it dialled %d times in two minutes", n)
		}
	})
}
