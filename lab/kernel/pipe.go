//go:build linux

package kernel

import (
	"time"

	"github.com/kestrel-commons/kestrel/lab/packetlink"
)

// longestBatch is the most of a link's time whose packets arrive together.
const longestBatch = time.Millisecond

// flight is a batch on its way through the links.
type flight struct {
	batch
	from, to *site
	// due is when the batch comes out of the pipe that it is in.
	due time.Duration
}

// pipe is one direction of a link, with the packets that are in its queue or its delay.
type pipe struct {
	packetlink.Queue
	// flights holds the batches in the pipe, in the order in which they come out.
	flights []flight
	// head is the index of the first entry of flights that has yet to come out of the pipe.
	head int
}

// enter takes in a batch that was sent at some time between earliest and latest.
// The queue counts from the first, so that reading late causes no overflow, and
// the delay from the second, so that no packet is ever early.
func (p *pipe) enter(f flight, earliest, latest time.Duration) {
	first := 0
	began := max(p.Free, earliest)
	launch := func(end int) {
		if end > first {
			p.flights = append(p.flights, flight{f.part(first, end), f.from, f.to, max(p.Free, latest) + p.Delay})
		}
		first = end
		began = max(p.Free, earliest)
	}
	packets := f.packets()
	for i := range packets {
		switch {
		case !p.Admit(f.wireBytes(i), earliest, latest):
			launch(i)
			first = i + 1
		case p.Free-began >= longestBatch:
			launch(i + 1)
		}
	}
	launch(packets)
}

// leave returns the next flight that is due by now, if any.
func (p *pipe) leave(now time.Duration) (f flight, ok bool) {
	if p.head == len(p.flights) || p.flights[p.head].due > now {
		return flight{}, false
	}
	f = p.flights[p.head]
	p.head++
	if 2*p.head >= len(p.flights) {
		left := copy(p.flights, p.flights[p.head:])
		clear(p.flights[left:])
		p.flights = p.flights[:left]
		p.head = 0
	}
	return f, true
}
