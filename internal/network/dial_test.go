package network

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	unknown   = wire.ReachUnknown
	dialable  = wire.ReachDialable
	cone      = wire.ReachCone
	symmetric = wire.ReachSymmetric
)

func TestEachPairGetsItsBestPath(t *testing.T) {
	w := newWorld(t)
	trackers := []*Host{w.tracker(Config{}), w.tracker(Config{})}
	nats := []wire.Reach{dialable, cone, symmetric}
	hosts := w.peers(append(nats, nats...)...)
	want := [][]Path{
		{Direct, Reverse, Reverse},
		{Direct, Punched, Relayed},
		{Direct, Relayed, Relayed},
	}
	for i, from := range hosts[:3] {
		for j, to := range hosts[3:] {
			t.Run(nats[i].String()+" to "+nats[j].String(), func(t *testing.T) {
				if got := from.Reaches(to.Self()); got != (want[i][j] != Relayed) {
					t.Errorf("Reaches = %v", got)
				}
				dial(t, from, to.Self(), want[i][j])
			})
		}
	}
	for _, tracker := range trackers {
		// A tracker dials peers in this way when it audits them.
		dial(t, tracker, hosts[2].Self(), Reverse)
	}
}

func TestAFailedPunchIsRemembered(t *testing.T) {
	w := newWorld(t)
	w.noPunch = true
	w.tracker(Config{})
	hosts := w.peers(cone, cone)
	for range 2 {
		if _, err := hosts[0].Dial(t.Context(), hosts[1].Self(), Exchange, DialOptions{}); !errors.Is(err, ErrNoPath) {
			t.Fatalf("got %v, want ErrNoPath", err)
		}
	}
	if hosts[0].Reaches(hosts[1].Self()) {
		t.Error("Reaches still has hope")
	}
	dial(t, hosts[0], hosts[1].Self(), Relayed)
	w.mu.Lock()
	defer w.mu.Unlock()
	if n := w.attempts[Punched]; n != 1 {
		t.Errorf("%d punches, want 1", n)
	}
}

func TestALateNodeSeesOneSlowHandshakeThrough(t *testing.T) {
	w := newWorld(t)
	w.slowness = dialTimeout + fallbackWait
	late := w.start(wire.ReachDialable, Config{})
	far := w.start(wire.ReachDialable, Config{})
	late.SetGrace(patience)
	dial(t, late, wire.Peer{ID: far.id, Reach: wire.ReachDialable, Addrs: []string{far.sockets.Addr().String()}}, Direct)
	w.mu.Lock()
	defer w.mu.Unlock()
	if n := w.dialled[far.id]; n != 1 {
		t.Errorf("it began %d handshakes", n)
	}
}

func TestAMomentWithoutUDPDoesNotEndPunching(t *testing.T) {
	w := newWorld(t)
	w.noUDP = true
	w.tracker(Config{})
	h := regainUDP(t, w)
	dial(t, w.peers(cone)[0], h.Self(), Punched)
}

// regainUDP starts a peer behind a cone NAT with UDP blocked, then unblocks UDP,
// and waits until the peer has found its kind of NAT.
func regainUDP(t *testing.T, w *world) *Host {
	t.Helper()
	h := w.start(cone, Config{})
	awaitReach(t, h, symmetric)
	w.mu.Lock()
	w.noUDP = false
	w.mu.Unlock()
	awaitReach(t, h, cone)
	return h
}

func TestARestartedPeerIsReachableAtOnce(t *testing.T) {
	w := newWorld(t)
	w.tracker(Config{})
	caller := w.peers(cone)[0]
	key := newKey()
	before := w.start(cone, Config{Key: key})
	awaitReach(t, before, cone)
	dial(t, caller, before.Self(), Punched)
	before.Close()
	if _, err := caller.Dial(t.Context(), before.Self(), Exchange, DialOptions{}); err == nil {
		t.Fatal("dialled a dead peer")
	}
	awaitReach(t, w.start(cone, Config{Key: key}), cone)
	dial(t, caller, before.Self(), Punched)
}

