package network

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// echoHost starts a host with no trackers.
func echoHost(t *testing.T, cfg Config) *Host {
	cfg.Key = newKey()
	cfg.Listen = "127.0.0.1:0"
	h, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { h.Close() })
	h.Handle(Exchange, echo)
	return h
}

// talks returns nil if one host can dial another and be answered.
func talks(t *testing.T, from, to *Host) error {
	c, err := from.Dial(t.Context(), to.Self(), Exchange, DialOptions{})
	if err != nil {
		return err
	}
	defer c.Close()
	return roundTrip(c, 100)
}

func TestTheGateBreaksConnectionsAndRefusesBothWays(t *testing.T) {
	ticket := newKey()
	keeper, invited, other := echoHost(t, Config{}), echoHost(t, Config{Ticket: ticket}), echoHost(t, Config{})
	kept, in, out := dial(t, invited, keeper.Self(), Direct), dial(t, other, keeper.Self(), Direct), dial(t, keeper, other.Self(), Direct)

	keeper.SetGate(func(_ wire.PeerID, _ netip.Addr, shown Ticket) wire.Denial {
		if shown == Ticket(idOf(ticket)) {
			return wire.Admitted
		}
		return wire.Uninvited
	})
	if err := errors.Join(roundTrip(kept, 100), talks(t, invited, keeper), talks(t, keeper, invited)); err != nil {
		t.Errorf("with the invited peer: %v", err)
	}
	if roundTrip(in, 100) == nil || roundTrip(out, 100) == nil {
		t.Error("a connection with the other peer still works")
	}
	if talks(t, other, keeper) == nil || !errors.Is(talks(t, keeper, other), ErrDenied) {
		t.Error("a new connection with the other peer works")
	}
}

func TestTrafficIsCountedOnceBySubnet(t *testing.T) {
	a, b := echoHost(t, Config{}), echoHost(t, Config{})
	c := dial(t, a, b.Self(), Direct)
	a.TakeTraffic(1)
	if err := roundTrip(c, notableBytes); err != nil {
		t.Fatal(err)
	}
	c.Close()
	var got []wire.Traffic
	eventually(t, "it is counted", func() bool { got = append(got, a.TakeTraffic(1)...); return len(got) > 0 })
	if got[0].Network != c.Subnet() || got[0].ReceivedBytes < notableBytes {
		t.Errorf("counted %+v", got)
	}
	if again := a.TakeTraffic(1); slices.ContainsFunc(again, func(t wire.Traffic) bool { return t.ReceivedBytes > 0 }) {
		t.Errorf("counted again: %+v", again)
	}
}

func TestABanOfTheRelaysNetworkDoesNotBreakItsCircuits(t *testing.T) {
	w := newWorld(t)
	w.tracker(Config{})
	hosts := w.peers(cone, cone)
	hosts[0].connector.calls.rememberFailure(hosts[1].id)
	hosts[0].SetGate(func(_ wire.PeerID, addr netip.Addr, _ Ticket) wire.Denial {
		if addr.IsLoopback() {
			return wire.Banned
		}
		return wire.Admitted
	})
	dial(t, hosts[0], hosts[1].Self(), Relayed)
}

func TestStrangersTrafficIsNotCounted(t *testing.T) {
	keeper, member, stranger := echoHost(t, Config{}), echoHost(t, Config{}), echoHost(t, Config{})
	keeper.SetGate(func(id wire.PeerID, _ netip.Addr, _ Ticket) wire.Denial {
		if id == stranger.id {
			return wire.Uninvited
		}
		return wire.Admitted
	})
	junk, err := net.Dial("udp", keeper.Self().Addrs[0])
	if err != nil {
		t.Fatal(err)
	}
	defer junk.Close()
	for first := range 256 {
		junk.Write(append([]byte{byte(first)}, make([]byte, 100)...))
	}
	over := func(from *Host, dial dialer) error {
		p, err := dial(t.Context(), keeper.id, keeper.sockets.Addr())
		if err != nil {
			t.Fatal(err)
		}
		c, err := from.open(p, Exchange, Direct)
		if err != nil {
			return err
		}
		defer c.Close()
		return roundTrip(c, 10_000)
	}
	if over(stranger, stranger.connector.dialQUIC) == nil || over(stranger, stranger.connector.dialTCP) == nil {
		t.Fatal("the stranger was served")
	}
	if sent, received := keeper.WireBytes(); sent+received != 0 {
		t.Errorf("%d bytes sent and %d received were counted for strangers", sent, received)
	}
	if err := errors.Join(over(member, member.connector.dialQUIC), over(member, member.connector.dialTCP)); err != nil {
		t.Fatal(err)
	}
	eventually(t, "a member's bytes to be counted", func() bool {
		sent, received := keeper.WireBytes()
		return min(sent, received) > 22_000
	})
}

