package network

import (
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

// inSubnet returns an address in the nth of many public subnets.
func inSubnet(n, host int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18, byte(n), byte(host)})
}

// The figures here are those that docs/contributing/threats.md states.
func TestGreedySubnetsLeaveSlotsFree(t *testing.T) {
	p := newSubnetQuota(volunteerConns, usualShare)
	wantFree := map[int]int{1: 80, 4: 40, 16: 1, 17: 0}
	for n := 1; n <= 17; n++ {
		for p.accepts(inSubnet(n, p.taken)) {
			p.add(inSubnet(n, p.taken), +1)
		}
		if want, stated := wantFree[n]; stated && p.capacity-p.taken != want {
			t.Errorf("%d greedy subnets leave %d places free, want %d", n, p.capacity-p.taken, want)
		}
	}
}

func TestIdleConnectionsLeaveRoomForOthers(t *testing.T) {
	needLoopbackSubnets(t)
	w := newWorld(t)
	donor := w.start(dialable, Config{})
	for subnet := range 4 {
		attacker := w.start(dialable, Config{Listen: fmt.Sprintf("127.66.%d.1:0", subnet)})
		for range volunteerConns / 2 {
			if c, err := attacker.Dial(t.Context(), donor.Self(), Exchange, DialOptions{}); err == nil {
				// A round trip shows that the connection has been either accepted or refused.
				_ = roundTrip(c, 1)
			}
		}
	}
	dial(t, w.start(dialable, Config{Listen: "127.67.0.1:0"}), donor.Self(), Direct)
}

func TestStalledHandshakesLeaveRoomForOthers(t *testing.T) {
	a := newAdmission(volunteerConns, 1, usualShare)
	for i := range 1000 {
		a.Admit(inSubnet(i%4, i/4), true)
	}
	if _, ok := a.Admit(inSubnet(4, 1), true); !ok {
		t.Error("four subnets have shut a fifth out")
	}
}

func TestAFloodOfCallsLeavesRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newCallTable()
		for i := range 1000 {
			b.takeUp(uint64(i), inSubnet(i%4, i/4))
		}
		if _, room := b.takeUp(1000, inSubnet(4, 1)); !room {
			t.Error("four subnets have shut a fifth out")
		}
		time.Sleep(dialTimeout + time.Second)
		if _, room := b.takeUp(1001, inSubnet(0, 1)); !room {
			t.Error("a subnet is still shut out after its calls have lapsed")
		}
	})
}

func TestIdleCircuitsLeaveRoomForOthers(t *testing.T) {
	r := newRelay(nil)
	for i := range maxCircuits {
		r.enter(inSubnet(i%4, 1))
	}
	if !r.enter(inSubnet(4, 1)) {
		t.Error("four subnets have shut a fifth out")
	}
}
