//go:build linux

package main

import (
	"math/rand/v2"
	"slices"

	"github.com/kestrel-commons/kestrel/lab/machines/part"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

const (
	// fullDiskS is how long a disk stays full.
	fullDiskS = 30
	hourS     = 3600
)

// drawFaults returns each node's faults. The scenario's events hit the victims that the lab would choose, with a power cut
// for each kill and a one-way partition for each cut. Full disks and wrong clocks are added, which the lab does not have.
func drawFaults(p *plan.Plan, hosts []string) [][]part.Fault {
	faults := make([][]part.Fault, len(p.Nodes))
	direction := part.Deaf
	for i, e := range p.Scenario.Events {
		var live []int
		for _, n := range p.Nodes {
			if n.Group == e.Who && n.StartS <= e.AtS && !losesPower(faults[n.ID], e.AtS, e.AtS) {
				live = append(live, n.ID)
			}
		}
		victims := p.Victims(i, live, nil)
		fault := part.Fault{Kind: part.PowerCut, AtS: e.AtS, ForS: p.Scenario.LimitS}
		if e.ForS != nil {
			fault.ForS = *e.ForS
		}
		if e.Do == scenario.Cut {
			fault.Kind = direction
			direction = opposite(direction)
			for _, id := range victims {
				fault.SameSide = append(fault.SameSide, hosts[id])
			}
		}
		for _, id := range victims {
			faults[id] = append(faults[id], fault)
		}
	}
	for _, n := range p.Nodes {
		faults[n.ID] = append(faults[n.ID], drawMishaps(p, &n, faults[n.ID])...)
	}
	return faults
}

func opposite(direction part.Kind) part.Kind {
	if direction == part.Deaf {
		return part.Mute
	}
	return part.Deaf
}

// drawMishaps gives every third node a clock that is wrong from its start, or that jumps as it runs. It gives every
// fourth a full disk, at a time when it has power. Both come within two minutes of a chatter's arrival, while it is chatting.
// Only every twelfth chatter's disk fills, since the turn that is then refused has no excess to compare with the lab's.
func drawMishaps(p *plan.Plan, n *plan.Node, others []part.Fault) (faults []part.Fault) {
	rng := p.Rand("mishaps", n.ID)
	withinS := 0.8 * p.Scenario.LimitS
	fullEvery := 4
	if n.Chat != nil {
		withinS = 120
		fullEvery = 12
	}
	if n.ID%3 == 2 {
		atS := startS(n) - 1
		if n.ID%2 == 1 {
			atS = n.StartS + rng.Float64()*withinS
		}
		faults = append(faults, part.Fault{Kind: part.WrongClock, AtS: atS, ForS: 2 * p.Scenario.LimitS, ShiftS: drawShiftS(rng)})
	}
	if atS := n.StartS + rng.Float64()*withinS; n.ID%fullEvery == 1 && !losesPower(others, atS-1, atS+fullDiskS+1) {
		faults = append(faults, part.Fault{Kind: part.FullDisk, AtS: atS, ForS: fullDiskS})
	}
	return faults
}

// drawShiftS returns 1 to 30 hours, forwards or backwards.
func drawShiftS(rng *rand.Rand) float64 {
	return (1 + 29*rng.Float64()) * hourS * float64(1-2*rng.IntN(2))
}

// losesPower reports whether a power cut is in force at any moment between two times.
func losesPower(faults []part.Fault, fromS, toS float64) bool {
	return slices.ContainsFunc(faults, func(f part.Fault) bool {
		return f.Kind == part.PowerCut && f.AtS <= toS && fromS < f.AtS+f.ForS
	})
}
