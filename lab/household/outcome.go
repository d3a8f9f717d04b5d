//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// An outcome is what a trial's parts saw, from the home's point of view.
type outcome struct {
	span, lag time.Duration
	// node is what the home's own node recorded.
	node record
	call record
	// up and rival hold the bytes that arrived in each second from the home's node, and from the competing TCP upload.
	up, rival []int
}

func newOutcome(parts []part, records []record, span, lag time.Duration) *outcome {
	o := &outcome{span: span, lag: lag, up: make([]int, len(records[0].Received))}
	for i, r := range records {
		switch p := parts[i]; {
		case p.Kind == kindCall:
			o.call = r
		case p.Kind == kindFar:
			o.rival = r.Received
		case p.Kind == kindRival:
		case p.Machine == home:
			o.node = r
		default:
			for second, bytes := range r.Received {
				o.up[second] += bytes
			}
		}
	}
	return o
}

func (o *outcome) upMbit() float64    { return meanMbit(o.up) }
func (o *outcome) downMbit() float64  { return meanMbit(o.node.Received) }
func (o *outcome) rivalMbit() float64 { return meanMbit(o.rival) }
func (o *outcome) cores() float64     { return o.node.CPUS / o.span.Seconds() }

// sliceS returns the seconds that one slice took, including the dial. If only part of it came, the time is extrapolated.
func (o *outcome) sliceS() float64 {
	return o.node.LastS * max(1, sliceBytes/float64(sum(o.node.Received)))
}

func (o *outcome) addedMs(share float64) float64 {
	return quantile(slices.Concat(o.call.AddedMs...), share)
}

// callLostPercent counts packets lost in either direction.
func (o *outcome) callLostPercent() float64 {
	return 100 - 100*float64(len(slices.Concat(o.call.AddedMs...)))/float64(o.call.Sent)
}

// timeline shows the trial second by second.
func (o *outcome) timeline() string {
	var text strings.Builder
	row := func(name string, value func(second int) float64) {
		line := fmt.Sprintf("  %-7s", name)
		total := 0.0
		for second := range o.up {
			line += fmt.Sprintf(" %5.1f", value(second))
			total += value(second)
		}
		if total > 0 {
			fmt.Fprintln(&text, line)
		}
	}
	row("up", func(s int) float64 { return meanMbit(o.up[s : s+1]) })
	row("down", func(s int) float64 { return meanMbit(o.node.Received[s : s+1]) })
	row("rival", func(s int) float64 { return meanMbit(o.rival[s : s+1]) })
	if o.call.Sent > 0 {
		row("p50 ms", func(s int) float64 { return quantile(o.call.AddedMs[s], 0.5) })
		row("p95 ms", func(s int) float64 { return quantile(o.call.AddedMs[s], 0.95) })
	}
	return text.String()
}

func sum(values []int) (total int) {
	for _, v := range values {
		total += v
	}
	return total
}

func meanMbit(bytesBySecond []int) float64 {
	return float64(sum(bytesBySecond)) * 8e-6 / float64(len(bytesBySecond))
}

func quantile(values []float64, share float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[int(share*float64(len(values)-1))]
}
