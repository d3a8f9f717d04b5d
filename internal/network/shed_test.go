package network

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestACrowdIsLetInAsFastAsThereIsCPU(t *testing.T) {
	const tries, cores = 50_000, 4
	const paced = handshakesPerCoreS*cores + minHandshakesPerS
	for name, tt := range map[string]struct {
		conns, runnable  int
		tracker, session bool
		backlog          time.Duration
		want             int
	}{
		"a small host, however busy": {conns: manyConns, runnable: 10 * maxRunnable, want: tries},
		"a small tracker":            {tracker: true, want: paced},
		"busy":                       {conns: manyConns + 1, runnable: maxRunnable, want: paced},
		"swamped":                    {conns: manyConns + 1, runnable: maxRunnable + 1, want: minHandshakesPerS},
		"behind with its requests":   {tracker: true, backlog: 2 * maxBacklog, want: minHandshakesPerS},
		"swamped, but with tickets":  {tracker: true, runnable: maxRunnable + 1, session: true, want: tries},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a := newAdmission(trackerConns, 1, trackerShare)
				a.quota.taken = tt.conns
				a.alwaysPaced = tt.tracker
				a.shedder = newLoadShedder(cores)
				a.shedder.countRunnablePerCore = func() int { return tt.runnable }
				a.setBacklog(func() time.Duration { return tt.backlog })
				admit := func() (func(), bool) {
					if tt.session {
						return a.AdmitSession(localhost())
					}
					return a.Admit(localhost(), false)
				}
				var admitted int
				// Run for two seconds, because the first uses up the limiter's burst.
				for range 2 {
					admitted = 0
					a.shedder.shed = 0
					for range tries {
						time.Sleep(time.Second / tries)
						if leave, ok := admit(); ok {
							admitted++
							leave()
						}
					}
				}
				if 20*admitted < 19*tt.want || 20*admitted > 21*tt.want || admitted+a.shedder.shed != tries {
					t.Errorf("%d were let in within a second and %d shed, want %d of %d", admitted, a.shedder.shed, tt.want, tries)
				}
			})
		})
	}
	// This call would panic if the Go runtime had no such metric.
	newLoadShedder(cores).countRunnablePerCore()
}

// A large tracker's audits alone bring it more than minHandshakesPerS, since donors behind NAT must dial it.
func TestABusyMomentRefusesNoneOfTheUsualHandshakes(t *testing.T) {
	const usualPerS = 5 * minHandshakesPerS
	var backlog time.Duration
	s := newLoadShedder(4)
	s.countRunnablePerCore = func() int { return 0 }
	s.backlog = func() time.Duration { return backlog }
	now := time.Now()
	for i := range 10*usualPerS + usualPerS/2 {
		if i == 10*usualPerS {
			backlog = 2 * maxBacklog
		}
		now = now.Add(time.Second / usualPerS)
		if !s.allows(now, 0) {
			t.Fatalf("handshake %d was refused, with a backlog of %v", i, backlog)
		}
	}
}

func TestOneSubnetCannotTakeAllTheHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(trackerConns, 1, trackerShare)
		a.alwaysPaced = true
		a.shedder = newLoadShedder(4)
		a.shedder.countRunnablePerCore = func() int { return 0 }
		admits := func(ip netip.Addr) bool {
			leave, ok := a.Admit(ip, false)
			if ok {
				leave()
			}
			return ok
		}
		for i := range 100_000 {
			time.Sleep(20 * time.Microsecond)
			admits(netip.AddrFrom4([4]byte{203, 0, 113, byte(i)}))
			if i >= 50_000 && i%1000 == 0 && !admits(netip.MustParseAddr("192.0.2.1")) {
				t.Fatal("there is no room for anybody else")
			}
		}
	})
}

func TestASwampedTrackerKeepsItsHandshakesForNewcomers(t *testing.T) {
	member := netip.MustParseAddr("203.0.113.1")
	newcomer := netip.MustParseAddr("198.51.100.1")
	backlog := 2 * overloadedBacklog
	a := newAdmission(trackerConns, 1, trackerShare)
	a.alwaysPaced = true
	a.setBacklog(func() time.Duration { return backlog })
	if _, ok := a.AdmitSession(member); !ok {
		t.Fatal("a session was refused")
	}
	for range 10 * minHandshakesBurst {
		if _, ok := a.Admit(member, true); ok {
			t.Fatal("a peer that has a session was let in over TCP too")
		}
	}
	if _, ok := a.Admit(newcomer, true); !ok {
		t.Error("a newcomer without UDP was turned away")
	}
	backlog = 0
	if _, ok := a.Admit(member, true); !ok {
		t.Error("a peer could not move to TCP once the tracker had caught up")
	}
}

func TestAFewSubnetsCannotTakeABusyTrackersLastHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(trackerConns, 1, trackerShare)
		a.alwaysPaced = true
		a.shedder.countRunnablePerCore = func() int { return maxRunnable + 1 }
		crowded := 0
		for i := range 1000 {
			time.Sleep(10 * time.Millisecond)
			if _, ok := a.Admit(netip.AddrFrom4([4]byte{203, 0, byte(i % 4), byte(i / 4)}), false); ok && i >= 500 {
				crowded++
			}
			if i >= 500 && i%50 == 1 {
				if _, ok := a.Admit(netip.AddrFrom4([4]byte{198, 18, byte(i / 50), 1}), false); !ok {
					t.Fatalf("a newcomer was turned away after %d others", i)
				}
			}
		}
		if crowded == 0 {
			t.Error("nobody from the crowded subnets got in")
		}
	})
}