func TestCallsOutliveATracker(t *testing.T) {
	w := newWorld(t)
	key := newKey()
	// This address stays reserved, so the first tracker can listen there again.
	addr, err := loopback.FreeAddr()
	if err != nil {
		t.Fatal(err)
	}
	first, second := w.tracker(Config{Key: key, Listen: addr}), w.tracker(Config{})
	hosts := w.peers(dialable, symmetric)
	first.Close()
	dial(t, hosts[0], hosts[1].Self(), Reverse)

	second.Close()
	back := w.start(dialable, Config{Key: key, Role: wire.Tracker, Listen: addr})
	eventually(t, "both peers to register again", func() bool {
		return hasMember(back, hosts[0]) && hasMember(back, hosts[1])
	})
	dial(t, hosts[0], hosts[1].Self(), Reverse)
}

func TestACallPassesOverATrackerThatSaysNothing(t *testing.T) {
	w := newWorld(t)
	mute, other := w.tracker(Config{}), w.tracker(Config{})
	muted := new(atomic.Bool)
	muteBroker := w.brokers[mute]
	mute.Handle(Tracker, func(c Conn) { muteBroker.Serve(mutableConn{c, muted}) })
	hosts := w.peers(dialable, symmetric)
	eventually(t, "the caller to meet both trackers, and the callee the other", func() bool {
		from, _ := hosts[0].connector.channels(t.Context())
		return len(from) == 2 && hasMember(other, hosts[1])
	})
	muted.Store(true)
	for range 8 {
		dial(t, hosts[0], hosts[1].Self(), Reverse)
	}
}

// A mutableConn drops what is written to it while it is muted.
type mutableConn struct {
	Conn
	muted *atomic.Bool
}

