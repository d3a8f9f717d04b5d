//go:build linux

package kernel

import (
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/lab/netns/netnstest"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// A loaded machine can only slow these tests, so they assert lower bounds.
const (
	patience = 30 * time.Second
	quiet    = 500 * time.Millisecond
)

// The nodes of the test network.
const (
	fast = iota
	slow
	cone
)

// testNet starts a network in which each node sends 1 MB to whoever dials it.
func testNet(t *testing.T) *Net {
	n := netBeforeTheClock(t)
	n.StartClock()
	return n
}

func netBeforeTheClock(t *testing.T) *Net {
	t.Parallel()
	netnstest.Require(t)
	node := func(id int, nat scenario.NAT, mbit float64) plan.Node {
		return plan.Node{ID: id, NAT: nat, Misbehaviour: scenario.Honest, Link: plan.Link{DownMbit: mbit, UpMbit: mbit, DelayMs: 10, BufferMs: 100}}
	}
	n, err := Create(filepath.Join(t.TempDir(), "links"), &plan.Plan{
		Scenario: &scenario.Scenario{Scale: 1},
		Nodes:    []plan.Node{node(fast, scenario.Open, 1000), node(slow, scenario.Open, 8), node(cone, scenario.Cone, 1000)},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := n.Close(); err != nil {
			t.Error(err)
		}
	})
	for id, s := range n.sites {
		n.Start(id)
		var l net.Listener
		if err := s.host.Do(func() (err error) { l, err = net.Listen("tcp", n.Listen(id).String()); return err }); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		go func() {
			for c, err := l.Accept(); err == nil; c, err = l.Accept() {
				c.Write(make([]byte, 1e6))
				c.Close()
			}
		}()
	}
	return n
}

func TestLinksHaveTheirDelaysBeforeTheClockStarts(t *testing.T) {
	n := netBeforeTheClock(t)
	began := time.Now()
	c, err := n.dial(fast, slow, patience)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if took := time.Since(began); took < 40*time.Millisecond {
		t.Errorf("a dial took %v, which is less than its round trip", took)
	}
}

func (n *Net) dial(from, to int, timeout time.Duration) (c net.Conn, err error) {
	addr := netip.AddrPortFrom(n.sites[to].public, port).String()
	err = n.sites[from].host.Do(func() (err error) { c, err = net.DialTimeout("tcp", addr, timeout); return err })
	return c, err
}

func TestCapsAndDelay(t *testing.T) {
	n := testNet(t)
	tests := map[string]struct {
		from, to int
		least    time.Duration
	}{
		"two round trips": {cone, fast, 80 * time.Millisecond},
		"an uplink":       {fast, slow, time.Second},
		"a downlink":      {slow, fast, time.Second},
	}
	for name, tt := range tests {
		began := time.Now()
		c, err := n.dial(tt.from, tt.to, patience)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		c.SetDeadline(time.Now().Add(patience))
		if got, err := io.Copy(io.Discard, c); got != 1e6 || time.Since(began) < tt.least {
			t.Errorf("%s: %d bytes in %v: %v", name, got, time.Since(began), err)
		}
		c.Close()
	}
	if got := n.Counts(cone).WeightsReceived; got < 0.99e6 {
		t.Errorf("counted %d bytes of 1 MB", got)
	}
}

func TestForbiddenDialsHang(t *testing.T) {
	n := testNet(t)
	hangs := func(what string, from, to int) {
		if _, err := n.dial(from, to, quiet); !os.IsTimeout(err) {
			t.Errorf("a dial %s: %v, want no answer", what, err)
		}
	}
	hangs("into a NAT", fast, cone)
	heal := n.Cut([]int{slow})
	hangs("across a cut", fast, slow)
	heal()
	if c, err := n.dial(fast, slow, patience); err != nil {
		t.Errorf("a dial after the cut has healed: %v", err)
	} else {
		c.Close()
	}
	n.Silence(slow)
	hangs("to the dead", fast, slow)
}
