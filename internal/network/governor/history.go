package governor

import (
	"slices"
	"sort"
	"time"
)

// historyTicks is how many ticks are remembered. They cover the wait of a probe in a full buffer of two seconds.
const historyTicks = 128

func appendRecent[T any](history []T, v T) []T {
	if len(history) == historyTicks {
		history = slices.Delete(history, 0, 1)
	}
	return append(history, v)
}

// A byteHistory records how many bytes had been counted by each of the last ticks.
type byteHistory struct{ totals []total }

// A total is the bytes that had been counted by some time.
type total struct {
	at    time.Duration
	bytes int64
}

func newByteHistory() byteHistory { return byteHistory{totals: []total{{}}} }

// count records the bytes since the last tick.
func (h *byteHistory) count(now time.Duration, bytes int) {
	h.totals = appendRecent(h.totals, total{now, h.totals[len(h.totals)-1].bytes + int64(bytes)})
}

// rateUpTo returns the rate of the bytes that were counted just before a time. For a
// downlink, where they are counted after the queue, that is the rate at which it drains.
func (h *byteHistory) rateUpTo(at time.Duration) float64 { return h.rateOver(rateSpan, at) }

func (h *byteHistory) rateOver(span, upTo time.Duration) float64 {
	return (h.bytesBy(upTo) - h.bytesBy(upTo-span)) / span.Seconds()
}

func (h *byteHistory) bytesBy(at time.Duration) float64 {
	i := sort.Search(len(h.totals), func(i int) bool { return h.totals[i].at > at })
	switch i {
	case len(h.totals):
		return float64(h.totals[i-1].bytes)
	case 0:
		return float64(h.totals[0].bytes)
	}
	a := h.totals[i-1]
	b := h.totals[i]
	return float64(a.bytes) + float64(b.bytes-a.bytes)*(at-a.at).Seconds()/(b.at-a.at).Seconds()
}