func (c mutableConn) Write(p []byte) (int, error) {
	if c.muted.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestAnImpostorIsRefused(t *testing.T) {
	w := newWorld(t)
	caller, wanted, impostor := w.start(dialable, Config{}), w.start(dialable, Config{}), w.start(dialable, Config{})
	to := wanted.Self()
	to.Addrs = impostor.Self().Addrs
	if _, err := caller.Dial(t.Context(), to, Exchange, DialOptions{}); err == nil {
		t.Fatal("connected to the wrong key")
	}
	if _, err := caller.connector.dialQUIC(t.Context(), to.ID, impostor.sockets.Addr()); err == nil {
		t.Fatal("connected to the wrong key over QUIC")
	}
}

func TestATrackerIsDialledByNameOnEitherFamily(t *testing.T) {
	w := newWorld(t)
	tracker := w.start(dialable, Config{Role: wire.Tracker, Listen: ":0"})
	_, port, _ := net.SplitHostPort(tracker.Self().Addrs[0])
	for host, listen := range map[string]string{"localhost": "127.0.0.1:0", "::1": "[::1]:0"} {
		t.Run(host, func(t *testing.T) {
			l, err := net.Listen("tcp", listen)
			if err != nil {
				t.Skipf("this machine has no such address: %v", err)
			}
			l.Close()
			to := tracker.Self()
			to.Addrs = []string{net.JoinHostPort(host, port)}
			w.trackers = []wire.Peer{to}
			h := w.start(dialable, Config{Listen: listen})
			awaitReach(t, h, dialable)
			dial(t, h, to, Direct)
		})
	}
}

func TestCloseDeliversLastWordsAndEndsReads(t *testing.T) {
	w := newWorld(t)
	w.tracker(Config{})
	// With only one tracker, the peer behind symmetric NAT would need another peer to observe its address.
	w.tracker(Config{})
	hosts := w.peers(cone, dialable, cone, symmetric)
	const lastWords = 200_000
	for i, path := range []Path{Direct, Punched, Relayed} {
		t.Run(path.String(), func(t *testing.T) {
			heard := make(chan int64, 1)
			hosts[i+1].Handle(Proof, func(c Conn) {
				defer c.Close()
				n, _ := io.Copy(io.Discard, c)
				heard <- n
			})
			c, err := hosts[0].Dial(t.Context(), hosts[i+1].Self(), Proof, DialOptions{AllowRelay: true})
			if err != nil {
				t.Fatal(err)
			}
			read := make(chan error)
			go func() {
				_, err := c.Read(make([]byte, 1))
				read <- err
			}()
			if _, err := c.Write(make([]byte, lastWords)); err != nil {
				t.Fatal(err)
			}
			c.Close()
			_ = c.SetDeadline(time.Time{})
			if err := <-read; !errors.Is(err, net.ErrClosed) {
				t.Errorf("the read ended with %v", err)
			}
			if n := <-heard; n != lastWords {
				t.Errorf("%d of %d bytes arrived", n, lastWords)
			}
		})
	}
}

// A stranger must not have a chatter dial the chatter's own LAN, or a third party. The one exception
// is the IPv6 address of a peer that cannot be dialled otherwise, which nobody can check.
func TestAVettedPeerIsDialledOnlyInItsOwnNetwork(t *testing.T) {
	const thirdParty, ourLAN, ourIPv6LAN = "[2001:db8:dead::1]:443", "192.168.1.1:80", "[2001:db8:1::1]:80"
	seen := netip.MustParsePrefix("198.51.100.0/24")
	self := wire.Peer{Reach: dialable, Addrs: []string{"203.0.113.7:4000", "[2001:db8:1::7]:4000"}}
	for _, role := range []wire.Role{wire.Chatter, wire.Seed, wire.Tracker} {
		for _, reach := range []wire.Reach{dialable, unknown, cone, symmetric} {
			claim := wire.Peer{Role: role, Reach: reach, Addrs: []string{"198.51.100.1:9", ourLAN, ourIPv6LAN, thirdParty}}
			r := planRoute(self, ipOf(self.Addrs[0]), Vet(claim, seen))
			for _, addr := range append(r.direct, r.nearby...) {
				if !seen.Contains(ipOf(addr)) {
					t.Errorf("a %v %v has a chatter dial %s", reach, role, addr)
				}
			}
			for _, addr := range r.unproven {
				if reach == dialable || addr != thirdParty {
					t.Errorf("a %v %v has a chatter send UDP to %s", reach, role, addr)
				}
			}
		}
	}
}

func TestPlanRoute(t *testing.T) {
	const outer, elsewhere, lan, v6 = "203.0.113.1:1", "203.0.113.2:1", "192.168.1.2:1", "[2001:db8::2]:1"
	peer := func(reach wire.Reach, addrs ...string) wire.Peer { return wire.Peer{Reach: reach, Addrs: addrs} }
	tests := map[string]struct {
		self, to wire.Peer
		want     route
	}{
		"no verdicts yet":     {peer(unknown), peer(unknown, elsewhere), route{direct: []string{elsewhere}, reverse: true, punch: true}},
		"another's LAN":       {peer(cone), peer(symmetric, elsewhere, lan), route{}},
		"our own LAN":         {peer(symmetric), peer(symmetric, outer, lan), route{nearby: []string{lan}}},
		"mapped, on our LAN":  {peer(cone), peer(dialable, outer, lan), route{direct: []string{outer}, nearby: []string{lan}}},
		"IPv6 at both ends":   {peer(cone, outer, "[2001:db8:1::1]:1"), peer(cone, elsewhere, lan, v6), route{unproven: []string{v6}, punch: true}},
		"IPv6 only at theirs": {peer(symmetric), peer(cone, elsewhere, v6), route{}},
	}
	for name, tt := range tests {
		t.Run(name, func(t *testing.T) {
			if got := planRoute(tt.self, netip.MustParseAddrPort(outer).Addr(), tt.to); !reflect.DeepEqual(got, tt.want) {
				t.Errorf("got %+v, want %+v", got, tt.want)
			}
		})
	}
}
