//go:build linux

package link

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/tracker/broker"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// These tests run real Hosts in real time. A loaded machine can only make things
// slower, so they assert lower bounds; arbiter_test.go has the exact times.

const (
	patience = 30 * time.Second       // for what must happen
	quiet    = 500 * time.Millisecond // for what must not
)

// swarm is some Hosts on emulated links. Node 0 is their tracker.
type swarm struct {
	*Net
	t     *testing.T
	edges []*Edge
	hosts []*network.Host
	calls []chan network.Conn
}

func behind(nat scenario.NAT) plan.Node {
	n := home(1, 1)
	n.NAT = nat
	return n
}

func newSwarm(t *testing.T, scale int, nodes ...plan.Node) *swarm {
	t.Parallel()
	tracker := home(100, 100)
	tracker.Role = scenario.Tracker
	nodes = append([]plan.Node{tracker}, nodes...)
	dir := filepath.Join(t.TempDir(), "links")
	s := &swarm{Net: must(Create(dir, testPlan(scale, nodes...))), t: t}
	t.Cleanup(func() { s.Close() })
	for id := range nodes {
		public, key, _ := ed25519.GenerateKey(nil)
		s.Start(id)
		edge := must(Open(dir, id, wire.PeerID(public)))
		cfg := network.Config{Key: key, Role: wire.Tracker, Listen: netip.AddrPortFrom(Addr(id), 0).String(), Edge: edge}
		if id > 0 {
			cfg.Role = wire.Donor
			cfg.Trackers = []wire.Peer{s.hosts[0].Self()}
		}
		host := must(network.New(cfg))
		calls := make(chan network.Conn, 1)
		host.Handle(network.Exchange, func(c network.Conn) { calls <- c })
		if id == 0 {
			introductions := broker.New(host.Switchboard())
			host.Handle(network.Tracker, func(c network.Conn) { introductions.Serve(c) })
		}
		t.Cleanup(func() { host.Close(); edge.Close() })
		s.edges = append(s.edges, edge)
		s.hosts = append(s.hosts, host)
		s.calls = append(s.calls, calls)
	}
	for id, host := range s.hosts {
		judged := func(r wire.Reach) bool {
			return r != wire.ReachUnknown && (r == wire.ReachDialable) == (nodes[id].NAT == scenario.Open)
		}
		for end := time.Now().Add(patience); !judged(host.Self().Reach); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("node %d, behind %s NAT, thinks it is %s", id, nodes[id].NAT, host.Self().Reach)
			}
		}
	}
	s.StartClock()
	return s
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (s *swarm) connect(from, to int) (caller, callee network.Conn) {
	s.t.Helper()
	caller, err := s.hosts[from].Dial(s.t.Context(), s.hosts[to].Self(), network.Exchange, network.DialOptions{AllowRelay: true})
	if err != nil {
		s.t.Fatal(err)
	}
	callee = <-s.calls[to]
	s.t.Cleanup(func() { caller.Close(); callee.Close() })
	return caller, callee
}

func chunks(bytes int) *wire.Chunks { return &wire.Chunks{Count: 1, Data: make([]byte, bytes)} }

func readWithin(c network.Conn, d time.Duration) error {
	c.SetReadDeadline(time.Now().Add(d))
	_, err := wire.NewReader(c).Read()
	return err
}

func TestLoneTransfer(t *testing.T) {
	for name, scale := range map[string]int{"real size": 1, "scaled": 1000} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, scale, home(10, 10), home(10, 10))
			began := time.Now()
			caller, callee := s.connect(1, 2)
			wrote := make(chan time.Duration, 1)
			go func() {
				for range 5 {
					wire.Write(caller, chunks(1e6/scale))
				}
				wrote <- time.Since(began)
				caller.Close()
			}()
			callee.SetReadDeadline(time.Now().Add(patience))
			if n, err := io.Copy(io.Discard, callee); err != nil || n < int64(5e6/scale) {
				t.Fatalf("read %d bytes: %v", n, err)
			}
			const handshake, transfer = 80 * time.Millisecond, 500 * time.Millisecond
			if took, least := time.Since(began), handshake+transfer+20*time.Millisecond-tick; took < least {
				t.Errorf("it took %v, under %v", took, least)
			}
			if took, least := <-wrote, handshake+transfer-queueLimit; took < least {
				t.Errorf("the last Write returned after %v, under %v", took, least)
			}
			if got := s.Counts(2).WeightsReceived; got != int64(5e6/scale) {
				t.Errorf("counted %d bytes of weights", got)
			}
		})
	}
}

