package network

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// stallHandshakes takes every slot for QUIC's handshakes that a Host will give to an address, and never gives one back.
func stallHandshakes(h *Host, ip netip.Addr) {
	for ok := true; ok; {
		_, ok = h.admission.AdmitHandshake(ip)
	}
}

func stallFromSubnets(h *Host, subnets int) {
	for i := range subnets {
		stallHandshakes(h, netip.AddrFrom4([4]byte{198, 18 + byte(i/256), byte(i), 1}))
	}
}

func TestHundredsOfSubnetsThatStallLeaveANewcomerItsHandshake(t *testing.T) {
	needLoopbackSubnets(t)
	w := newWorld(t)
	seed := w.start(dialable, Config{Role: wire.Seed})
	stallFromSubnets(seed, 500)
	newcomer := w.start(dialable, Config{Listen: "127.9.0.1:0"})
	if _, err := newcomer.connector.dialQUIC(t.Context(), seed.id, seed.sockets.Addr()); err != nil {
		t.Error(err)
	}
	stallFromSubnets(seed, 2*maxHandshakes)
	seed.admission.mu.Lock()
	defer seed.admission.mu.Unlock()
	if taken := seed.admission.handshakes.taken; taken > maxHandshakes {
		t.Errorf("%d handshakes are in progress", taken)
	}
}

func TestANewcomerGetsInOverTCPWhileQUICsHandshakesAreStalled(t *testing.T) {
	needLoopbackSubnets(t)
	for name, stall := range map[string]func(*Host){
		"by a neighbour":        func(h *Host) { stallHandshakes(h, netip.MustParseAddr("127.9.0.2")) },
		"by a thousand subnets": func(h *Host) { stallFromSubnets(h, maxHandshakes) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			seed := w.start(dialable, Config{Role: wire.Seed})
			tracker := w.tracker(Config{})
			stall(seed)
			stall(tracker)
			newcomer := w.start(dialable, Config{Listen: "127.9.0.1:0"})
			p, err := newcomer.connector.quicFirst(t.Context(), seed.id, seed.sockets.Addr())
			if err != nil || p.OverUDP() {
				t.Fatalf("the seed was not reached over TCP: %v", err)
			}
			eventually(t, "a session with the tracker", func() bool { return hasMember(tracker, newcomer) })
		})
	}
}

// A second handshake from each peer that it turns away would prolong a tracker's overload.
func TestATrackerThatIsShortOfCPUIsNotTriedOverTCPToo(t *testing.T) {
	w := newWorld(t)
	peer := w.start(dialable, Config{})
	tracker := w.tracker(Config{})
	tracker.admission.mu.Lock()
	tracker.admission.shedder.assured.SetBurst(0)
	tracker.admission.shedder.further.SetBurst(0)
	tracker.admission.mu.Unlock()
	// The refusal is ready before the race begins, so that no timer can start the fallback.
	_, refusal := peer.connector.dialQUIC(t.Context(), tracker.id, tracker.sockets.Addr())
	var triedTCP atomic.Bool
	overQUIC := func(context.Context, wire.PeerID, netip.AddrPort) (*transport.Stream, error) { return nil, refusal }
	overTCP := func(context.Context, wire.PeerID, netip.AddrPort) (*transport.Stream, error) {
		triedTCP.Store(true)
		return nil, errors.ErrUnsupported
	}
	if _, err := peer.connector.either(t.Context(), tracker.id, tracker.sockets.Addr(), overQUIC, overTCP); !isRefusal(err) || triedTCP.Load() {
		t.Errorf("the dial gave %v; it tried TCP: %v", err, triedTCP.Load())
	}
}
