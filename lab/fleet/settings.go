//go:build linux

package main

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// settings say what is played. They are the same on every machine, and go into its record.
type settings struct {
	Scenario   string
	Seed       int64
	Fraction   float64
	Idle       int
	UntilS     float64
	Weightless bool
	ChunkKiB   int
	Kills      []outage
	Apart      int
}

// options are the settings, and what is particular to one machine.
type options struct {
	settings
	machines     []string
	nth          int
	data, out    string
	profileEvery int
}

// An outage kills a node, and later starts it again with the disk that it had.
type outage struct {
	Node      int
	AtS, ForS float64
}

// idleGroup is the name of the group of chatters who ask nothing.
const idleGroup = "idle"

// plan draws the swarm. It refuses what a fleet cannot play.
func (s settings) plan() (*plan.Plan, error) {
	sc, err := scenario.Load(s.Scenario)
	if err != nil {
		return nil, err
	}
	if err := sc.Reduce(s.Fraction); err != nil {
		return nil, err
	}
	crowd := slices.IndexFunc(sc.Groups, func(g scenario.Group) bool { return g.Role == scenario.Chatter })
	switch {
	case len(sc.Events) > 0:
		return nil, errors.New("a fleet plays no events; use -kill")
	case crowd < 0 || len(sc.Models) != 1 || !sc.Models[0].Published.Timed || sc.Models[0].StagedS > 0 || sc.Web:
		return nil, errors.New("the scenario must have chatters, and one model that a seed publishes during the run")
	}
	like := sc.Groups[crowd]
	sc.Groups = append(sc.Groups, scenario.Group{Name: idleGroup, Role: scenario.Chatter, Count: s.Idle, DiskGB: like.DiskGB, Links: like.Links, NAT: like.NAT})
	p := plan.New(sc, s.Seed)
	switch {
	case len(p.Nodes) > maxNodes:
		return nil, fmt.Errorf("a fleet has addresses for only %d nodes", maxNodes)
	case slices.ContainsFunc(p.Nodes, func(n plan.Node) bool { return n.Misbehaviour != scenario.Honest || n.Exaggerates }):
		return nil, errors.New("a fleet's nodes do not misbehave")
	case len(withRole(p, scenario.Seed)) != 1:
		return nil, errors.New("the scenario must have one seed")
	}
	for _, k := range s.Kills {
		if k.Node < 0 || k.Node >= len(p.Nodes) || !p.Nodes[k.Node].Early {
			return nil, fmt.Errorf("-kill: node %d is not one of those that run from the start", k.Node)
		}
	}
	return p, nil
}

func withRole(p *plan.Plan, role scenario.Role) (ids []int) {
	for _, n := range p.Nodes {
		if n.Role == role {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

func isServer(n *plan.Node) bool { return n.Role == scenario.Seed || n.Role == scenario.Tracker }

// deal returns the machine of each node. The first apart machines get only the seed and the trackers.
func deal(p *plan.Plan, machines, apart int) []int {
	machineOf := make([]int, len(p.Nodes))
	servers := 0
	for id := range p.Nodes {
		machineOf[id] = apart + id%(machines-apart)
		if apart > 0 && isServer(&p.Nodes[id]) {
			machineOf[id] = servers % apart
			servers++
		}
	}
	return machineOf
}

// The nodes have a /24 each in 240.0.0.0/5, which is reserved, and which the product takes for a part of the Internet.
const (
	internet = "240.0.0.0/5"
	firstIP  = 240<<24 + 1
	maxNodes = 1 << 19
	// port has its 15th bit set, so that a symmetric NAT never maps it to zero.
	port = 20100
)

func listenAddr(id int) netip.AddrPort {
	ip := firstIP + uint32(id)<<8
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{byte(ip >> 24), byte(ip >> 16), byte(ip >> 8), byte(ip)}), port)
}