func TestForbiddenDialsHang(t *testing.T) {
	nodes := []plan.Node{behind(scenario.Open), behind(scenario.Open), behind(scenario.Open), behind(scenario.Symmetric)}
	for range 8 {
		nodes = append(nodes, behind(scenario.Cone))
	}
	const open, dead, cut, symmetric, cone = 1, 2, 3, 4, 5
	s := newSwarm(t, 1000, nodes...)
	s.Silence(dead)
	s.Cut([]int{cut})
	punchable := map[bool]int{}
	for other := cone + 1; other <= len(nodes); other++ {
		punchable[s.plan.Punchable(cone, other)] = other
	}
	tests := []struct {
		name     string
		from, to int
		path     network.Path
		wantMs   int // zero if it must hang
	}{
		{"out of a NAT", symmetric, open, network.Direct, 40},
		{"into a cone", open, cone, network.Direct, 0},
		{"into a symmetric NAT", open, symmetric, network.Direct, 0},
		{"to the dead", open, dead, network.Direct, 0},
		{"across a cut", open, cut, network.Direct, 0},
		{"a punch", cone, punchable[true], network.Punched, 2*80 + 40},
		{"a punch that always fails", cone, punchable[false], network.Punched, 0},
		{"a punch to symmetric", cone, symmetric, network.Punched, 0},
		{"a punch from symmetric", symmetric, cone, network.Punched, 0},
		{"a circuit", cone, symmetric, network.Relayed, 80},
	}
	for _, tt := range tests {
		a := network.Attempt{Remote: s.hosts[tt.to].Self().ID, Path: tt.path, RoundTrips: 1}
		if tt.path != network.Direct {
			a.Via = s.hosts[0].Self().ID
		}
		if tt.wantMs > 0 {
			if _, cost, ok := s.edges[tt.from].handshake(a); !ok || cost != time.Duration(tt.wantMs)*time.Millisecond {
				t.Errorf("%s: allowed %v, after %v", tt.name, ok, cost)
			}
			continue
		}
		ctx, cancel := context.WithTimeout(t.Context(), quiet)
		if err := s.edges[tt.from].Connect(ctx, a); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: got %v, want no answer", tt.name, err)
		}
		cancel()
	}
}

func TestOnlySymmetricNATVariesItsPort(t *testing.T) {
	s := newSwarm(t, 1000, behind(scenario.Open), behind(scenario.Cone), behind(scenario.Symmetric))
	addr := netip.MustParseAddrPort("127.1.2.1:4100")
	for id, want := range map[int]bool{2: false, 3: true} {
		peer := s.hosts[id].Self().ID
		if varies := s.edges[0].Observe(peer, addr) != s.edges[1].Observe(peer, addr); varies != want {
			t.Errorf("behind %s NAT, the port varies: %v", s.plan.Nodes[id].NAT, varies)
		}
	}
}

func TestCircuitIsChargedToItsRelay(t *testing.T) {
	s := newSwarm(t, 1000, behind(scenario.Symmetric), behind(scenario.Symmetric))
	caller, callee := s.connect(1, 2)
	s.Slow(0, 0.002) // to 200 kB/s
	began := time.Now()
	go wire.Write(caller, chunks(100))
	if err := readWithin(callee, patience); err != nil {
		t.Fatal(err)
	}
	if took, relayed := time.Since(began), s.Counts(0).Relayed; took < 500*time.Millisecond || relayed != 100 {
		t.Errorf("%d bytes were relayed, in %v", relayed, took)
	}
}

