//go:build linux

package kernel

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/lab/plan"
)

// offer sends batches of ten full TCP packets into a pipe for ten seconds, and
// returns the payload rate that came out and the longest time that it took.
func offer(l plan.Link, mbit float64) (gotMbit float64, longest time.Duration) {
	const packetBytes, headerBytes, seconds = 1448, 52, 10
	b := batch{headers: make([]byte, virtioBytes+headerBytes), payload: make([]byte, 10*packetBytes), packetBytes: packetBytes}
	var p pipe
	p.Seed(rand.New(rand.NewPCG(1, 2)))
	p.Shape(l, l.UpMbit)
	gap := time.Duration(float64(len(b.payload)) * 8e3 / mbit)
	for now := time.Duration(0); now < seconds*time.Second; now += gap {
		p.enter(flight{batch: b}, now, now)
		for f, ok := p.leave(time.Hour); ok; f, ok = p.leave(time.Hour) {
			gotMbit += float64(len(f.payload)) * 8 / 1e6 / seconds
			longest = max(longest, f.due-now)
		}
	}
	return gotMbit, longest
}

func TestPipe(t *testing.T) {
	for name, tt := range map[string]struct {
		link                             plan.Link
		offeredMbit, wantMbit, longestMs float64
	}{
		"the rate is of payload":            {plan.Link{UpMbit: 100, BufferMs: 10, DelayMs: 20}, 200, 100.1, 30},
		"a deep buffer fills":               {plan.Link{UpMbit: 100, BufferMs: 250, DelayMs: 20}, 200, 102.5, 270},
		"below the rate nothing queues":     {plan.Link{UpMbit: 100, BufferMs: 250, DelayMs: 20}, 90, 90, 21},
		"loss takes packets, never batches": {plan.Link{UpMbit: 100, BufferMs: 250, LossPercent: 5}, 80, 76, 1},
	} {
		mbit, longest := offer(tt.link, tt.offeredMbit)
		if math.Abs(mbit-tt.wantMbit) > 0.3 || math.Abs(longest.Seconds()*1000-tt.longestMs) > 0.5 {
			t.Errorf("%s: %.2f Mbit/s, at most %v; want %v and %v ms", name, mbit, longest, tt.wantMbit, tt.longestMs)
		}
	}
}
