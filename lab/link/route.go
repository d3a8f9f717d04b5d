//go:build linux

package link

import (
	"math"
	"time"
)

// stop is a point on a route: one node, in one life of its process. A connection
// does not outlast the life in which it was made.
type stop struct {
	id   int32
	life uint32
}

// route is the way that one direction of a connection takes.
type route struct {
	from, to stop
	// via is the node that relays the connection. It is zero if the connection is direct.
	via stop
}

func (r route) relayed() bool { return r.via != stop{} }

// pipe names one direction of one node's link.
type pipe int32

func pipeOf(s stop, direction int) pipe { return pipe(2*s.id) + pipe(direction) }

// opposite returns the other direction of the same link.
func (p pipe) opposite() pipe { return p ^ 1 }

// pipes appends the pipes that the route passes through.
func (r route) pipes(to []pipe) []pipe {
	to = append(to, pipeOf(r.from, up), pipeOf(r.to, down))
	if r.relayed() {
		to = append(to, pipeOf(r.via, down), pipeOf(r.via, up))
	}
	return to
}

func (s *shared) bytesPerS(p pipe) float64 { return float64(s.nodes[p/2].bytesPerS[p%2].Load()) }

// current returns the life that node id is in now.
func (s *shared) current(id int32) stop { return stop{id, s.nodes[id].life.Load()} }

func (s *shared) alive(at stop) bool { return at.life%2 == 1 && at == s.current(at.id) }

// leadsSomewhere reports whether the nodes beyond the route's start still run.
func (s *shared) leadsSomewhere(r route) bool {
	return s.alive(r.to) && (!r.relayed() || s.alive(r.via))
}

// uncut reports whether the route stays on one side of every cut.
func (s *shared) uncut(r route) bool {
	side := s.nodes[r.from.id].side.Load()
	return side == s.nodes[r.to.id].side.Load() && (!r.relayed() || side == s.nodes[r.via.id].side.Load())
}

// answers reports whether a packet sent along the route would be acknowledged,
// as it is even by the kernel of a paused node.
func (s *shared) answers(r route) bool { return s.leadsSomewhere(r) && s.uncut(r) }

// moves reports whether bytes sent along the route would be read.
func (s *shared) moves(r route) bool {
	return s.answers(r) && !s.nodes[r.to.id].paused.Load() && (!r.relayed() || !s.nodes[r.via.id].paused.Load())
}

// delay returns the time that a bit takes along the route.
func (s *shared) delay(r route) time.Duration {
	if !s.limited.Load() {
		return 0
	}
	d := s.nodes[r.from.id].delay + s.nodes[r.to.id].delay
	if r.relayed() {
		d += 2 * s.nodes[r.via.id].delay
	}
	return d
}

// minShare returns the rate that one more connection along the route is sure of.
func (s *shared) minShare(r route) (bytesPerS float64) {
	bytesPerS = math.Inf(1)
	for _, p := range r.pipes(make([]pipe, 0, 4)) {
		bytesPerS = min(bytesPerS, s.bytesPerS(p)/float64(s.nodes[p/2].waiting[p%2].Load()+1))
	}
	return bytesPerS
}
