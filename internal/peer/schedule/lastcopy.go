package schedule

import (
	"maps"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A seed restores a slice that has lost every copy before it serves the chats that have other sources. Anybody can call an ask such
// a repair, so the seed goes by a tracker's word, which names the donor and the slice. That word is good for each chunk once.

const (
	// restorationS is how long a tracker's word holds after it was last repeated.
	restorationS = 30.0
	// maxRestorations bounds the memory that trackers can take.
	maxRestorations = 64 * wire.MaxOrders
)

// A restoration is a seed's record of a repair that a tracker has vouched for.
type restoration struct {
	vouchedAt instant
	sent      manifest.ChunkSet
}

type restorations map[wire.Restoration]*restoration

// Restoring tells a seed which repairs restore a last copy, by a tracker's word.
func (s *Scheduler) Restoring(list []wire.Restoration) {
	known := s.upload.restorations
	for _, r := range list {
		if record := known[r]; record != nil {
			record.vouchedAt = s.now
		} else if len(known) < maxRestorations {
			known[r] = &restoration{vouchedAt: s.now}
		}
	}
}

// cover reports whether a neighbour's ask restores a last copy.
func (r restorations) cover(n *neighbour, a wire.Ask) bool {
	if a.Class != wire.ClassRepair || a.ElsewhereBytesPerS > 0 {
		return false
	}
	record := r[wire.Restoration{Donor: n.peer.ID, Ref: a.Ref}]
	return record != nil && a.Chunks.Intersect(record.sent).Empty()
}

func (r restorations) noteSent(n *neighbour, a wire.Ask) {
	if record := r[wire.Restoration{Donor: n.peer.ID, Ref: a.Ref}]; record != nil {
		record.sent = record.sent.Union(a.Chunks)
	}
}

func (r restorations) expire(now instant) {
	maps.DeleteFunc(r, func(_ wire.Restoration, record *restoration) bool { return now.since(record.vouchedAt) > restorationS })
}

// stallsChat reports whether a chat waits for a requester's ask, which has no other source. The requester may be the chat's spreader.
func (n *neighbour) stallsChat(q *queued) bool {
	forChat := q.Class == wire.ClassDemand || (q.Class == wire.ClassPrefetch && n.sponsor != 0)
	return forChat && q.ElsewhereBytesPerS == 0
}

// favoursLastCopies reports whether restorations may still go ahead of the asks that another peer could serve. A tracker may be
// wrong, and those peers may be slow, so the repairs do not get the whole uplink.
func (u *uploader) favoursLastCopies() bool {
	return u.shares.fraction(&u.shares.copying[wire.ClassRepair]) < u.LastCopyShare
}
