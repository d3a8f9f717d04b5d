//go:build linux

package link

import (
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/lab/calibration"
)

// governors runs a model of each node's governor. The real one needs packets, which these links do not have.
type governors struct {
	*shared
	pipes []governedPipe
	// active lists the pipes that have carried something in this step.
	active []pipe
}

// governedPipe is the governor of one direction of a link, with what that has done in this step.
type governedPipe struct {
	calibration.Governor
	bytes float64
	full  bool
}

func newGovernors(s *shared) governors {
	return governors{shared: s, pipes: make([]governedPipe, 2*len(s.nodes))}
}

// reset gives node id the governor of a process that has just started.
func (g *governors) reset(id int32) {
	uplink := pipeOf(stop{id: id}, up)
	g.pipes[uplink].Governor = calibration.NewUpGovernor(g.nodes[id].isSeed)
	g.pipes[uplink.opposite()].Governor = calibration.NewDownGovernor()
	g.publish(uplink)
	g.publish(uplink.opposite())
}

// count notes bytes that a pipe has carried in this step, and whether it was full.
func (g *governors) count(p pipe, bytes float64, full bool) {
	state := &g.pipes[p]
	if state.bytes == 0 && bytes > 0 {
		g.active = append(g.active, p)
	}
	state.bytes += bytes
	state.full = full
}

// step shows each governor what has been counted between two times.
func (g *governors) step(from, to time.Duration) {
	for _, p := range g.active {
		state := &g.pipes[p]
		state.Observe(to, to-from, state.bytes, state.full)
		state.bytes = 0
		g.publish(p)
	}
	g.active = g.active[:0]
}

func (g *governors) publish(p pipe) {
	n := &g.nodes[p/2]
	direction := p % 2
	n.allowedBytesPerS[direction].Store(int64(g.pipes[p].BytesPerS))
	n.capacityBytesPerS[direction].Store(int64(g.pipes[p].CapacityBytesPerS))
}

// Rates returns the rates of this node's governor, in bytes of weights as the node counts them.
func (e *Edge) Rates() network.Rates {
	n := &e.nodes[e.self.id]
	scaled := func(rate *atomic.Int64) int64 { return int64(float64(rate.Load()) / e.scale) }
	return network.Rates{
		UpBytesPerS:           scaled(&n.allowedBytesPerS[up]),
		DownBytesPerS:         scaled(&n.allowedBytesPerS[down]),
		UpCapacityBytesPerS:   scaled(&n.capacityBytesPerS[up]),
		DownCapacityBytesPerS: scaled(&n.capacityBytesPerS[down]),
	}
}
