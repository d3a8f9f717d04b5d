package network

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A distantConn seems to come from any address.
type distantConn struct {
	Conn
	from netip.AddrPort
}

func (distantConn) Remote() wire.PeerID    { return wire.PeerID{1} }
func (c distantConn) From() netip.AddrPort { return c.from }
func (distantConn) OverUDP() bool          { return true }

func introducerAt(t *testing.T, h *Host, addr string, trusted bool) (*Introducer, <-chan wire.Message) {
	sent := make(chan wire.Message, 1000)
	i := h.AddIntroducer(distantConn{from: netip.MustParseAddrPort(addr)}, trusted, func(m wire.Message) { sent <- m })
	t.Cleanup(i.Close)
	return i, sent
}

func TestAnIntroducerCannotAimDialsInwards(t *testing.T) {
	h := newWorld(t).start(wire.ReachDialable, Config{})
	const public, lan, local = "198.51.100.1:4100", "192.168.1.9:4100", "127.0.0.9:4100"
	for _, c := range []struct {
		introducer, named string
		want              bool
	}{
		{public, "203.0.113.5:4100", true},
		{public, "[2001:db8::5]:4100", true},
		{public, "192.168.1.1:80", false},
		{public, "[::ffff:192.168.1.1]:80", false},
		{public, "100.64.0.1:80", false},
		{public, "169.254.169.254:80", false},
		{public, "[fd00::1]:80", false},
		{public, "127.0.0.1:22", false},
		{public, "0.0.0.0:22", false},
		{public, "224.0.0.1:5353", false},
		{public, "255.255.255.255:9", false},
		{public, "router.lan:80", false},
		{lan, "192.168.1.10:4100", true},
		{lan, "127.0.0.1:22", false},
		{local, "127.0.0.10:4100", true},
		{local, "192.168.1.1:80", false},
	} {
		i, sent := introducerAt(t, h, c.introducer, true)
		id := wire.PeerID{2}
		referred := i.Refer(wire.Peer{ID: id, Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: []string{c.named, "10.0.0.1:80"}})
		if len(referred.Addrs) > 0 || referred.Role == wire.Tracker {
			t.Errorf("the referral is %+v", referred)
		}
		if addrs := h.introducers.address(referred).Addrs; (len(addrs) == 1) != c.want || len(addrs) > 1 {
			t.Errorf("%s named %s, and the Host would dial %v", c.introducer, c.named, addrs)
		}
		if addr, _ := netip.ParseAddrPort(c.named); !c.want {
			accepted := &wire.Reply{Peer: id, Accepted: true, Addr: addr}
			i.Hear(accepted)
			i.Hear(&wire.Call{Peer: id, Addr: addr})
			if accepted.Accepted || len(sent) != 1 {
				t.Errorf("%s had the Host take up a call at %s", c.introducer, c.named)
			}
		}
		i.Close()
		if addrs := h.introducers.address(referred).Addrs; len(addrs) > 0 {
			t.Errorf("the referral to %v outlived its introducer", addrs)
		}
	}
}

func TestUnprovenDialsAreRationed(t *testing.T) {
	subnet := func(n int) netip.Prefix { return SubnetOf(netip.AddrFrom4([4]byte{198, byte(n >> 8), byte(n), 1})) }
	liar, honest, victim := subnet(1000), subnet(1001), subnet(0)
	var dials unprovenDials
	now := time.Now()
	allowed := func(by netip.Prefix, target func(int) netip.Prefix) (n int) {
		for i := range 500 {
			if dials.add(by, wire.PeerID{byte(i)}, target(i), now) {
				n++
			}
		}
		return n
	}
	atVictim := func(int) netip.Prefix { return victim }

	if n := allowed(liar, atVictim); n != maxUnprovenPerTarget {
		t.Errorf("%d dials were aimed at one subnet", n)
	}
	dials.prove(wire.PeerID{0}, liar)
	if n := allowed(liar, atVictim); n != 0 {
		t.Errorf("a connection from elsewhere earned %d more", n)
	}
	dials.prove(wire.PeerID{0}, victim)
	if n := allowed(liar, atVictim); n != 1 {
		t.Errorf("a dial that found its peer earned %d more", n)
	}
	if n := allowed(liar, subnet); n != maxUnprovenPerIntroducer-maxUnprovenPerTarget {
		t.Errorf("%d dials were aimed at other subnets", n)
	}
	if n := allowed(honest, atVictim); n != maxUnprovenPerTarget {
		t.Errorf("the liar left another introducer %d dials", n)
	}
	now = now.Add(unprovenMemory)
	if n := allowed(liar, atVictim); n != maxUnprovenPerTarget {
		t.Errorf("later, %d dials were allowed", n)
	}
}

func TestOnlyASeedJudgesReach(t *testing.T) {
	h := newWorld(t).start(wire.ReachDialable, Config{})
	donor, _ := introducerAt(t, h, "198.51.100.1:4100", false)
	seed, _ := introducerAt(t, h, "203.0.113.1:4101", true)
	outer := netip.MustParseAddrPort("192.0.2.7:5000")
	for _, step := range []struct {
		from *Introducer
		says wire.Message
		want wire.Reach
	}{
		{donor, &wire.Reachability{Dialable: true, Addr: outer}, wire.ReachUnknown},
		{seed, &wire.Observed{Addr: outer}, wire.ReachUnknown},
		{seed, &wire.Reachability{Addr: outer}, wire.ReachCone},
		{donor, &wire.Observed{Addr: netip.AddrPortFrom(outer.Addr(), 5001)}, wire.ReachSymmetric},
	} {
		step.from.Hear(step.says)
		if got := h.Self().Reach; got != step.want {
			t.Fatalf("after %+v the reach is %v; want %v", step.says, got, step.want)
		}
	}
}