func TestDeathIsSilent(t *testing.T) {
	for name, scale := range map[string]int{"real size": 1, "scaled": 1000} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, scale, home(1, 1), home(1, 1))
			caller, callee := s.connect(1, 2)
			s.Silence(2)
			callee.(*conn).Conn.Close() // as the kernel does for a killed process
			if err := readWithin(caller, quiet); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("Read: %v, want a timeout", err)
			}
			if err := wire.Write(caller, &wire.Follow{}); err != nil {
				t.Errorf("a small Write: %v", err)
			}
			caller.SetWriteDeadline(time.Now().Add(quiet))
			if err := wire.Write(caller, chunks(1e6/scale)); !os.IsTimeout(err) {
				t.Errorf("a large Write: %v, want a timeout", err)
			}
			caller.(*conn).probe(s.clock.now() + tcpSilence)
			if err := readWithin(caller, patience); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("Read after the keep-alives have failed: %v", err)
			}
		})
	}
}

func TestCutHoldsBytesUntilItHeals(t *testing.T) {
	s := newSwarm(t, 1000, home(1, 1), home(1, 1))
	caller, callee := s.connect(1, 2)
	heal := s.Cut([]int{1})
	go wire.Write(caller, &wire.Follow{})
	if err := readWithin(callee, quiet); !os.IsTimeout(err) {
		t.Errorf("Read across a cut: %v", err)
	}
	heal()
	if err := readWithin(callee, patience); err != nil {
		t.Errorf("Read after it healed: %v", err)
	}
}

func TestBytesThatAreDueBeforeTheyAreSent(t *testing.T) {
	s := newSwarm(t, 1000, home(1, 1), home(1, 1))
	caller, callee := s.connect(1, 2)
	frame := wire.Append(nil, &wire.Follow{})
	caller.(*conn).announce(frame)
	time.AfterFunc(quiet, func() { caller.(*conn).Conn.Write(frame) }) // its process was preempted
	if err := readWithin(callee, patience); err != nil {
		t.Error(err)
	}
}

func TestReportsAreOverheard(t *testing.T) {
	donor := home(1, 1)
	donor.Role = scenario.Donor
	s := newSwarm(t, 1000, donor)
	s.hosts[0].Handle(network.Tracker, func(c network.Conn) { io.Copy(io.Discard, c) })
	c := must(s.hosts[1].Dial(t.Context(), s.hosts[0].Self(), network.Tracker, network.DialOptions{}))
	defer c.Close()
	for i, news := range []wire.News{{Held: []uint32{1}}, {Held: []uint32{2}, Dropped: []uint32{1}}} {
		wire.Write(c, &wire.Hello{}, &wire.Report{News: []wire.News{news}})
		if held := must(s.Reported(1)); len(held) != 1 || !held[manifest.Ref{Index: uint32(i + 1)}] {
			t.Errorf("after report %d: %v", i, held)
		}
	}
	s.Start(1)
	if len(must(s.Reported(1))) != 0 {
		t.Error("reports outlived the donor")
	}
}

func TestOrdersAreOverheard(t *testing.T) {
	donor := home(1, 1)
	donor.Role = scenario.Donor
	s := newSwarm(t, 1000, donor)
	s.hosts[0].Handle(network.Tracker, func(c network.Conn) {
		defer c.Close()
		wire.Write(c, &wire.Orders{
			Fetch: []wire.Assignment{{Ref: manifest.Ref{Index: 1}}},
			Evict: []wire.Eviction{{Ref: manifest.Ref{Index: 2}}},
		})
	})
	c := must(s.hosts[1].Dial(t.Context(), s.hosts[0].Self(), network.Tracker, network.DialOptions{}))
	defer c.Close()
	io.Copy(io.Discard, c)
	if got := s.Assigned(1); len(got) != 1 || !got[manifest.Ref{Index: 1}] {
		t.Errorf("assigned: %v", got)
	}
}
