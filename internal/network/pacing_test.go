package network

import (
	"net/netip"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A governor steers only when its probes are answered, and the replies are believable.
func TestProbesCrossEveryPath(t *testing.T) {
	tests := map[string]struct {
		nat   wire.Reach
		noUDP bool
		path  Path
	}{
		"direct":  {nat: wire.ReachDialable, path: Direct},
		"punched": {nat: wire.ReachCone, path: Punched},
		"relayed": {nat: wire.ReachSymmetric, path: Relayed},
		"no UDP":  {nat: wire.ReachDialable, noUDP: true, path: Direct},
	}
	for name, tt := range tests {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.tracker(Config{})
			w.tracker(Config{})
			hosts := w.peers(tt.nat, tt.nat)
			w.mu.Lock()
			w.noUDP = tt.noUDP
			w.mu.Unlock()
			c := dial(t, hosts[0], hosts[1].Self(), tt.path)
			if overUDP := c.(*conn).OverUDP(); tt.path != Relayed && overUDP == tt.noUDP {
				t.Fatalf("over UDP: %v", overUDP)
			}
			const bytes = 300_000
			var sent int64
			// The governor counts at its ticks, so it may lack the latest bytes.
			governs := func(h *Host) bool {
				state := h.pacer.State()
				return state.Steered && state.SentBytes >= max(bytes, sent-bytes)
			}
			eventually(t, "the governors at both ends to count what is sent, and to steer by their probes", func() bool {
				if err := roundTrip(c, bytes); err != nil {
					t.Fatal(err)
				}
				sent += bytes
				return governs(hosts[0]) && governs(hosts[1])
			})
		})
	}
}

func TestOnlyWhatCrossesTheLinkIsPaced(t *testing.T) {
	tests := []struct {
		pacing       Pacing
		public, peer string
		want         bool
	}{
		{PaceByRole, "203.0.113.1", "198.51.100.1", true},
		{PaceByRole, "203.0.113.1", "192.168.1.7", false},
		{PaceByRole, "203.0.113.1", "203.0.113.1", false},
		{PaceByRole, "203.0.113.1", "127.0.0.1", false},
		{PaceByRole, "10.0.0.1", "10.0.0.2", true},
		{PaceByRole, "10.0.0.1", "10.0.0.1", false},
		{Greedy, "203.0.113.1", "198.51.100.1", true},
		{Unpaced, "203.0.113.1", "198.51.100.1", false},
	}
	for _, tt := range tests {
		h := &Host{pacing: tt.pacing, reach: reachMonitor{public: netip.MustParseAddr(tt.public)}}
		if got := h.paces(netip.MustParseAddr(tt.peer)); got != tt.want {
			t.Errorf("%+v: got %v", tt, got)
		}
	}
}

func TestSiblingsHaveOneGovernor(t *testing.T) {
	w := newWorld(t)
	donor := w.start(wire.ReachDialable, Config{})
	chatter := w.start(wire.ReachDialable, Config{Sibling: donor})
	c := dial(t, chatter, w.start(wire.ReachDialable, Config{}).Self(), Direct)
	first := donor.Rates().UpBytesPerS
	eventually(t, "the chatter's traffic to change the donor's rate", func() bool {
		if err := roundTrip(c, 300_000); err != nil {
			t.Fatal(err)
		}
		return donor.Rates().UpBytesPerS != first
	})
}

// A caller that does not ask for probes must not get weights at any rate that it likes.
func TestACallerCannotOptOutOfPacing(t *testing.T) {
	w := newWorld(t)
	callee, caller := w.start(wire.ReachDialable, Config{}), w.start(wire.ReachDialable, Config{Pacing: Unpaced})
	dial(t, caller, callee.Self(), Direct)
	if err := roundTrip(dial(t, caller, callee.Self(), Direct), 200_000); err != nil {
		t.Fatal(err)
	}
	if got := caller.Rates(); got != (Rates{}) {
		t.Errorf("the Unpaced Host's governor has run: %+v", got)
	}
	if callee.Rates() == (Rates{}) {
		t.Error("the callee's governor has not run")
	}
}

func TestASeedAtHomeGivesWayUnlessToldNotTo(t *testing.T) {
	atHome := Hosting{AtHome: true}
	onServer := Config{Role: wire.Seed}.manner()
	polite := Config{Role: wire.Seed, Hosting: atHome}.manner()
	told := Config{Role: wire.Seed, Hosting: atHome, Pacing: Greedy}.manner()
	if onServer != governor.Greedy || polite != governor.Polite || told != governor.Greedy {
		t.Errorf("on a server: %v; at home: %v; at home with --whole-link: %v", onServer, polite, told)
	}
}
