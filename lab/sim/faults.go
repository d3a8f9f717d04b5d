package sim

import (
	"time"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// leaveTime is how long a node that is told to leave has before it is killed.
const leaveTime = 10 * time.Second

// injectFault carries out the scenario's i'th event, and schedules its undoing.
func (w *world) injectFault(i int) {
	e := w.plan.Scenario.Events[i]
	var live []int
	for _, h := range w.hosts {
		if h.Group == e.Who && h.live() {
			live = append(live, h.ID)
		}
	}
	var victims []*host
	for _, id := range w.plan.Victims(i, live, func(id int) int64 { return w.hosts[id].sentBytes.Load() }) {
		victims = append(victims, w.hosts[id])
	}
	if e.Do != scenario.Slow && e.Do != scenario.Rot && e.Do != scenario.Pause {
		w.timeRepairs(victims...)
	}
	for _, h := range victims {
		undo := h.applyFault(e, i)
		if e.ForS != nil {
			w.await(e.AtS+*e.ForS, undo)
		}
	}
}

// applyFault applies the fault of the scenario's i'th event to the host.
func (h *host) applyFault(e scenario.Event, i int) (undo func()) {
	switch p := h.process; e.Do {
	case scenario.Pause:
		h.excludeTurn()
		p.pauses++
		h.gone = h.gone || e.ForS == nil
		return p.resume
	case scenario.Cut:
		h.side |= 1 << (i % 64)
		return func() { h.side &^= 1 << (i % 64) }
	case scenario.Slow:
		h.slow(*e.Factor)
		return func() { h.slow(1 / *e.Factor) }
	case scenario.Rot:
		h.rot(*e.Factor, i)
		return func() {}
	}
	h.takeDown(e.Do)
	h.gone = h.gone || e.ForS == nil
	return func() {
		h.holds--
		if h.holds == 0 && !h.gone {
			h.start()
		}
	}
}

// churn takes a host for good, and brings in its successor. It stops once the chats and events are over.
func (w *world) churn(h *host) {
	if h.process == nil || h.gone || !w.busy() {
		return
	}
	if h.live() {
		w.timeRepairs(h)
		h.takeDown(w.plan.Scenario.Group(h.Group).Churn.How)
	}
	h.gone = true
	if h.Successor >= 0 {
		w.hosts[h.Successor].start()
	}
}

// takeDown ends the host's process, and holds it down.
func (h *host) takeDown(how scenario.Action) {
	p := h.process
	h.holds++
	h.excludeTurn()
	if how == scenario.Leave && p.node != nil {
		p.after(0, p.node.leave)
		p.leaving = true
		h.w.after(leaveTime, p.bury)
		return
	}
	p.bury()
	switch {
	case how == scenario.Rewind && h.snapshot != nil:
		h.disk = h.snapshot.clone()
	case how == scenario.Rewind || how == scenario.Wipe:
		h.disk = newDisk(h)
	}
}

// excludeTurn leaves a chatter's open turn out of the figures.
func (h *host) excludeTurn() {
	if n := h.process.node; n != nil && n.chat.turn != nil {
		n.chat.turn.Struck = true
	}
}

func (h *host) slow(factor float64) {
	h.up.setRate(factor * h.up.nominalBytesPerS)
	h.down.setRate(factor * h.down.nominalBytesPerS)
}

// rot corrupts a share of the stored slices, for the scenario's i'th event.
func (h *host) rot(share float64, i int) {
	rng := h.w.plan.Rand("rot", i, h.ID)
	for _, files := range h.disk.files {
		for k := range files {
			if files[k].whole && rng.Float64() < share {
				files[k].rotten = true
				h.disk.losses++
			}
		}
	}
}
