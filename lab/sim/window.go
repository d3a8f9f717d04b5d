package sim

import "time"

// Time passes in windows that are no longer than the quickest path between two hosts. Nothing that a host does in a window can
// then reach another within it, so all hosts run through a window side by side. The world's own events come between windows.
//
// A run has the same result on any number of cores, as long as the code that a host runs keeps to these rules:
//
//   - It changes only its own host. It reaches another through a socket, and anything else by host.betweenWindows.
//   - Of other hosts and of the world, it reads only what is constant, or is changed only between windows.
//   - It draws only from its own generators.
//   - A count that several hosts add to is an atomic integer, and is read only between windows.

// minHostsPerCore is how many hosts must have work in a window for each core that is woken to run them.
const minHostsPerCore = 12

// timeline is the world's clock, and what it knows of the hosts' agendas.
type timeline struct {
	// now is the end of the last window that all hosts have run through.
	now    time.Duration
	window time.Duration
	agenda agenda
	author author
	// due holds the time of each host's next event, indexed by its ID.
	due []time.Duration
	// running lists the IDs of the hosts that have work in the current window.
	running []int
}

// startClock gives the world and each of its hosts an agenda.
func (w *world) startClock() {
	w.agenda.due = new(never)
	w.due = make([]time.Duration, len(w.hosts))
	quickest := step
	for i, h := range w.hosts {
		w.due[i] = never
		h.agenda.due = &w.due[i]
		h.author = newAuthor(i)
		quickest = min(quickest, 2*h.delay)
	}
	w.window = max(quickest.Truncate(tick), tick)
	for step%w.window != 0 {
		w.window -= tick
	}
}

// runUntil runs windows until over says so. It asks once in each checkPeriod.
func (w *world) runUntil(over func() bool) {
	for w.now%checkPeriod != 0 || !over() {
		end := w.now + w.window
		w.running = w.running[:0]
		for id, due := range w.due {
			if due <= end {
				w.running = append(w.running, id)
			}
		}
		w.inParallel(len(w.running), minHostsPerCore, func(i int) { w.hosts[w.running[i]].runUntil(end) })
		w.now = end
		if w.now%step == 0 {
			w.carry()
		}
		w.agenda.collect(never)
		for w.agenda.next() <= w.now {
			w.agenda.runNext()
		}
	}
}

// at schedules an event of the world's, for the end of the window in which its time falls. It must be called between windows.
func (w *world) at(t time.Duration, do func()) {
	w.agenda.push(w.author.event(max(t, w.now+tick), call(do), nil))
}

func (w *world) after(d time.Duration, do func()) { w.at(w.now+d, do) }

// nowS is the time on the scenario's clock, between windows.
func (w *world) nowS() float64 { return (w.now - w.zero).Seconds() }

// runUntil runs the host's events up to the end of a window. Its scheduler acts once for all that a tick brings.
func (h *host) runUntil(end time.Duration) {
	h.agenda.collect(never)
	h.running = true
	for h.agenda.next() <= end {
		h.ranUntil = h.agenda.next()
		for h.agenda.next() == h.ranUntil {
			h.agenda.runNext()
		}
		if n := h.process.node; n != nil && n.awake {
			n.rest()
		}
	}
	h.running = false
	if end%step == 0 {
		h.claimLinks(end)
	}
	if len(h.sending) > 0 {
		h.agenda.collect(end.Truncate(step) + step)
	} else {
		h.agenda.collect(never)
	}
}

// now is the time on the host.
func (h *host) now() time.Duration { return max(h.ranUntil, h.w.now) }

// nowS is the host's time on the scenario's clock.
func (h *host) nowS() float64 { return (h.now() - h.w.zero).Seconds() }

// clock returns the host's time as the product sees it.
func (h *host) clock() time.Time { return time.Unix(1e9, 0).Add(h.now()) }

// at schedules an event of the host's own at the tick nearest to t, and no sooner than the next one.
func (h *host) at(t time.Duration, act action) {
	e := h.author.event(max(t.Round(tick), h.now()+tick), act, nil)
	if h.running {
		h.agenda.push(e)
	} else {
		h.agenda.post(e)
	}
}

// betweenWindows has something done at the end of the window, when no host is running. It may then read and change any of them.
func (h *host) betweenWindows(do func()) { h.w.agenda.post(h.author.event(h.now(), call(do), nil)) }
