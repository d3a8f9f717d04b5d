package network

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestANameOutlastsASlowOrDeadNameServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answer atomic.Pointer[netip.Addr]
		r := newResolver(t.Context())
		r.lookup = func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
			if ip := answer.Load(); ctxtime.Sleep(ctx, 5*time.Second) && ip != nil {
				return []netip.Addr{*ip}, nil
			}
			return nil, errors.New("no answer")
		}
		dial := func(want string) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			defer cancel()
			got := ""
			if addrs, err := r.resolve(ctx, "swarm.example:1"); err == nil {
				got = addrs[0].String()
			}
			if got != want {
				t.Errorf("got %q, want %q", got, want)
			}
			time.Sleep(10 * time.Second)
		}
		answer.Store(new(netip.MustParseAddr("192.0.2.1")))
		dial("") // The lookup goes on after this dial has given up.
		answer.Store(nil)
		dial("192.0.2.1:1")
		answer.Store(new(netip.MustParseAddr("192.0.2.2")))
		dial("192.0.2.1:1")
		dial("192.0.2.2:1")
	})
}

func TestATrackersCallIsAnsweredAtItsSessionsAddress(t *testing.T) {
	w := newWorld(t)
	tracker := w.tracker(Config{})
	hosts := w.peers(cone, cone)
	hosts[0].connector.calls.rememberFailure(hosts[1].id)
	for _, h := range hosts {
		h.mu.Lock()
		h.links[tracker.id].tracker.Addrs = []string{"a name that no longer resolves"}
		h.mu.Unlock()
	}
	dial(t, tracker, hosts[0].Self(), Reverse)
	dial(t, hosts[0], hosts[1].Self(), Relayed)
}

func TestASeedIsDialledAtItsSignedAddressToo(t *testing.T) {
	w := newWorld(t)
	seed, chatter := w.start(dialable, Config{Role: wire.Seed}), w.start(cone, Config{})
	chatter.SetSeeds([]wire.Peer{seed.Self()})
	dial(t, chatter, wire.Peer{ID: seed.id, Role: wire.Seed, Reach: dialable, Addrs: []string{"127.0.0.1:1"}}, Direct)
}

func TestALastResortTriesAFailedPunchAfresh(t *testing.T) {
	w := newWorld(t)
	w.tracker(Config{NoRelay: true})
	hosts := w.peers(cone, cone)
	hosts[0].SetGrace(patience)
	hosts[0].connector.calls.rememberFailure(hosts[1].id)
	dial(t, hosts[0], hosts[1].Self(), Punched)
}

func TestOneFailedPunchIsSoonForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := newCallTable()
		for _, memory := range []time.Duration{30 * time.Second, 2 * time.Minute, 8 * time.Minute, 30 * time.Minute} {
			calls.rememberFailure(wire.PeerID{1})
			time.Sleep(memory - time.Second)
			remembered := calls.failedBefore(wire.PeerID{1})
			time.Sleep(time.Second)
			if !remembered || calls.failedBefore(wire.PeerID{1}) {
				t.Errorf("a failure was not remembered for %v", memory)
			}
		}
	})
}

func TestASilentSessionOverTCPIsDialledAgain(t *testing.T) {
	w := newWorld(t)
	w.noUDP = true
	tracker := w.tracker(Config{})
	// This tracker takes connections and says nothing on them, as if a firewall dropped their packets.
	conns := make(chan Conn, 100)
	tracker.Handle(Tracker, func(c Conn) { conns <- c })
	peer := w.start(cone, Config{})
	var silent *TrackerSession
	eventually(t, "a session", func() bool { silent = sessionWith(peer, tracker); return silent != nil })
	time.Sleep(wire.Silence)
	eventually(t, "another session", func() bool { s := sessionWith(peer, tracker); return s != nil && s != silent })
}

func TestANodeWhoseOnlyAddressIsIPv6DialsIPv6(t *testing.T) {
	to := wire.Peer{Reach: dialable, Addrs: []string{"198.51.100.1:1", "[2001:db8:2::1]:1"}}
	if r := planRoute(wire.Peer{Reach: cone}, netip.MustParseAddr("2001:db8:1::1"), to); len(r.unproven) != 1 {
		t.Errorf("the route is %+v", r)
	}
}

func TestAZoneDoesNotHideAnAddressOfOurOwnNetwork(t *testing.T) {
	const zoned = "[2001:db8:1::99%1]:80"
	self := wire.Peer{Reach: cone, Addrs: []string{"203.0.113.7:1", "[2001:db8:1::7]:1"}}
	claim := wire.Peer{Reach: cone, Addrs: []string{"198.51.100.1:1", zoned}}
	if r := planRoute(self, ipOf(self.Addrs[0]), claim); r.hasGuesses() {
		t.Errorf("the route is %+v", r)
	}
	i, _ := introducerAt(t, newWorld(t).start(dialable, Config{}), "198.51.100.1:4100", false)
	if i.mayName(netip.MustParseAddrPort(zoned)) {
		t.Error("a stand-in may name it")
	}
}

