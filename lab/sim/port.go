package sim

import (
	"time"

	"github.com/kestrel-commons/kestrel/lab/calibration"
)

// port is one direction of a host's link.
type port struct {
	*gauge
	// sharedBytesPerS is the sharer's copy of bytesPerS.
	sharedBytesPerS  *float64
	nominalBytesPerS float64
	// usedBytes is how many bytes the port has carried since the run began.
	usedBytes float64
	load      load
	// governor models the node's rate limiter.
	governor calibration.Governor
}

// gauge is the part of a port that other hosts read. All lie in one array, which stays in the processor's cache.
type gauge struct {
	// id is twice the host's ID for an uplink, and one more for a downlink.
	id int32
	// bytesPerS is the rate that the port can carry now. It equals nominalBytesPerS unless the links are calibrated.
	bytesPerS float64
	queue     time.Duration
	// sharedAt is the end of the last step in which any connection claimed the port, and level is the last share that one was offered.
	sharedAt time.Duration
	level    float64
}

// installPorts gives the hosts' ports their gauges, and their places in the sharer.
func (w *world) installPorts() {
	l := &w.links
	l.sharer = newSharer(2 * len(w.hosts))
	l.firstBids = make([]int, len(w.hosts))
	l.claimCounts = make([]int32, len(w.hosts))
	gauges := make([]gauge, 2*len(w.hosts))
	for id := range gauges {
		gauges[id].id = int32(id)
		p := w.port(int32(id))
		p.gauge = &gauges[id]
		p.sharedBytesPerS = &l.sharer.bytesPerS[id]
		p.setRate(p.nominalBytesPerS)
	}
}

func (w *world) port(id int32) *port {
	if id%2 == 0 {
		return &w.hosts[id/2].up
	}
	return &w.hosts[id/2].down
}

func (p *port) setRate(bytesPerS float64) {
	p.nominalBytesPerS = bytesPerS
	p.setUsableRate(bytesPerS)
}

func (p *port) setUsableRate(bytesPerS float64) {
	p.bytesPerS = bytesPerS
	*p.sharedBytesPerS = bytesPerS
}

// account takes in the sharer's tally of the step that ends now, and tells the governor what the port has carried.
func (p *port) account(t tally, now time.Duration) {
	p.sharedAt = now
	p.level = t.level
	if bytes := t.usedBytes - p.usedBytes; bytes > 0 {
		p.governor.Observe(now, step, bytes, t.room < 2*sameLevel*bytes)
		p.usedBytes = t.usedBytes
	}
}
