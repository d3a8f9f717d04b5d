//go:build linux

package kernel

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/lab/link"
	"github.com/kestrel-commons/kestrel/lab/netns"
	"github.com/kestrel-commons/kestrel/lab/packetlink"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// port is where every node listens, each in its own namespace.
const port = 4100

// Net is the links of one run. Its methods take the plan's node IDs, and may be
// called concurrently.
type Net struct {
	packetlink.Opaque
	dir      string
	internet *netns.Internet
	sites    []*site
	backbone *backbone
	cutting  sync.Mutex
}

// Create builds the network of a plan, and the new folder dir for the nodes to
// share. The links have their delays at once, but no limits or losses until StartClock.
func Create(dir string, p *plan.Plan) (*Net, error) {
	if err := check(p); err != nil {
		return nil, err
	}
	internet, err := netns.NewInternet()
	if err != nil {
		return nil, err
	}
	n := &Net{dir: dir, internet: internet, backbone: newBackbone()}
	if err := n.build(p); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	n.backbone.run(n.sites)
	return n, nil
}

// check refuses a scenario that needs scaled weights or misbehaving nodes, which only emulated and virtual links support.
func check(p *plan.Plan) error {
	switch {
	case slices.ContainsFunc(p.Nodes, func(n plan.Node) bool { return n.Link.SeedsUplink }):
		return errors.New("only virtual links play seeds_uplink")
	case p.Scenario.Scale != 1:
		return errors.New("kernel links cannot tell weights from other bytes, so they need scale: 1")
	case slices.ContainsFunc(p.Nodes, func(n plan.Node) bool { return n.Misbehaviour != scenario.Honest }):
		return errors.New("kernel links run the real program, which cannot misbehave; use virtual or emulated links")
	}
	return nil
}

func (n *Net) build(p *plan.Plan) error {
	if err := os.Mkdir(n.dir, 0o700); err != nil {
		return err
	}
	for id := range p.Nodes {
		s := newSite(p, id)
		n.sites = append(n.sites, s)
		if err := s.build(n.internet); err != nil {
			return fmt.Errorf("the link of %s: %w", s.Name(), err)
		}
	}
	return nil
}

// Close removes the network.
func (n *Net) Close() (err error) {
	n.backbone.stop()
	for _, s := range n.sites {
		if s.tun >= 0 {
			err = errors.Join(err, unix.Close(s.tun))
		}
	}
	n.internet.Close()
	return errors.Join(err, os.RemoveAll(n.dir))
}

// Listen returns the address of node id, inside its home if it has one.
func (n *Net) Listen(id int) netip.AddrPort { return netip.AddrPortFrom(n.sites[id].host.Addr, port) }

// Command returns a command that runs argv in the namespace of node id.
func (n *Net) Command(id int, argv []string) *exec.Cmd {
	return exec.Command("nsenter", append([]string{"--net=" + n.sites[id].host.Path(), "--"}, argv...)...)
}

// Public returns the address at which others see node id: its router's, if it has one.
func (n *Net) Public(id int) netip.Addr { return n.sites[id].public }

// Do calls f in the namespace of node id, where the sockets that it opens stay.
func (n *Net) Do(id int, f func() error) error { return n.sites[id].host.Do(f) }

// StartClock brings the rates and losses into force, and sets the counts to zero.
func (n *Net) StartClock() {
	for _, s := range n.sites {
		s.shape(1)
		s.resetCounts()
	}
	n.backbone.lag.reset()
}

// Slow sets the rates of node id to factor times the plan's.
func (n *Net) Slow(id int, factor float64) { n.sites[id].shape(factor) }

// Start plugs node id in.
func (n *Net) Start(id int) { n.sites[id].live.Store(true) }

// Silence drops every packet to or from node id, until it starts again.
func (n *Net) Silence(id int) { n.sites[id].live.Store(false) }

// SetPaused does nothing: the kernel knows what to do for a stopped process.
func (*Net) SetPaused(int, bool) {}

// Cut lets the nodes reach only each other until heal is called. Cuts may overlap.
func (n *Net) Cut(ids []int) (heal func()) {
	return link.Cut(&n.cutting, ids, func(id int) *atomic.Uint64 { return &n.sites[id].side })
}

// Counts estimates what the link of node id has carried.
func (n *Net) Counts(id int) link.Counts { return n.sites[id].meter.Counts(n.sites[id].Role) }

// Queues returns what the queues of node id have done since the clock started.
func (n *Net) Queues(id int) link.Queues {
	s := n.sites[id]
	s.mu.Lock()
	defer s.mu.Unlock()
	return packetlink.Report(slices.Clone(s.addedDelays), &s.up.Queue, &s.down.Queue, n.backbone.now())
}

// Lag returns the 99th percentile of how late the backbone passed packets on.
func (n *Net) Lag() time.Duration { return n.backbone.lag.p99() }
