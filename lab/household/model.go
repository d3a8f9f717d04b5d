//go:build linux

package main

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/lab/calibration"
)

// With -model, the trials check calibration.Governor, which stands in for the governor on links that have no packets.
// A bare node keeps one direction of its link full and notes its governor's rates. The model is shown the same full link.

const (
	// sampleEvery is how often a bare node notes its governor's rates.
	sampleEvery = 50 * time.Millisecond
	// maxErrorPercent is how far the model's figures may be from the real governor's.
	maxErrorPercent = 20
)

// A belief is what a governor thinks of one direction of its link, in Mbit/s. The capacity is zero while it is unknown.
type belief struct{ allowed, capacity float64 }

// A history holds a governor's belief at each multiple of sampleEvery, from the moment when weights began to move.
type history []belief

func modelTrials() (trials []trial) {
	fibre := link(500, 500, 0, 250)
	for _, mbit := range []float64{10, 25, 50, 200, 500} {
		trials = append(trials, trial{name: fmt.Sprint("up-", mbit), home: link(500, mbit, 0, 250), peer: fibre, receivers: 8})
	}
	for _, mbit := range []float64{200, 1000} {
		trials = append(trials, trial{name: fmt.Sprint("seed-", mbit), home: link(mbit, mbit, 0, 100), peer: fibre, receivers: 8, seed: true})
	}
	for _, mbit := range []float64{50, 100, 300, 500} {
		trials = append(trials, trial{name: fmt.Sprint("down-", mbit), home: link(mbit, 50, 0, 250), peer: fibre, senders: 8, meshed: true})
	}
	for i, t := range trials {
		trials[i].bars = t.modelBars()
	}
	return trials
}

// modelBars compares what the scheduler is told: both capacities, and the rate that is allowed on the uplink.
func (t trial) modelBars() []bar {
	const settled, end = 2 * time.Second, time.Hour
	allowed := func(from, to time.Duration) func(history) float64 {
		return func(h history) float64 { return h.between(from, to).mean().allowed }
	}
	capacity := func(h history) float64 { return h.between(2*settled, end).mean().capacity }
	bars := []bar{t.compare("capacity", capacity).atMost(maxErrorPercent), t.compare("known after s", history.knownAfterS)}
	if t.senders > 0 {
		return bars
	}
	return append(bars,
		t.compare("rate in the first second", allowed(0, time.Second)).atMost(maxErrorPercent),
		t.compare("in the next", allowed(time.Second, settled)).atMost(maxErrorPercent),
		t.compare("later", allowed(settled, end)).atMost(maxErrorPercent),
	)
}

// compare returns a bar for how far a figure of the model's history is from that of the real governor's.
func (t trial) compare(name string, figure func(history) float64) bar {
	both := func(o *outcome) (model, measured float64) {
		h := t.realHistory(o)
		return figure(t.modelHistory(len(h))), figure(h)
	}
	return bar{
		name: name + ", % off",
		measure: func(o *outcome) float64 {
			model, measured := both(o)
			return 100 * math.Abs(model/measured-1)
		},
		describe: func(o *outcome) string {
			model, measured := both(o)
			return fmt.Sprintf(" [model %.4g, real %.4g]", model, measured)
		},
	}
}

// realHistory returns what the home's governor believed of the direction that the trial fills.
func (t trial) realHistory(o *outcome) (h history) {
	for _, r := range o.node.Rates {
		b := belief{allowed: toMbit(r.UpBytesPerS), capacity: toMbit(r.UpCapacityBytesPerS)}
		if t.senders > 0 {
			b = belief{allowed: toMbit(r.DownBytesPerS), capacity: toMbit(r.DownCapacityBytesPerS)}
		}
		h = append(h, b)
	}
	return h
}

// modelHistory returns what the model believes while an emulated link, of the rate of the home's, is kept full.
func (t trial) modelHistory(samples int) (h history) {
	const step = 5 * time.Millisecond
	g := calibration.NewUpGovernor(t.seed)
	mbit := t.home.UpMbit
	if t.senders > 0 {
		g = calibration.NewDownGovernor()
		mbit = t.home.DownMbit
	}
	for now := time.Duration(0); len(h) < samples; now += step {
		if now%sampleEvery == 0 {
			h = append(h, belief{allowed: toMbit(g.BytesPerS), capacity: toMbit(g.CapacityBytesPerS)})
		}
		g.Observe(now+step, step, mbit*1e6/8*step.Seconds(), true)
	}
	return h
}

func (h history) between(from, to time.Duration) history {
	return h[min(int(from/sampleEvery), len(h)):min(int(to/sampleEvery), len(h))]
}

func (h history) mean() (mean belief) {
	for _, b := range h {
		mean.allowed += b.allowed / float64(len(h))
		mean.capacity += b.capacity / float64(len(h))
	}
	return mean
}

// knownAfterS returns the seconds that passed before the governor had a capacity within a fifth of its last one.
func (h history) knownAfterS() float64 {
	known := func(b belief) bool { return b.capacity >= 0.8*h[len(h)-1].capacity }
	return float64(slices.IndexFunc(h, known)) * sampleEvery.Seconds()
}

func toMbit[T int64 | float64](bytesPerS T) float64 { return float64(bytesPerS) * 8e-6 }

// sampleRates notes a governor's rates, from the moment when weights begin to move until the process ends.
func (r *recorder) sampleRates(rates func() network.Rates) {
	for rates() == (network.Rates{}) {
		time.Sleep(sampleEvery / 10)
	}
	for ticks := time.Tick(sampleEvery); ; <-ticks {
		r.at(time.Now(), func(int) { r.Rates = append(r.Rates, rates()) })
	}
}
