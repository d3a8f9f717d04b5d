package network

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestOneMachineCannotExhaustATracker(t *testing.T) {
	needLoopbackSubnets(t)
	w := newWorld(t)
	tracker := w.tracker(Config{MaxConns: 600})

	// The attacker uses bare sockets, since it needs no session with a tracker.
	var admitted, closed atomic.Int64
	tracker.Handle(Proof, func(c Conn) {
		admitted.Add(1)
		echo(c)
		closed.Add(1)
	})
	for i := range 1000 {
		s, err := transport.Listen(transport.Config{Key: newKey(), Addr: "127.66.0.1:0", Admission: newAdmission(1, 1, usualShare)})
		if err != nil {
			t.Fatal(err)
		}
		dial := s.DialTCP
		if i%2 == 1 {
			dial = s.DialQUIC
		}
		p, err := dial(t.Context(), tracker.id, tracker.sockets.Addr())
		if err != nil || (opening{Protocol: Proof}).send(p) != nil {
			s.Close()
			continue
		}
		defer s.Close()
	}
	eventually(t, "the attacker's share to fill", func() bool { return admitted.Load() >= maxPerAddress })

	var neighbours []*Host
	for range 50 {
		neighbours = append(neighbours, w.start(dialable, Config{Listen: "127.67.0.1:0"}))
	}
	for _, h := range neighbours {
		awaitReach(t, h, dialable)
		dial(t, h, tracker.Self(), Direct)
	}
	if n := admitted.Load() - closed.Load(); n > maxPerAddress {
		t.Errorf("one address holds %d connections", n)
	}
}

func TestAdmission(t *testing.T) {
	spread := func(i int) string { return fmt.Sprintf("10.%d.%d.1", i/256, i%256) }
	tests := map[string]struct {
		addr       func(i int) string
		descriptor bool
		want       int
	}{
		"one address":       {func(int) string { return "203.0.113.1" }, false, maxPerAddress},
		"one /24":           {func(i int) string { return fmt.Sprintf("203.0.113.%d", i%256) }, false, maxPerSubnet},
		"one /64":           {func(i int) string { return fmt.Sprintf("2001:db8::%x", i) }, false, maxPerAddress},
		"one /48":           {func(i int) string { return fmt.Sprintf("2001:db8:0:%x::1", i) }, false, maxPerSubnet},
		"a crowd over TCP":  {spread, true, maxDescriptors},
		"a crowd over QUIC": {spread, false, 50_000},
	}
	for name, tt := range tests {
		t.Run(name, func(t *testing.T) {
			a := newAdmission(trackerConns, 1, trackerShare)
			// This test is about the number of connections, so the limit on their rate is lifted.
			a.shedder.assured.SetLimit(rate.Inf)
			var leaves []func()
			for i := range 50_000 {
				if leave, ok := a.Admit(netip.MustParseAddr(tt.addr(i)), tt.descriptor); ok {
					leaves = append(leaves, leave)
				}
			}
			if len(leaves) != tt.want {
				t.Errorf("admitted %d, want %d", len(leaves), tt.want)
			}
			for _, leave := range leaves {
				leave()
				leave()
			}
			if a.quota.taken != 0 || a.descriptors != 0 || len(a.bySubscriber)+len(a.quota.bySubnet) != 0 {
				t.Errorf("left over: %d places, %d descriptors, %d prefixes", a.quota.taken, a.descriptors, len(a.bySubscriber)+len(a.quota.bySubnet))
			}
		})
	}
}

func TestACarriersSessionsAreLimitedOnlyByAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(trackerConns, 1, trackerShare)
		const addresses = 20
		admitted := 0
		for i := range 2 * addresses * maxPerAddress {
			time.Sleep(10 * time.Millisecond)
			if _, ok := a.AdmitSession(netip.AddrFrom4([4]byte{203, 0, 113, byte(i % addresses)})); ok {
				admitted++
			}
		}
		if admitted != addresses*maxPerAddress {
			t.Errorf("admitted %d sessions from %d addresses", admitted, addresses)
		}
		if _, ok := a.Admit(netip.MustParseAddr("203.0.113.200"), false); !ok {
			t.Error("the sessions keep another customer from its handshake")
		}
	})
}