func TestAFullHostMakesRoomByClosingAnIdleConnection(t *testing.T) {
	full, first, second := echoHost(t, Config{MaxConns: 1}), echoHost(t, Config{}), echoHost(t, Config{})
	dial(t, first, full.Self(), Direct)
	full.WhenFull(func(_ netip.Prefix, conns int) bool { return conns == 1 })
	if err := talks(t, second, full); err != nil {
		t.Error(err)
	}
}

func TestThoseWhoUseAHostAsAStandInCannotKeepEverybodyFromItsWeights(t *testing.T) {
	full, visitor, chatter := echoHost(t, Config{MaxConns: 1}), echoHost(t, Config{}), echoHost(t, Config{})
	full.Handle(StandIn, echo)
	visit, err := visitor.Dial(t.Context(), full.Self(), StandIn, DialOptions{})
	if err != nil || roundTrip(visit, 1) != nil {
		t.Fatalf("the visit failed: %v", err)
	}
	defer visit.Close()
	dial(t, chatter, full.Self(), Direct)
	if roundTrip(visit, 1) == nil || talks(t, visitor, full) == nil {
		t.Error("the host has two connections")
	}
}

func TestSiblingsShareTheLimitOnConnections(t *testing.T) {
	donor := echoHost(t, Config{MaxConns: 21})
	chatter := echoHost(t, Config{MaxConns: 21, Sibling: donor})
	if donor.MaxConns()+chatter.MaxConns() != 21 {
		t.Errorf("they may have %d and %d connections", donor.MaxConns(), chatter.MaxConns())
	}
	chatter.Close()
	eventually(t, "the donor to have them all again", func() bool { return donor.MaxConns() == 21 })
}

func TestStrangersTrafficIsNotCountedAtATracker(t *testing.T) {
	pages := make(chan net.Conn, 1)
	tracker := echoHost(t, Config{Role: wire.Tracker, Hosting: Hosting{OnHTTP: func(c net.Conn) { pages <- c }}})
	for _, protocol := range []string{"udp", "tcp"} {
		junk, err := net.Dial(protocol, tracker.Self().Addrs[0])
		if err != nil {
			t.Fatal(err)
		}
		defer junk.Close()
		for first := range 16 {
			junk.Write(append([]byte{byte(first)}, make([]byte, 500)...))
		}
	}
	page := <-pages
	defer page.Close()
	page.Read(make([]byte, 1000))
	page.Write(make([]byte, 12_000)) // A redirect repeats a stranger's path, however long.
	time.Sleep(100 * time.Millisecond)
	if sent, received := tracker.WireBytes(); sent+received != 0 {
		t.Errorf("%d bytes sent and %d received were counted for strangers", sent, received)
	}
	page.LocalAddr().(interface{ Admit() }).Admit()
	if sent, _ := tracker.WireBytes(); sent < 12_000 {
		t.Errorf("%d bytes were counted for a visitor who has shown the link", sent)
	}

	tracker.Handle(Tracker, echo)
	peer := echoHost(t, Config{})
	p, err := peer.LinkTo(tracker.Self()).requestTicket(t.Context(), tracker.id, tracker.sockets.Addr(), nil)
	if err != nil {
		t.Fatal(err)
	}
	c, err := peer.open(p, Tracker, Direct)
	if err != nil || roundTrip(c, 1) != nil || roundTrip(c, 40_000) != nil {
		t.Fatal("a member was not answered", err)
	}
	eventually(t, "a member's session to be counted", func() bool {
		sent, received := tracker.WireBytes()
		return min(sent, received) > 40_000
	})
}
