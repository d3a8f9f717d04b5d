package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// row is one line of the table of times.
type row struct {
	Name string
	Spread
}

func (r *Report) rows() []row {
	rows := []row{
		{"excess", r.ExcessS}, {"ideal excess", r.IdealExcessS}, {"best excess", r.BestExcessS},
		{"stall", r.StallS}, {"floor", r.FloorS},
		{"excess, first turns", r.FirstTurns.ExcessS},
		{"stall, first turns", r.FirstTurns.StallS},
		{"floor, first turns", r.FirstTurns.FloorS},
	}
	for _, by := range []map[string]Times{r.ByGroup, r.ByLink, r.ByNAT} {
		for _, class := range slices.Sorted(maps.Keys(by)) {
			if len(by) > 1 {
				rows = append(rows, row{"excess, " + class, by[class].ExcessS})
			}
		}
	}
	return append(rows,
		row{"slice wait", r.SliceWaitS}, row{"lone miss", r.LoneMissS}, row{"repair", r.RepairS},
		row{"whole download first", r.WholeDownloadS})
}

// remarks are the figures that are not times, in sentences.
func (r *Report) remarks() []string {
	causes := column(r.Slowest.causes(), func(c string) string { return fmt.Sprintf("%s %v", c, r.Slowest.ByCause[c]) })
	lines := []string{
		fmt.Sprintf("%d turns: %d wrong, %d failed; %d more left out; lag %.1f ms", r.Turns, r.Wrong, r.Failed, r.LeftOut, r.LagMs),
		fmt.Sprintf("mean excess %v s, against %v s in the ideal swarm", r.MeanExcessS, r.IdealMeanExcessS),
		fmt.Sprintf("seed share %.4f, seed repeats %.2f, tracker share %.4f, relay share %.4f, overfetch %.3f",
			r.SeedShare, r.SeedRepeats, r.TrackerShare, r.RelayShare, r.Overfetch),
		fmt.Sprintf("control %.2f MB a node; p99 upload of a volunteer %.2f GB", float64(r.ControlBytes)/1e6, float64(r.UploadedBytes99)/1e9),
		fmt.Sprintf("%d donors died; least copies %d", len(r.Deaths), r.MinCopies),
		fmt.Sprintf("whole downloads for all chatters would take the seeds %.1f h", float64(r.SeedsServeAll)/3600),
		fmt.Sprintf("slowest 1%% of turns, mean excess %v s: %s", r.Slowest.MeanExcessS, strings.Join(causes, ", ")),
		fmt.Sprintf("all nodes together took %.0f µs of CPU for each chunk that they received", r.Host.ChunkUs),
	}
	lines = append(lines, r.sentences()...)
	for _, role := range slices.Sorted(maps.Keys(r.Host.ByRole)) {
		c := r.Host.ByRole[role]
		lines = append(lines, fmt.Sprintf("a %s cost %v s of CPU, %.1f MB and %.1f threads", role, c.CPUS, c.PeakMB, c.Threads))
	}
	if r.Profile {
		lines = append(lines, "there was a usage profile; the headline figure is that of a run with --no-profile")
	} else {
		lines = append(lines, "there was no usage profile")
	}
	if r.Slow > 1 {
		lines = append(lines, fmt.Sprintf("a second of this run lasted %d, so processors and disks seemed that many times faster; CPU times are the machine's own", r.Slow))
	}
	if r.Links == "virtual" {
		lines = append(lines, "this run was in virtual time, so processors and disks took none; CPU times are the machine's own, with the links' work")
	}
	if r.Links == "kernel" || r.Links == "virtual" {
		lines = append(lines, fmt.Sprintf("delay added to a volunteer's link in use: p50 %.1f ms, p95 %.1f ms; %.2f%% of packets met a full queue",
			r.AddedDelayMs.P50, r.AddedDelayMs.P95, 100*r.OverflowShare))
		lines = append(lines, "on "+r.Links+" links the figures of bytes are estimates, and the relay share a high one: see docs/contributing/links.md")
		if r.Links == "kernel" && r.System == "kestrel" {
			lines = append(lines, "slice waits and lone misses are hidden inside the program, and show as 0; --system packages measures them")
		}
	}
	if r.Links == "kernel" && r.LagMs > doubtfulKernelLag.Seconds()*1e3 {
		lines = append(lines, "THE MACHINE WAS BUSY, which can double the waits; repeat the run on quiet cores, or on virtual links")
	}
	if r.Failed > 0 {
		lines = append(lines, fmt.Sprintf("%d TURNS FAILED, so the p99 excess does not count", r.Failed))
	}
	if len(r.Crashes) > 0 {
		lines = append(lines, fmt.Sprintf("%d NODES CRASHED, first %s", len(r.Crashes), r.Crashes[0]))
	}
	if r.OverCap > 0 {
		lines = append(lines, fmt.Sprintf("%d NODES HOLD MORE THAN THEIR CAPS", r.OverCap))
	}
	if err := r.Err(); err != nil {
		lines = append(lines, "NOT VALID: "+err.Error())
	}
	return lines
}

// Summary is the report for a terminal. Its last line gives the p99 excess.
func (r *Report) Summary() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s, seed %d: %s on %s links, %d nodes, --slow %d\n", r.Scenario, r.Seed, r.System, r.Links, r.Nodes, r.Slow)
	fmt.Fprintf(&b, "%-26s %9s %9s %9s\n", "seconds", "p50", "p99", "max")
	for _, row := range r.rows() {
		fmt.Fprintf(&b, "%-26s %9v %9v %9v\n", row.Name, row.P50, row.P99, row.Max)
	}
	fmt.Fprintf(&b, "%s\nmargin: %v s\np99 excess: %v s\n", strings.Join(r.remarks(), "\n"), r.MarginS, r.ExcessS.P99)
	return b.String()
}
