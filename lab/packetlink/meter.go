//go:build linux

package packetlink

import (
	"sync/atomic"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/lab/link"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// bulkBytes is the least payload that is taken for weights.
const bulkBytes = 1000

// A Meter counts a node's payload. It is safe for concurrent use.
type Meter struct {
	bulkSent, bulkToChatters, bulkReceived atomic.Int64
	smallSent                              atomic.Int64
}

// Count notes that some bytes have arrived, in packets whose payload is packetBytes.
func Count(from, to *Meter, toChatter bool, bytes, packetBytes int) {
	n := int64(bytes)
	if packetBytes < bulkBytes {
		from.smallSent.Add(n)
		return
	}
	from.bulkSent.Add(n)
	to.bulkReceived.Add(n)
	if toChatter {
		from.bulkToChatters.Add(n)
	}
}

// Counts estimates what the link of a node with some role has carried. The packets are encrypted, so the payload
// of large ones stands for weights, also when it arrives twice. Distinct bytes are unknown, and zero.
func (m *Meter) Counts(role scenario.Role) link.Counts {
	c := link.Counts{
		WeightsSent: m.bulkSent.Load(), WeightsSentToChatters: m.bulkToChatters.Load(), WeightsReceived: m.bulkReceived.Load(),
		ControlSent: m.smallSent.Load(),
	}
	if role == scenario.Tracker { // A tracker stores no weights, so all that it sent was relayed.
		c.Relayed = c.WeightsSent
		c.WeightsSent = 0
	}
	return c
}

// Reset sets the counts to zero.
func (m *Meter) Reset() {
	for _, n := range []*atomic.Int64{&m.bulkSent, &m.bulkToChatters, &m.bulkReceived, &m.smallSent} {
		n.Store(0)
	}
}

// Opaque has the methods of run.Fabric that would have to read the packets.
type Opaque struct{}

// DistinctSent returns nothing, since packets do not show what they carry.
func (Opaque) DistinctSent(int) map[manifest.Ref]int64 { return nil }

// Assigned returns nothing, since a tracker's orders cannot be read from encrypted packets.
func (Opaque) Assigned(int) map[manifest.Ref]bool { return nil }

// Reported takes every copy on a disk as reported, since a donor's reports cannot be read from encrypted packets.
func (Opaque) Reported(int) func(manifest.Ref) bool { return func(manifest.Ref) bool { return true } }
