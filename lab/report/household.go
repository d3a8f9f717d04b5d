package report

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// Household holds the delay and loss that the swarm causes for other users of a volunteer's link.
type Household struct {
	AddedDelayMs       Delays            `json:"added_delay_ms"`
	AddedDelayMsByLink map[string]Delays `json:"added_delay_ms_by_link"`
	// OverflowShare is the share of packets that were dropped because a queue was full.
	OverflowShare float64 `json:"overflow_share"`
}

// Delays sums up a sample of delays, in milliseconds.
type Delays struct {
	P50 float64 `json:"p50"`
	P95 float64 `json:"p95"`
}

func delaysOf(sample []time.Duration) Delays {
	slices.Sort(sample)
	ms := func(p int) float64 { return float64(percentile(sample, p).Microseconds()) / 1000 }
	return Delays{ms(50), ms(95)}
}

func householdOf(rec *Record) Household {
	var all Queues
	byLink := map[string][]time.Duration{}
	for _, n := range rec.Nodes {
		if n.Role != scenario.Donor && n.Role != scenario.Chatter {
			continue
		}
		all.AddedDelays = append(all.AddedDelays, n.AddedDelays...)
		all.Packets += n.Packets
		all.Overflowed += n.Overflowed
		if len(n.AddedDelays) > 0 {
			byLink[n.Link.String()] = append(byLink[n.Link.String()], n.AddedDelays...)
		}
	}
	h := Household{
		AddedDelayMs: delaysOf(all.AddedDelays), AddedDelayMsByLink: map[string]Delays{},
		OverflowShare: ratio(all.Overflowed, all.Packets),
	}
	for class, sample := range byLink {
		h.AddedDelayMsByLink[class] = delaysOf(sample)
	}
	return h
}
