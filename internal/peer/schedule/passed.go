package schedule

import (
	"maps"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// All the chats behind the leader in a new model live on what its uplink and the rest of the seed's can pass on, which is hardly more
// than one copy. Requesters hear of each other's chunks too late to keep from asking for the same ones. So the holder of a scarce
// slice remembers which chunks it has passed to a fast uplink, and sends the others first. See journal/second-copies.md.

// replacingShare is the share of a source's uplink that the other holders of some chunks need, for it to be no longer their main source.
const replacingShare = 0.5

// passRecord says which chunks of a scarce slice have been sent to fast uplinks.
type passRecord struct {
	once, twice manifest.ChunkSet
	at          instant
}

type passRecords map[manifest.Ref]passRecord

func (r passRecords) expire(now instant) {
	maps.DeleteFunc(r, func(_ manifest.Ref, record passRecord) bool { return now.since(record.at) > evidenceS })
}

// ampleRate returns the uplink that the other holders of some chunks need, for this node to be no longer their main source.
func (u *uploader) ampleRate() float64 { return replacingShare * u.link.estimate() }

// isScarce reports whether the other holders of a slice have less uplink than that, by the requester's word.
func (u *uploader) isScarce(a *wire.Ask) bool {
	return float64(a.ElsewhereBytesPerS) < u.ampleRate()
}

// notPassed returns the chunks of an ask that have not been passed to a fast uplink. A seed does not count its first copy, since that
// went to the leader, whose uplink is the bottleneck.
func (u *uploader) notPassed(a *wire.Ask) manifest.ChunkSet {
	if u.role == wire.Seed {
		return a.Chunks.Minus(u.passed[a.Ref].twice)
	}
	return a.Chunks.Minus(u.passed[a.Ref].once)
}

// spreadOf returns a rough estimate of the uplink of the peers to which this node has sent the scarcest chunks of an ask.
// An ask that has stood for long shows that its sender gets nothing from those peers, which may have lied about their uplinks.
func (u *uploader) spreadOf(q *queued) (bytesPerS float64) {
	_, bytesPerS = u.scarcest(q.record, q.Chunks)
	switch {
	case !u.isScarce(&q.Ask):
		return bytesPerS
	case u.notPassed(&q.Ask).Empty() && u.now.since(q.at) < u.StalledS:
		return u.ampleRate()
	default:
		return min(bytesPerS, u.typicalRate())
	}
}

// sendFirst returns those chunks of an ask that have spread least.
func (u *uploader) sendFirst(q *queued) manifest.ChunkSet {
	a := q.Ask
	a.Chunks, _ = u.scarcest(q.record, a.Chunks)
	if fresh := u.notPassed(&a); !fresh.Empty() {
		return fresh
	}
	return a.Chunks
}

// recordPassed remembers a batch if its slice has few other holders, and its receiver can pass it on quickly.
func (u *uploader) recordPassed(n *neighbour, a wire.Ask) {
	canPassOn := !n.private && n.uplink > fastShare*max(u.link.rate(), u.link.estimate())
	if !canPassOn || float64(a.ElsewhereBytesPerS) >= u.link.estimate() {
		return
	}
	record := u.passed[a.Ref]
	record.twice = record.twice.Union(record.once.Intersect(a.Chunks))
	record.once = record.once.Union(a.Chunks)
	record.at = u.now
	u.passed[a.Ref] = record
}
