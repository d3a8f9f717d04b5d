package schedule

import (
	"math"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// DownloadCap is the state of an owner's cap on downloads. The scheduler keeps the cap by when it asks,
// because nothing that has been asked for can be kept from crossing the link.
type DownloadCap struct {
	// BytesPerS is the cap, or zero if there is none.
	BytesPerS float64
	// DebtBytes is how far the bytes that have come are ahead of the cap.
	DebtBytes float64
}

// creditBytes returns the debt up to which a class may ask: what will have been repaid when the answers come.
// A chat may ask a beat sooner than the others, so that at a low cap the next chunk is always the chat's.
func (l *downlink) creditBytes(class wire.Class) float64 {
	aheadS := 2*l.rttS + l.DownlinkAheadS + l.heldS
	if class == wire.ClassDemand {
		aheadS += l.TickS
	}
	return l.DownloadCap.BytesPerS * aheadS
}

// overCap reports whether a class must wait for the cap to catch up.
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
