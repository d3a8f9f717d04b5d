//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// explain writes where the time went.
func (o *outcome) explain(out io.Writer) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	fmt.Fprintln(w, "seconds\tcount\thalf\t90%\t99%\tlast")
	o.explainPhases(w)
	o.explainDonors(w)
	fmt.Fprintln(w)
	over := slices.DeleteFunc(slices.Clone(o.turns), func(t turn) bool { return !t.isOver() })
	slices.SortFunc(over, func(a, b turn) int { return cmp.Compare(a.excessS(), b.excessS()) })
	o.explainShares(w, "the 90% of turns with least excess", over[:len(over)*9/10])
	o.explainShares(w, "the 1% with most", over[len(over)*99/100:])
	for _, k := range o.Kills {
		o.explainRecovery(w, k)
	}
	fmt.Fprintln(w, "\nexcess by the minute in which a turn began\tcount\thalf\t90%\t99%\tlast")
	byMinute := map[int][]float64{}
	for _, t := range over {
		byMinute[int(t.BeganS/60)] = append(byMinute[int(t.BeganS/60)], t.excessS())
	}
	for _, minute := range slices.Sorted(maps.Keys(byMinute)) {
		writeSpread(w, fmt.Sprint(minute), byMinute[minute])
	}
	fmt.Fprintln(w, "\nmachine\tcores\tbusy at most\tGB at most\tlate packets\tturns wait for a core\tmean excess")
	for _, r := range o.machines {
		explainMachine(w, r, over)
	}
	fmt.Fprintln(w)
	for _, c := range o.complaints() {
		fmt.Fprintln(w, c.Count, "times, a", c.Example)
	}
	fmt.Fprintln(w)
}

func writeSpread(w io.Writer, name string, seconds []float64) {
	if len(seconds) == 0 {
		return
	}
	slices.Sort(seconds)
	at := func(percent int) float64 { return seconds[(len(seconds)*percent+99)/100-1] }
	fmt.Fprintf(w, "%s\t%d\t%.2f\t%.2f\t%.2f\t%.2f\n", name, len(seconds), at(50), at(90), at(99), at(100))
}

func (o *outcome) explainPhases(w io.Writer) {
	var names []string
	rows := map[string][]float64{}
	add := func(name string, seconds float64) {
		if rows[name] == nil {
			names = append(names, name)
		}
		rows[name] = append(rows[name], seconds)
	}
	for _, r := range o.machines {
		for _, n := range r.Nodes {
			if planned := &o.plan.Nodes[n.Number]; planned.Early && !isServer(planned) && n.Ready != 0 {
				add("an early node of "+planned.Group+" has joined", secondsBetween(n.Started, n.Ready))
			}
		}
	}
	for _, t := range o.turns {
		if !t.isOver() {
			continue
		}
		which := "a later turn: "
		if t.Turn.Turn == 0 {
			which = "a first turn: "
		}
		phase := func(name string, at member.Instant) {
			if at > t.Began {
				add(which+name, secondsBetween(t.Began, at))
			}
		}
		course := t.End.Course
		phase("a tracker", course.Joined)
		phase("catalogue and manifest", t.End.FirstAsk)
		phase("first lookup", course.FirstLookup)
		phase("dense weights", t.End.FirstAnswer)
		phase("first token", t.End.FirstToken)
		phase("reply", t.End.At)
		add(which+"reply, in the perfect swarm", secondsBetween(t.Began, t.End.At)-float64(t.StallS-t.BestStallS))
		add(which+"reply, with the downlink always full", secondsBetween(t.Began, t.End.At)-t.excessS())
		add("on the run's clock: a turn has ended", t.machine.seconds(t.End.At))
		add("a request: excess of a turn", t.excessS())
		for _, ms := range course.LookupMs {
			add("a request: lookup", float64(ms)/1000)
		}
		for _, seconds := range t.Waits.LoneS {
			add("a request: a slice that alone stops a turn", float64(seconds))
		}
	}
	for _, name := range names {
		writeSpread(w, name, rows[name])
	}
}

// explainDonors says when the early donors had most of what they were to receive, and when the trackers counted three copies.
func (o *outcome) explainDonors(w io.Writer) {
	var filled []float64
	for _, r := range o.machines {
		for _, n := range r.Nodes {
			i := slices.IndexFunc(n.Received, func(bytes int64) bool { return bytes > 0 && bytes >= n.Total.ReceivedBytes*9/10 })
			if i >= 0 && o.plan.Nodes[n.Number].Early {
				filled = append(filled, r.Samples[i].AtS)
			}
		}
	}
	writeSpread(w, "on the run's clock: a donor has 90% of all that it gets", filled)
	var safe []float64
	for _, id := range withRole(o.plan, scenario.Tracker) {
		name := o.plan.Nodes[id].Name()
		if i := slices.IndexFunc(o.samples, func(s sample) bool { return s.Groups[name].MinCopies >= 3 }); i >= 0 {
			safe = append(safe, o.samples[i].AtS)
		}
	}
	writeSpread(w, "on the run's clock: a tracker counts three copies of all", safe)
}

