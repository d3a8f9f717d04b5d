//go:build linux

package kernel

import (
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/lab/link"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// bulkBytes is the least payload that is taken for weights.
const bulkBytes = 1000

// meter counts a site's payload.
type meter struct {
	bulkSent, bulkToChatters, bulkReceived atomic.Int64
	smallSent                              atomic.Int64
}

// count notes a flight that has arrived.
func count(f flight) {
	from := f.from
	to := f.to
	n := int64(len(f.payload))
	if f.packetBytes < bulkBytes {
		from.meter.smallSent.Add(n)
		return
	}
	from.meter.bulkSent.Add(n)
	to.meter.bulkReceived.Add(n)
	if to.Role == scenario.Chatter {
		from.meter.bulkToChatters.Add(n)
	}
}

func (m *meter) counts() link.Counts {
	return link.Counts{
		WeightsSent: m.bulkSent.Load(), WeightsSentToChatters: m.bulkToChatters.Load(), WeightsReceived: m.bulkReceived.Load(),
		ControlSent: m.smallSent.Load(),
	}
}

func (m *meter) reset() {
	for _, n := range []*atomic.Int64{&m.bulkSent, &m.bulkToChatters, &m.bulkReceived, &m.smallSent} {
		n.Store(0)
	}
}

// lateness counts packets by how many milliseconds late they were, up to a second.
type lateness [1000]atomic.Int64

func (l *lateness) add(late time.Duration) { l[min(int(late.Milliseconds()), len(l)-1)].Add(1) }

func (l *lateness) reset() {
	for ms := range l {
		l[ms].Store(0)
	}
}

// p99 returns the 99th percentile of the packets' lateness, rounded up to a millisecond.
func (l *lateness) p99() time.Duration {
	var total, later int64
	for ms := range l {
		total += l[ms].Load()
	}
	for ms := len(l) - 1; ms >= 0; ms-- {
		later += l[ms].Load()
		if later > total/100 {
			return time.Duration(ms+1) * time.Millisecond
		}
	}
	return 0
}
