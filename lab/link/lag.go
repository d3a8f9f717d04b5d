//go:build linux

package link

import (
	"math"
	"sync/atomic"
	"time"
)

// The histogram's buckets rise by 9% each, from 0.1 ms to 6 s.
const (
	lagBuckets       = 128
	bucketsPerOctave = 8
	minLag           = 100 * time.Microsecond
)

// histogram counts how late a node's timers were.
type histogram [lagBuckets]atomic.Uint32

func (h *histogram) add(late time.Duration) {
	bucket := math.Ceil(bucketsPerOctave * math.Log2(float64(max(late, minLag))/float64(minLag)))
	h[min(int(bucket), lagBuckets-1)].Add(1)
}

func (h *histogram) reset() {
	for i := range h {
		if h[i].Load() != 0 {
			h[i].Store(0)
		}
	}
}

// lag returns the q'th quantile of all nodes' lateness, rounded up to a bucket's edge.
func (s *shared) lag(q float64) time.Duration {
	var counts [lagBuckets]float64
	var total float64
	for i := range s.mailboxes {
		for bucket := range counts {
			n := float64(s.mailboxes[i].lag[bucket].Load())
			counts[bucket] += n
			total += n
		}
	}
	rank := math.Ceil(q * total)
	for bucket, n := range counts {
		rank -= n
		if n > 0 && rank <= 0 {
			return time.Duration(float64(minLag) * math.Exp2(float64(bucket)/bucketsPerOctave))
		}
	}
	return 0
}
