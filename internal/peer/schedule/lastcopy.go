package schedule

import "github.com/kestrel-commons/kestrel/internal/wire"

// restoresLastCopy reports whether an ask at a seed is a repair of a slice that no volunteer has.
func (q *queued) restoresLastCopy() bool {
	return q.Class == wire.ClassRepair && q.onlyHere() && !q.Chunks.Minus(q.record.sent).Empty()
}

// onlyHere reports whether somebody waits for an ask, and has no other source.
func (q *queued) onlyHere() bool { return q.ElsewhereBytesPerS == 0 && q.Class <= wire.ClassRepair }

// favoursLastCopies reports whether such repairs may still go ahead of the asks that another peer could serve. Anybody can
// call an ask such a repair, so they do not get the whole uplink.
func (u *uploader) favoursLastCopies() bool {
	return u.shares.fraction(&u.shares.copying[wire.ClassRepair]) < u.LastCopyShare
}
