//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"text/tabwriter"
	"time"
)

// allGroups stands for every group of chatters together.
const allGroups = "all"

// A participant is what the record shows of one machine in a run on separate machines.
type participant struct {
	start      event
	ended      bool
	rightTurns int
	// held is what the machine's disk held after its last power cut, and cutAt is when that was.
	held  map[string]string
	cutAt time.Time

	mostBusyPercent int64
	// atFloorAfter is how far into the run a tracker first counted three copies of every slice, or is zero.
	atFloorAfter time.Duration
}

func participants(record []event) map[string]*participant {
	all := map[string]*participant{}
	for _, e := range record {
		switch p := all[e.Node]; {
		case e.Start != nil:
			all[e.Node] = &participant{start: e}
		case p == nil:
		case e.End != nil:
			p.ended = true
		case e.Turn != nil && e.Turn.Error == "":
			p.rightTurns++
		case e.Disk != nil && !e.Disk.Listed:
			p.held = e.Disk.Slices
			p.cutAt = e.Ended
		case e.Sample != nil:
			p.mostBusyPercent = max(p.mostBusyPercent, e.Sample.BusyPercent)
			if p.atFloorAfter == 0 && e.Sample.LeastCopies >= copyFloor {
				p.atFloorAfter = e.Ended.Sub(p.start.Began)
			}
		}
	}
	return all
}

// machines checks a run on separate machines as a whole. Every machine must have played its part to the end,
// and the donors that lived until then must have three copies of every slice on their disks.
func (v *verdict) machines(record []event, genuine map[string]string) {
	all := participants(record)
	if len(all) == 0 {
		return
	}
	var busy []int64
	machineCount := 0
	copiesOf := map[string]int{}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		p := all[name]
		planned := p.start.Start
		busy = append(busy, p.mostBusyPercent)
		machineCount = planned.Machines
		switch {
		case !p.ended:
			v.lacks("%s did not play its part to the end", name)
		case p.rightTurns != planned.Turns:
			v.breaks(survives, p.start, "only %d of its %d turns were answered", p.rightTurns, planned.Turns)
		}
		if planned.Role == donor && !p.cutAt.Before(p.start.Began.Add(planned.Length)) {
			for slice := range p.held {
				copiesOf[slice]++
			}
		}
		if p.atFloorAfter > 0 {
			v.notes = append(v.notes, fmt.Sprintf("%s first counted three copies of everything after %.0f s", name, p.atFloorAfter.Seconds()))
		}
	}
	if len(all) != machineCount {
		v.lacks("there are records of %d machines, of %d", len(all), machineCount)
	}
	if len(genuine) == 0 {
		v.lacks("there is no record of the genuine slices")
	}
	for slice := range genuine {
		if copiesOf[slice] < copyFloor {
			v.breaks(copies, event{Node: "the donors"}, "they ended with %d copies of %s", copiesOf[slice], slice)
		}
	}
	slices.Sort(busy)
	v.notes = append(v.notes, fmt.Sprintf("in its busiest 10 s, a machine used this much of its processors: p50 %d%%, p90 %d%%, max %d%%",
		percentile(busy, 50), percentile(busy, 90), percentile(busy, 100)))
}

// readLabExcess returns the excess of each turn in a lab's turns.jsonl, by group. A failed turn's is infinite.
func readLabExcess(path string) (map[string][]float64, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	excessS := map[string][]float64{}
	for lines := json.NewDecoder(f); lines.More(); {
		var t struct {
			Group  string   `json:"group"`
			StallS *float64 `json:"stall_s"`
			FloorS float64  `json:"floor_s"`
		}
		if err := lines.Decode(&t); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		excess := math.Inf(1)
		if t.StallS != nil {
			excess = *t.StallS - t.FloorS
		}
		addExcess(excessS, t.Group, excess)
	}
	return excessS, nil
}

func addExcess(byGroup map[string][]float64, group string, excessS float64) {
	byGroup[group] = append(byGroup[group], excessS)
	byGroup[allGroups] = append(byGroup[allGroups], excessS)
}

// reportExcess prints the excess of each group of chatters, beside the lab's if there is any.
func reportExcess(w io.Writer, measured, lab map[string][]float64) {
	if len(measured) == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	defer table.Flush()
	row := func(label string, excessS []float64) (p99S, meanS float64) {
		slices.Sort(excessS)
		for _, s := range excessS {
			meanS += s / float64(len(excessS))
		}
		p99S = percentile(excessS, 99)
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t\n", label, len(excessS), percentile(excessS, 50), p99S, percentile(excessS, 100), meanS)
		return p99S, meanS
	}
	fmt.Fprint(table, "excess, s\tturns\tp50\tp99\tmax\tmean\t\n")
	for _, group := range slices.Sorted(maps.Keys(measured)) {
		p99S, meanS := row(group+", machines", measured[group])
		if len(lab[group]) > 0 {
			labP99S, labMeanS := row(group+", lab", lab[group])
			fmt.Fprintf(table, "gap\t\t\t%s\t\t%s\t\n", gap(p99S, labP99S), gap(meanS, labMeanS))
		}
	}
}

// gap says how far a figure is over the lab's. A share of less than a second would say nothing, so that gap is in seconds.
func gap(measuredS, labS float64) string {
	if labS < 1 {
		return fmt.Sprintf("%+.1f s", measuredS-labS)
	}
	return fmt.Sprintf("%+.0f%%", 100*(measuredS/labS-1))
}
