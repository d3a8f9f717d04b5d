package sim

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// The explanation looks at the swarm from outside, and so holds for any scheduler.

const (
	lookPeriod = 100 * time.Millisecond
	// busyShare of an uplink in use, over about busySpan, makes it busy.
	busyShare = 0.85
	busySpan  = 500 * time.Millisecond
)

// Cause is why a waiting chatter's downlink was not full. It is judged by the slices
// that the engine is waiting for, and the first cause that fits any of them counts.
type Cause int

// The causes.
const (
	Joining     Cause = iota // it has yet to ask for anything
	OnlySeed                 // no honest volunteer has the slice whole
	Unreachable              // only volunteers that it cannot reach have
	Unconnected              // it has no connection to any that have
	HoldersBusy              // the uplinks of all holders within reach are busy
	WrongPeers               // those that it is connected to are, but another is not
	Tail                     // a holder that it is connected to is not, and the slice is the last awaited
	Unasked                  // the same, with more slices awaited
	Surplus                  // its downlink carried bytes beyond its floor; negative if prefetching hid some of that
	Causes                   // the number of causes
)

func (c Cause) String() string {
	return [...]string{"joining", "only-seed", "unreachable", "unconnected", "holders-busy", "wrong-peers", "tail", "unasked", "surplus"}[c]
}

// Use is how much of some links' capacity was used over a while.
type Use struct{ UsedBytes, CapacityBytes float64 }

func (u *Use) add(p *port, usedBytes float64) {
	u.UsedBytes += usedBytes
	u.CapacityBytes += p.nominalBytesPerS * lookPeriod.Seconds()
}

// Sample is one second of a run. Uplinks count while they are honest and online.
type Sample struct {
	Waiting                      float64 // chats, on average
	SeedUp                       Use
	DonorsUp, ChattersUp         Use
	DialableUp                   Use // of volunteers
	WaitingDown                  Use // of the chatters that are waiting
	ChatterBytes, DonorBytes     int64
	SeedBytes, SeedDistinctBytes int64
}

// explainer keeps what a look at the swarm needs of the one before.
type explainer struct {
	w       *world
	hosts   []seen
	traffic Traffic
}

type seen struct {
	upBytes, downBytes float64
	upShare            float64 // smoothed
}

func (w *world) explain() {
	e := &explainer{w: w, hosts: make([]seen, len(w.hosts))}
	w.after(lookPeriod, e.look)
}

func (e *explainer) look() {
	w := e.w
	w.after(lookPeriod, e.look)
	if second := int((w.now - w.zero - tick) / time.Second); second == len(w.result.Timeline) {
		w.result.Timeline = append(w.result.Timeline, Sample{})
	}
	s := &w.result.Timeline[len(w.result.Timeline)-1]
	t := w.result.Traffic
	s.ChatterBytes += t.ChatterBytes - e.traffic.ChatterBytes
	s.DonorBytes += t.DonorBytes - e.traffic.DonorBytes
	s.SeedBytes += t.SeedBytes - e.traffic.SeedBytes
	s.SeedDistinctBytes += t.SeedDistinctBytes - e.traffic.SeedDistinctBytes
	e.traffic = t
	for _, h := range w.hosts {
		e.lookAtUplink(h, s)
	}
	for _, h := range w.hosts {
		e.lookAtDownlink(h, s)
	}
}

func (e *explainer) lookAtUplink(h *host, s *Sample) {
	last := &e.hosts[h.ID]
	used := h.up.usedBytes - last.upBytes
	last.upBytes = h.up.usedBytes
	last.upShare += (used/h.up.bytesPerS/lookPeriod.Seconds() - last.upShare) * lookPeriod.Seconds() / busySpan.Seconds()
	if !h.serves() {
		return
	}
	switch h.Role {
	case scenario.Seed:
		s.SeedUp.add(&h.up, used)
		return
	case scenario.Donor:
		s.DonorsUp.add(&h.up, used)
	default:
		s.ChattersUp.add(&h.up, used)
	}
	if h.NAT == scenario.Open {
		s.DialableUp.add(&h.up, used)
	}
}

func (e *explainer) lookAtDownlink(h *host, s *Sample) {
	last := &e.hosts[h.ID]
	used := h.down.usedBytes - last.downBytes
	last.downBytes = h.down.usedBytes
	if h.Chat == nil || !h.live() {
		return
	}
	n := h.process.node
	if n.chat.turn == nil || (n.chat.waiting != nil && len(n.chat.waiting.missing) == 0) {
		return
	}
	cause := Joining
	if n.chat.waiting != nil {
		cause = Unasked
		for _, ref := range n.chat.waiting.missing {
			cause = min(cause, e.cause(n, ref))
		}
	}
	if n.chat.turn.LostS == nil {
		n.chat.turn.LostS = new([Causes]float64)
	}
	n.chat.turn.LostS[cause] += lookPeriod.Seconds() - used/h.down.nominalBytesPerS
	s.WaitingDown.add(&h.down, used)
	s.Waiting += lookPeriod.Seconds()
}

// cause says what keeps one slice from a chatter.
func (e *explainer) cause(n *node, ref manifest.Ref) Cause {
	var held, reachable, connected, idle, connectedIdle bool
	for _, h := range e.w.hosts {
		if h.Role == scenario.Seed || !h.keeps(ref) {
			continue
		}
		isNeighbour := n.peers[h.self.ID] != nil
		isIdle := e.hosts[h.ID].upShare < busyShare
		isReachable := isNeighbour || n.reaches(h.self)
		held = true
		reachable = reachable || isReachable
		connected = connected || isNeighbour
		idle = idle || (isIdle && isReachable)
		connectedIdle = connectedIdle || (isIdle && isNeighbour)
	}
	switch {
	case !held:
		return OnlySeed
	case !reachable:
		return Unreachable
	case !connected:
		return Unconnected
	case !idle:
		return HoldersBusy
	case !connectedIdle:
		return WrongPeers
	case len(n.chat.waiting.missing) == 1:
		return Tail
	}
	return Unasked
}

// balance puts the rest of an explained turn's excess down to Surplus.
func (t *Turn) balance() {
	if t.LostS == nil || t.Failed {
		return
	}
	t.LostS[Surplus] = t.ExcessS()
	for _, lostS := range t.LostS[:Surplus] {
		t.LostS[Surplus] -= lostS
	}
}
