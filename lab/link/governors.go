//go:build linux

package link

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/lab/calibration"
)

// governors runs a model of each node's governor. The real one needs packets, which these links do not have.
type governors struct {
	*shared
	uplinks []governedUplink // by node
	active  []int32          // the nodes that have sent something in this step
}

// governedUplink is one node's governor, with what its uplink has done in this step.
type governedUplink struct {
	calibration.Governor
	bytes float64
	full  bool
}

func newGovernors(s *shared) governors {
	return governors{shared: s, uplinks: make([]governedUplink, len(s.nodes))}
}

// reset gives node id the governor of a process that has just started.
func (g *governors) reset(id int32) {
	g.uplinks[id].Governor = calibration.NewGovernor(g.nodes[id].isSeed)
	g.publish(id)
}

// count notes bytes that node id has sent in this step, and whether its uplink was full.
func (g *governors) count(id int32, bytes float64, full bool) {
	u := &g.uplinks[id]
	if u.bytes == 0 && bytes > 0 {
		g.active = append(g.active, id)
	}
	u.bytes += bytes
	u.full = full
}

// step shows each governor what has been counted between two times.
func (g *governors) step(from, to time.Duration) {
	for _, id := range g.active {
		u := &g.uplinks[id]
		u.Observe(to, to-from, u.bytes, u.full)
		u.bytes = 0
		g.publish(id)
	}
	g.active = g.active[:0]
}

func (g *governors) publish(id int32) {
	g.nodes[id].allowedBytesPerS.Store(int64(g.uplinks[id].BytesPerS))
	g.nodes[id].capacityBytesPerS.Store(int64(g.uplinks[id].CapacityBytesPerS))
}

// Rates returns the rates of this node's governor, in bytes of weights as the node counts them.
func (e *Edge) Rates() network.Rates {
	n := &e.nodes[e.self.id]
	return network.Rates{
		UpBytesPerS:         int64(float64(n.allowedBytesPerS.Load()) / e.scale),
		UpCapacityBytesPerS: int64(float64(n.capacityBytesPerS.Load()) / e.scale),
	}
}
