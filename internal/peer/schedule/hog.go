package schedule

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Requesters are ranked largely on their own word. One that lies about how late it
// is, and then takes much or acknowledges slowly, could keep the whole window. Honest
// chats overtake each other too soon for that. So whoever has held over hogShare of
// the window for the last hogSpanS loses hogS, which is more than any claim gains.
const (
	hogShare = 0.5
	hogSpanS = 30.0
	hogS     = 200.0
)

// meterWindow books the time since the last beat to those whose flights are in the window.
func (s *Scheduler) meterWindow(elapsedS float64) {
	window, _ := s.up.window()
	for _, n := range s.requesters {
		held := 0.0
		for _, f := range n.flights {
			if f.counted {
				held += f.weight
			}
		}
		if held > 0 || n.hog {
			n.held.add(s.now, hogSpanS, min(elapsedS, beatS)*held/max(window, s.up.inFlight))
			n.hog = n.held.rate(s.now, hogSpanS) > hogShare
		}
	}
}

// yields reports whether a requester loses hogS. A chat has a right to go before copying,
// so it yields only to another chat, or to repair that would otherwise starve.
func (s *Scheduler) yields(n *neighbour) bool {
	rival := func(o *neighbour) bool {
		class := o.queue[0].Class
		return o != n && (!copying(class) || (class == wire.ClassRepair && s.repairsBelow(seedRepairShare)))
	}
	return n.hog && (copying(n.queue[0].Class) || slices.ContainsFunc(s.requesters, rival))
}
