//go:build linux

package link

import "math"

// claim is what one connection asks of the pipes along its route, for one step.
type claim struct {
	pipes [4]pipe
	// hops is how many entries of pipes are in use.
	hops int
	// want is how many bytes the connection would like to send in this step.
	want float64

	// got is how many bytes the connection has been granted in this step.
	got float64
	// level is how many bytes the connection was offered in this step, which may be more than it wanted.
	level float64
}

// pipeState is one pipe's state while a step's bytes are shared out.
type pipeState struct {
	// room is how many of this step's bytes the pipe has yet to allocate to a connection.
	room float64
	// claims is how many connections still wait for their share of the pipe in this step.
	claims int32
	// level is an equal share of the pipe's unallocated bytes, for each connection that still waits for one.
	level float64
	// underused means that some connection cannot use its equal share of the pipe, because something else limits it.
	underused bool
}

// sharer shares pipes max-min fairly: each pipe equally, with what one claim
// cannot use going to the others. It keeps its memory from step to step.
type sharer struct {
	// states holds the state of each pipe, indexed by pipe.
	states []pipeState
	open   []*claim
	// claimed lists the pipes that the unsettled claims pass through.
	claimed []pipe
}

// share settles the claims, given how many bytes each pipe carries in this step.
//
// It is water-filling at every bottleneck at once. A pipe's level is its room
// divided among its open claims, and can only rise as claims that take less are
// settled. So a claim is final as soon as it wants no more than its pipes' levels,
// or passes through a pipe that is the bottleneck of all that pipe's claims. The
// pipe with the lowest level always is one, so each round settles something.
func (s *sharer) share(claims []claim, capacity func(pipe) float64) {
	s.open = s.open[:0]
	s.claimed = s.claimed[:0]
	for i := range claims {
		c := &claims[i]
		s.open = append(s.open, c)
		for _, p := range c.pipes[:c.hops] {
			b := &s.states[p]
			b.claims++
			if b.claims == 1 {
				b.room = capacity(p)
				s.claimed = append(s.claimed, p)
			}
		}
	}
	for len(s.open) > 0 {
		s.measure()
		s.offer()
		s.settle()
	}
}

// measure divides each pipe's remaining bytes equally among its unsettled claims.
func (s *sharer) measure() {
	claimed := s.claimed[:0]
	for _, p := range s.claimed {
		if b := &s.states[p]; b.claims > 0 {
			b.level = max(b.room, 0) / float64(b.claims)
			b.underused = false
			claimed = append(claimed, p)
		}
	}
	s.claimed = claimed
}

// offer finds what each open claim would get, and the pipes that it would not fill.
func (s *sharer) offer() {
	for _, c := range s.open {
		c.level = math.Inf(1)
		for _, p := range c.pipes[:c.hops] {
			c.level = min(c.level, s.states[p].level)
		}
		c.got = min(c.want, c.level)
		for _, p := range c.pipes[:c.hops] {
			if b := &s.states[p]; c.got < b.level*(1-sameLevel) {
				b.underused = true
			}
		}
	}
}

// sameLevel is how little two levels may differ and count as one. It saves the
// many rounds that rounding errors would add among links of one class.
const sameLevel = 1e-6

// settle closes the claims whose offers cannot improve.
func (s *sharer) settle() {
	open := s.open[:0]
	for _, c := range s.open {
		final := c.got == c.want
		for _, p := range c.pipes[:c.hops] {
			final = final || !s.states[p].underused
		}
		if !final {
			open = append(open, c)
			continue
		}
		for _, p := range c.pipes[:c.hops] {
			s.states[p].room -= c.got
			s.states[p].claims--
		}
	}
	s.open = open
}