func TestAMemberCanAimFewDialsAtAThirdPartysIPv6Address(t *testing.T) {
	w := newWorld(t)
	h := w.start(cone, Config{})
	victim := []string{"[2001:db8:dead::1]:443"}
	// The dials end before they send anything.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for i := range 100 {
		to := wire.Peer{ID: wire.PeerID{byte(i)}, Addrs: []string{"198.51.100.1:1", victim[0]}}
		h.connector.dialGuesses(ctx, to, route{unproven: victim})
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if dials := w.attempts[Direct]; dials != maxUnprovenPerTarget {
		t.Errorf("%d dials were aimed at the victim", dials)
	}
}

func TestAnUnannouncedLANAddressGetsOnlyARationOfQUIC(t *testing.T) {
	w := newWorld(t)
	w.noUDP = true // A dial over QUIC ends before it sends anything.
	h, printer := w.start(cone, Config{}), w.start(dialable, Config{})
	const router = "203.0.113.7:1"
	for _, reach := range []wire.Reach{dialable, unknown, cone, symmetric} {
		claim := wire.Peer{Reach: reach, Addrs: []string{router, "192.168.1.200:9100"}}
		if r := planRoute(wire.Peer{Reach: cone}, ipOf(router), claim); slices.Contains(r.direct, claim.Addrs[1]) {
			t.Errorf("a %v peer's LAN address is dialled as if it were proven", reach)
		}
	}

	inHome := []string{printer.sockets.Addr().String()}
	for range 100 {
		if p, err := h.connector.dialGuesses(t.Context(), wire.Peer{ID: printer.id, Addrs: []string{router}}, route{nearby: inHome}); err == nil {
			p.Abort()
			t.Fatal("it was dialled over TCP")
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if dials := w.dialled[printer.id]; dials != maxUnprovenPerTarget {
		t.Errorf("%d dials were aimed at it", dials)
	}
}

// Behind a carrier's NAT, or in the same subnet, a stranger can name this node's router as its own.
func TestAMemberBehindTheSameRouterCannotPassAThirdPartyOffAsItsLAN(t *testing.T) {
	const router, lan, ourIPv6LAN, thirdParty = "203.0.113.7:1", "192.168.1.2:1", "[2001:db8:1::2]:1", "[2001:db8:dead::1]:443"
	for _, selfAddrs := range [][]string{{router, "[2001:db8:1::7]:1"}, {router}} {
		for _, reach := range []wire.Reach{dialable, unknown, cone, symmetric} {
			claim := wire.Peer{Reach: reach, Addrs: []string{router, lan, ourIPv6LAN, thirdParty}}
			r := planRoute(wire.Peer{Reach: cone, Addrs: selfAddrs}, ipOf(router), Vet(claim, SubnetOf(ipOf(router))))
			unrationed := slices.Concat(r.direct, r.nearby)
			hasIPv6 := len(selfAddrs) > 1
			if slices.Contains(unrationed, thirdParty) || !slices.Contains(unrationed, lan) || slices.Contains(unrationed, ourIPv6LAN) != hasIPv6 {
				t.Errorf("from %v, a %v peer is dialled at %v", selfAddrs, reach, unrationed)
			}
			if slices.Contains(r.unproven, thirdParty) != (hasIPv6 && reach != dialable) {
				t.Errorf("from %v, the guesses for a %v peer are %v", selfAddrs, reach, r.unproven)
			}
		}
	}
}

func TestNoMemberCanAimADialAtAThirdParty(t *testing.T) {
	self := wire.Peer{Reach: cone, Addrs: []string{"203.0.113.7:1", "[2001:db8:1::7]:1"}}
	claim := wire.Peer{Reach: cone, Addrs: []string{"198.51.100.1:1", "[2001:db8:dead::1]:443"}}
	var err error
	if r := planRoute(self, ipOf(self.Addrs[0]), Vet(claim, SubnetOf(ipOf(claim.Addrs[0])))); r.hasGuesses() {
		err = errors.New("an address that nobody has seen the member use is dialled")
	}
	knownbug.Shows(t, "9.17-dials-at-third-parties", err, "an address that nobody has seen the member use is dialled")
}

func TestAPunchedConnectionIsMadeAgainWithNoTracker(t *testing.T) {
	w := newWorld(t)
	tracker := w.tracker(Config{NoRelay: true})
	hosts := w.peers(cone, cone)
	peer := hosts[1].Self()
	hosts[0].SetGrace(time.Second)
	first := dial(t, hosts[0], peer, Punched)
	tracker.Close()
	first.Close()
	dial(t, hosts[0], peer, Punched)
}

func TestAReverseConnectionIsMadeAgainWithNoTracker(t *testing.T) {
	w := newWorld(t)
	tracker := w.tracker(Config{NoRelay: true})
	hosts := w.peers(dialable, cone)
	peer := hosts[1].Self()
	hosts[0].SetGrace(time.Second)
	first := dial(t, hosts[0], peer, Reverse)
	tracker.Close()
	first.Close()
	// The pretended NATs keep no mappings, and let a punch through only between two cones.
	w.mu.Lock()
	w.nats[hosts[0].id] = cone
	w.mu.Unlock()
	if first.OverUDP() { // On a very busy machine, TCP may have won.
		dial(t, hosts[0], peer, Punched)
	}
}
