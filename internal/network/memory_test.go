package network

import (
	"net/netip"
	"testing"
	"time"
)

func TestOnlyTheHeaviestSubnetsLoseConnectionsToTheMemoryLimit(t *testing.T) {
	const hostileSubnets, honestSubnets = 4, 5000
	holders := func() (all []holder) {
		for i := range honestSubnets + 100*hostileSubnets {
			h := holder{subnet: netip.PrefixFrom(netip.AddrFrom4([4]byte{11, byte(i >> 8), byte(i), 0}), 24), bytes: 16 << 10, began: time.Unix(int64(i), 0)}
			if i < 100*hostileSubnets {
				h.subnet = SubnetOf(inSubnet(i%hostileSubnets, 1))
			}
			all = append(all, h)
		}
		return all
	}
	// The hostile connections hold far more than their estimates say, and the honest ones are newer.
	chosen, _ := heaviestHolders(holders(), 1<<30, 0)
	for _, h := range chosen {
		if h.began.Unix() >= 100*hostileSubnets {
			t.Fatalf("%v loses its only connection", h.subnet)
		}
	}
	if len(chosen) != 50*hostileSubnets {
		t.Errorf("%d connections are broken, and not half of the hostile ones", len(chosen))
	}
	if chosen, _ := heaviestHolders(holders(), 32<<10, 0); len(chosen) != 2 || chosen[0].began.Unix() != 100*hostileSubnets-1 {
		t.Errorf("for a small excess, %d connections are broken, or not the newest", len(chosen))
	}
	if chosen, _ := heaviestHolders(holders(), 1<<30, 100<<20); len(chosen) > 0 {
		t.Errorf("%d connections are broken for memory that they cannot be holding", len(chosen))
	}
}

func TestHandshakesInProgressAreBounded(t *testing.T) {
	a := newAdmission(trackerConns, 1, trackerShare)
	admitted := 0
	stall := func(subnets int) {
		for i := range 1000 * subnets {
			if _, ok := a.AdmitHandshake(inSubnet(i/1000, i%250)); ok {
				admitted++
			}
		}
	}
	stall(4)
	if _, ok := a.AdmitHandshake(inSubnet(200, 1)); !ok {
		t.Error("four subnets keep a fifth from beginning a handshake")
	}
	if !a.Crowded(inSubnet(201, 1)) {
		t.Error("packets with a forged source can take the remaining slots")
	}
	// The numbers are those in docs/contributing/threats.md. They are written out, so that raising a limit fails this test.
	stall(100)
	if admitted > 512+100 {
		t.Errorf("a hundred subnets have %d handshakes in progress", admitted)
	}
	for i := range 2000 {
		a.AdmitHandshake(netip.AddrFrom4([4]byte{11, byte(i >> 8), byte(i), 1}))
	}
	if a.handshakes.taken != 1024 {
		t.Errorf("%d handshakes are in progress", a.handshakes.taken)
	}
}

func TestAConnectionGivesUpItsSlotAmongTheHandshakes(t *testing.T) {
	needLoopbackSubnets(t)
	h := echoHost(t, Config{})
	caller, err := New(Config{Key: newKey(), Listen: "127.9.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	inProgress := func(want int) func() bool {
		return func() bool {
			h.admission.mu.Lock()
			defer h.admission.mu.Unlock()
			return h.admission.handshakes.taken == want
		}
	}
	p, err := caller.sockets.DialQUIC(t.Context(), h.id, h.sockets.Addr())
	if err != nil {
		t.Fatal(err)
	}
	eventually(t, "a connection with no stream to count as a handshake", inProgress(1))
	if _, err := caller.begin(p, opening{Protocol: Exchange}); err != nil {
		t.Fatal(err)
	}
	eventually(t, "an open connection to stop counting", inProgress(0))
}
