package sim

import (
	"slices"
	"time"
)

// shareRounds of handing out what is left come close enough to max-min fairness.
const shareRounds = 6

// port is one direction of a node's link.
type port struct {
	bytesPerStep float64
	left         float64 // in this step
	claims       int     // flows that could use more
	share        float64 // of left, for each of them
}

func newPort(mbit float64) port { return port{bytesPerStep: mbit * 1e6 / 8 * step.Seconds()} }

// flow is one direction of a connection.
type flow struct {
	from, to *node
	queue    []packet
	backlog  float64 // bytes in queue, less those carried
	carried  float64 // bytes carried of the packets in queue
	written  int     // the event in which it was last sent to
	closed   bool
}

// packet is a message in a flow. Only weights have a size.
type packet struct {
	bytes  float64
	arrive func()
}

func (f *flow) delay() time.Duration { return f.from.delay() + f.to.delay() }

func (w *world) send(f *flow, p packet) {
	if f.written != w.agenda.done {
		f.written = w.agenda.done
		w.result.Writes++
	}
	if len(f.queue) == 0 && p.bytes == 0 {
		w.deliver(f, p)
		return
	}
	if len(f.queue) == 0 {
		w.flows = append(w.flows, f)
	}
	f.queue, f.backlog = append(f.queue, p), f.backlog+p.bytes
}

func (w *world) deliver(f *flow, p packet) {
	w.after(f.delay(), func() {
		if !f.closed {
			f.to.do(p.arrive)
		}
	})
}

// carry moves one step's worth of bytes.
func (w *world) carry() {
	const crumb = 1e-3
	for _, f := range w.flows {
		f.from.up.left, f.to.down.left = f.from.up.bytesPerStep, f.to.down.bytesPerStep
	}
	hungry := slices.Clone(w.flows)
	for round := 0; round < shareRounds && len(hungry) > 0; round++ {
		for _, f := range hungry {
			f.from.up.claims++
			f.to.down.claims++
		}
		for _, f := range hungry {
			f.from.up.divide()
			f.to.down.divide()
		}
		for _, f := range hungry {
			bytes := min(f.backlog, f.from.up.share, f.to.down.share)
			f.backlog, f.carried = f.backlog-bytes, f.carried+bytes
			f.from.up.left -= bytes
			f.to.down.left -= bytes
		}
		hungry = slices.DeleteFunc(hungry, func(f *flow) bool { return min(f.backlog, f.from.up.left, f.to.down.left) < crumb })
	}
	w.flows = slices.DeleteFunc(w.flows, func(f *flow) bool {
		for len(f.queue) > 0 && f.queue[0].bytes <= f.carried+crumb {
			f.carried -= f.queue[0].bytes
			w.deliver(f, f.queue[0])
			f.queue = f.queue[1:]
		}
		return len(f.queue) == 0 || f.closed
	})
}

func (p *port) divide() {
	if p.claims > 0 {
		p.share, p.claims = p.left/float64(p.claims), 0
	}
}