func TestHandshakesAreRationed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(trackerConns, 1, trackerShare)
		churn := func() (admitted int) {
			for range 10_000 {
				if leave, ok := a.Admit(netip.MustParseAddr("203.0.113.1"), true); ok {
					leave()
					admitted++
				}
			}
			return admitted
		}
		churn()
		time.Sleep(time.Second)
		if n := churn(); n != handshakesPerS {
			t.Errorf("%d handshakes in a second, want %d", n, handshakesPerS)
		}
	})
}

func TestOneSubnetCostsAVolunteerFewHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(volunteerConns, 1, usualShare)
		admitted := 0
		for i := range 10_000 {
			time.Sleep(time.Millisecond)
			if leave, ok := a.Admit(netip.AddrFrom4([4]byte{203, 0, 113, byte(i)}), true); ok {
				leave()
				admitted++
			}
		}
		if admitted < volunteerConns || admitted > 600 {
			t.Errorf("it was allowed %d handshakes in 10 s", admitted)
		}
	})
}

func TestSessionsWithTrackersLeaveRoomForOnePeer(t *testing.T) {
	w := newWorld(t)
	w.tracker(Config{})
	small := w.start(dialable, Config{MaxConns: 1})
	caller := w.peers(dialable)[0]
	awaitReach(t, small, dialable)
	held := dial(t, caller, small.Self(), Direct)
	defer held.Close()
	if c, err := caller.Dial(t.Context(), small.Self(), Exchange, DialOptions{}); err == nil && errors.Join(roundTrip(c, 1), c.Close()) == nil {
		t.Error("the Host took a second peer")
	}
}

func TestAFullHostTurnsAwayAllButTrackers(t *testing.T) {
	w := newWorld(t)
	tracker := w.tracker(Config{})
	// The limit allows the node's session with the tracker, and one more connection.
	full := w.start(dialable, Config{MaxConns: 2})
	caller := w.peers(dialable)[0]
	awaitReach(t, full, dialable)
	works := func() bool {
		c, err := caller.Dial(t.Context(), full.Self(), Exchange, DialOptions{})
		return err == nil && errors.Join(roundTrip(c, 1), c.Close()) == nil
	}

	held := dial(t, caller, full.Self(), Direct)
	if works() {
		t.Error("a full Host took a caller")
	}
	dial(t, tracker, full.Self(), Direct).Close()
	held.Close()
	eventually(t, "room", works)
}

// Each dial-back result may name peers to dial, and a tracker may send any number of results.
func TestAFloodOfDialBackResultsStartsFewDials(t *testing.T) {
	w := newWorld(t)
	tracker := w.tracker(Config{})
	h := w.peers(cone)[0]
	channels, err := tracker.switchboard.channelsTo(h.id)
	if err != nil {
		t.Fatal(err)
	}
	victim := wire.Peer{ID: wire.PeerID{1}, Addrs: []string{"127.0.0.1:9"}}
	for port := range uint16(32) {
		channels[0].send(&wire.Reachability{Addr: netip.AddrPortFrom(localhost(), port), Observers: []wire.Peer{victim}})
	}
	channels[0].send(&wire.Reachability{Addr: netip.MustParseAddrPort("127.0.0.2:1"), Dialable: true})
	// Once the host knows that it can be dialled, it has read all of the results.
	awaitReach(t, h, dialable)

	h.Close()
	w.mu.Lock()
	defer w.mu.Unlock()
	// The victim may be dialled twice for the first result, and twice for the latest.
	if n := w.dialled[victim.ID]; n > 4 {
		t.Errorf("the victim was dialled %d times", n)
	}
}

func FuzzOpening(f *testing.F) {
	f.Add(make([]byte, binary.Size(opening{})))
	f.Add([]byte{1, 9})
	f.Fuzz(func(t *testing.T, data []byte) {
		o, err := readOpening(bytes.NewReader(data))
		if err != nil {
			return
		}
		again, _ := binary.Append(nil, binary.BigEndian, o)
		if !bytes.HasPrefix(data, again) || o.Path.String() == "" {
			t.Errorf("read %+v from %x", o, data)
		}
	})
}
