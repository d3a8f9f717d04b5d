package schedule

import (
	"math"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// DownloadCap is the state of an owner's cap on downloads. The scheduler enforces the cap by delaying its asks,
// because once a chunk has been asked for, nothing can keep it from crossing the link.
type DownloadCap struct {
	// BytesPerS is the cap, or zero if there is none.
	BytesPerS float64
	// DebtBytes is how many more bytes have been received than the cap has allowed so far.
	DebtBytes float64
}

// creditBytes returns how many bytes beyond the download cap may have been received, before a priority class must stop
// asking for more. The cap will have caught up with that much by the time that the chunks arrive. A chat may ask one tick
// sooner than the other classes, so that under a low cap the next chunk is always the chat's.
func (l *downlink) creditBytes(class wire.Class) float64 {
	aheadS := l.windowS()
	if class == wire.ClassDemand {
		aheadS += l.TickS
	}
	return l.DownloadCap.BytesPerS * aheadS
}

// overCap reports whether so much has been received beyond the cap that a class must not ask for more yet.
func (l *downlink) overCap(class wire.Class) bool {
	return l.DownloadCap.DebtBytes > l.creditBytes(class)
}

// roomUnderCap returns how many more bytes the cap lets a class ask for.
func (l *downlink) roomUnderCap(class wire.Class) float64 {
	if l.DownloadCap.BytesPerS == 0 {
		return math.Inf(1)
	}
	if l.overCap(class) {
		return 0
	}
	room := l.creditBytes(class) + l.chunkBytes - l.DownloadCap.DebtBytes
	for _, bytes := range l.fresh[:class+1] {
		room -= bytes
	}
	return room
}