// explainShares splits the time of some turns. A process runs, and waits for cores and disks, beside its chat's waits for the swarm.
func (o *outcome) explainShares(w io.Writer, name string, turns []turn) {
	shares := map[string]float64{}
	var totalS, beganS float64
	for _, t := range turns {
		tookS := secondsBetween(t.Began, t.End.At)
		totalS += tookS
		beganS += t.BeganS
		shares["the chat: computing"] += tookS - float64(t.StallS)
		unexplainedS := float64(t.StallS)
		for cause, wait := range t.End.Waits {
			shares["the chat: downlink full"] += wait.Time.Seconds() - t.LostS[cause]
			shares["the chat: downlink idle, "+cause] += t.LostS[cause]
			unexplainedS -= wait.Time.Seconds()
		}
		shares["the chat: unexplained"] += unexplainedS
		shares["the process: on a core"] += t.End.Course.Running.Seconds()
		shares["the process: its threads wait for a core"] += t.End.Course.Runnable.Seconds()
		shares["the process: its threads wait for the disk"] += t.End.Course.OnDisk.Seconds()
		shares[fmt.Sprint("time of turns with link ", t.Link)] += tookS
		shares[fmt.Sprint("time of turns with NAT ", t.NAT)] += tookS
	}
	count := float64(max(1, len(turns)))
	fmt.Fprintf(w, "%s: %d, which began at %.0f s and took %.1f s on average\n", name, len(turns), beganS/count, totalS/count)
	for _, what := range slices.Sorted(maps.Keys(shares)) {
		fmt.Fprintf(w, "  %s\t%.1f%%\n", what, 100*shares[what]/totalS)
	}
}

// explainRecovery says how long a server that was killed took to have its peers or neighbours again.
func (o *outcome) explainRecovery(w io.Writer, k outage) {
	n := &o.plan.Nodes[k.Node]
	killed := slices.IndexFunc(o.samples, func(s sample) bool { return s.AtS >= k.AtS })
	back := slices.IndexFunc(o.samples, func(s sample) bool { return s.AtS >= k.AtS+k.ForS })
	if !isServer(n) || killed < 1 || back < 0 {
		return
	}
	peers := func(s sample) int { return s.Groups[n.Name()].Peers + s.Groups[n.Name()].Neighbours }
	had := peers(o.samples[killed-1])
	fmt.Fprintf(w, "%s was killed at %.0f s with %d peers; once it had started again it had", n.Name(), k.AtS, had)
	when := func(what string, reached func(sample) bool) {
		if i := slices.IndexFunc(o.samples[back:], reached); i >= 0 {
			fmt.Fprintf(w, " %s within %.0f s;", what, o.samples[back+i].AtS-k.AtS-k.ForS)
		}
	}
	for _, percent := range []int{50, 90, 100} {
		when(fmt.Sprint(percent, "% as many"), func(s sample) bool { return 100*peers(s) >= percent*had })
	}
	when("caught up", func(s sample) bool { return s.Groups[n.Name()].CaughtUp })
	fmt.Fprintln(w)
}

func explainMachine(w io.Writer, r *record, turns []turn) {
	var busiest, excessS, tookS, runnableS, count float64
	var fullest int64
	for i, s := range r.Samples[1:] {
		busiest = max(busiest, (s.BusyS-r.Samples[i].BusyS)/(s.AtS-r.Samples[i].AtS))
		fullest = max(fullest, s.UsedBytes)
	}
	for _, t := range turns {
		if t.machine == r {
			excessS += t.excessS()
			tookS += secondsBetween(t.Began, t.End.At)
			runnableS += t.End.Course.Runnable.Seconds()
			count++
		}
	}
	last := r.Samples[len(r.Samples)-1]
	fmt.Fprintf(w, "%d\t%d\t%.1f\t%.1f\t%.2f%%\t%.0f%%\t%.1f\n", r.Nth, r.Cores, busiest, float64(fullest)/1e9,
		100*float64(last.Late)/float64(max(1, last.Packets)), 100*runnableS/max(1, tookS), excessS/max(1, count))
}
