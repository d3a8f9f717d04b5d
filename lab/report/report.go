// Package report turns what was observed in a run into its figures, and writes
// them as turns.jsonl, report.json, report.html and a summary for the terminal.
// docs/contributing/scenarios.md defines each figure.
package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// maxLag is how late the links' timers may be before the run says more about
// the host than about the swarm. On kernel links the nodes' governors take lateness for queueing, so far less is allowed, and a
// run over doubtfulKernelLag is already slowed. journal/virtual-links.md has the measurements.
const (
	maxLag            = 50 * time.Millisecond
	maxKernelLag      = 12 * time.Millisecond
	doubtfulKernelLag = 5 * time.Millisecond
)

// Report holds the figures of one run. It is report.json.
type Report struct {
	Scenario string `json:"scenario"`
	Seed     int64  `json:"seed"`
	System   string `json:"system"`
	Links    string `json:"links"`
	ChunkKiB int    `json:"chunk_kib"`
	// Slow is how many of the machine's seconds one second of the run lasted. It is 0 in reports from before it was recorded.
	Slow int `json:"slow"`
	// Profile says that some model was published with a usage profile. The headline figure is that of a run without one.
	Profile bool `json:"profile"`

	// Nodes is how many nodes the scenario has, not counting those that replace others after churn.
	Nodes  int `json:"nodes"`
	Wrong  int `json:"wrong"`
	Failed int `json:"failed"`
	// LeftOut is how many turns are left out of the figures because a fault hit their own chatter.
	LeftOut int      `json:"left_out"`
	Crashes []string `json:"crashes"`
	// OverCap is how many nodes ended with more on disk than their limit allows.
	OverCap int     `json:"over_cap"`
	Void    bool    `json:"void"`
	LagMs   float64 `json:"lag_ms"`

	Times
	MarginS    Seconds          `json:"margin_s"`
	FirstTurns Times            `json:"first_turns"`
	ByGroup    map[string]Times `json:"by_group"`
	ByLink     map[string]Times `json:"by_link"`
	ByNAT      map[string]Times `json:"by_nat"`
	Slowest    Slowest          `json:"slowest"`
	SliceWaitS Spread           `json:"slice_wait_s"`
	LoneMissS  Spread           `json:"lone_miss_s"`

	// For comparison, the time to download whole models before chatting: for each
	// chatter at its full downlink, and for all of them from the seeds' uplinks.
	WholeDownloadS Spread  `json:"whole_download_s"`
	SeedsServeAll  Seconds `json:"whole_downloads_from_seeds_seconds"`

	RepairS   Spread  `json:"repair_s"`
	MinCopies int     `json:"least_copies"`
	Deaths    []Death `json:"deaths"`
	Events    []Mark  `json:"events"`

	Traffic
	Uplinks
	Household
	Host Host `json:"host"`

	record *Record
	// turns lists the turns that count in the figures.
	turns []Turn
}

// Times sums up a set of turns.
type Times struct {
	Turns        int    `json:"turns"`
	ExcessS      Spread `json:"excess_s"`
	IdealExcessS Spread `json:"ideal_excess_s"`
	BestExcessS  Spread `json:"best_excess_s"`
	StallS       Spread `json:"stall_s"`
	FloorS       Spread `json:"floor_s"`

	MeanExcessS      Seconds `json:"mean_excess_seconds"`
	IdealMeanExcessS Seconds `json:"ideal_mean_excess_seconds"`
}

// YardstickS is the lower of the two fluid swarms' p99 excesses, from which the margin is counted.
func (t Times) YardstickS() Seconds { return min(t.IdealExcessS.P99, t.BestExcessS.P99) }

// New works out the figures of a run.
func New(rec *Record) *Report {
	turns := where(rec.Turns, func(t Turn) bool { return !t.Struck || t.wrong() })
	r := &Report{
		Scenario: rec.Plan.Scenario.Name, Seed: rec.Plan.Seed, System: rec.System, Links: rec.Links, ChunkKiB: rec.ChunkKiB,
		Slow:    rec.Slow,
		Profile: rec.Profile,
		Wrong:   len(where(turns, Turn.wrong)),
		Failed:  len(where(turns, Turn.failed)),
		LeftOut: len(rec.Turns) - len(turns),
		Crashes: append([]string{}, rec.Crashes...),
		OverCap: len(where(rec.Nodes, func(n Node) bool { return n.DiskBytes > 0 && n.StoredBytes > n.DiskBytes })),
		Void:    rec.Lag > maxLag || (rec.Links == "kernel" && rec.Lag > maxKernelLag),
		LagMs:   rec.Lag.Seconds() * 1000,

		Times:      TimesOf(turns),
		FirstTurns: TimesOf(where(turns, func(t Turn) bool { return t.Turn == 0 })),
		ByGroup:    timesBy(turns, func(t Turn) string { return t.Group }),
		ByLink:     timesBy(turns, func(t Turn) string { return t.Link }),
		ByNAT:      timesBy(turns, func(t Turn) string { return string(t.NAT) }),
		Slowest:    slowestOf(turns),
		SliceWaitS: waitsOf(turns, func(w Waits) []float32 { return w.SliceS }),
		LoneMissS:  waitsOf(turns, func(w Waits) []float32 { return w.LoneS }),

		RepairS:   SpreadOf(column(rec.Deaths, func(d Death) Seconds { return d.RepairS })),
		MinCopies: rec.MinCopies,
		Deaths:    append([]Death{}, rec.Deaths...),
		Events:    append([]Mark{}, rec.Marks...),

		Traffic:   trafficOf(rec),
		Uplinks:   uplinksOf(&rec.Uplinks),
		Household: householdOf(rec),
		Host:      hostOf(rec),
		record:    rec,
		turns:     turns,
	}
	for _, g := range rec.Plan.Scenario.Groups {
		r.Nodes += g.Count
	}
	r.MarginS = r.ExcessS.P99 - r.YardstickS()
	r.WholeDownloadS, r.SeedsServeAll = wholeDownloads(rec)
	return r
}

// Err says why the run must not be trusted, if a reply was wrong or it is void.
func (r *Report) Err() error {
	switch {
	case r.Wrong > 0:
		return fmt.Errorf("%d replies differ from the reference", r.Wrong)
	case r.Void:
		return fmt.Errorf("the run is void: the links' timers were %.0f ms late, so the host was overloaded", r.LagMs)
	}
	return nil
}

// TimesOf sums up the turns.
func TimesOf(turns []Turn) Times {
	return Times{
		Turns:        len(turns),
		ExcessS:      SpreadOf(column(turns, Turn.excessS)),
		IdealExcessS: SpreadOf(column(turns, Turn.idealExcessS)),
		BestExcessS:  SpreadOf(column(turns, Turn.bestExcessS)),
		StallS:       SpreadOf(column(turns, func(t Turn) Seconds { return t.StallS })),
		FloorS:       SpreadOf(column(turns, func(t Turn) Seconds { return t.FloorS })),

		MeanExcessS:      mean(column(turns, Turn.excessS)),
		IdealMeanExcessS: mean(column(turns, Turn.idealExcessS)),
	}
}

func timesBy(turns []Turn, class func(Turn) string) map[string]Times {
	times := map[string]Times{}
	for _, name := range classes(turns, class) {
		times[name] = TimesOf(where(turns, func(t Turn) bool { return class(t) == name }))
	}
	return times
}

// classes lists the distinct classes of the turns, in order.
func classes(turns []Turn, class func(Turn) string) []string {
	return slices.Compact(slices.Sorted(slices.Values(column(turns, class))))
}

func waitsOf(turns []Turn, kind func(Waits) []float32) Spread {
	var sample []Seconds
	for _, t := range turns {
		for _, wait := range kind(t.Waits) {
			sample = append(sample, Seconds(wait))
		}
	}
	return SpreadOf(sample)
}

func wholeDownloads(rec *Record) (each Spread, fromSeeds Seconds) {
	var sample []Seconds
	var wantedMbit, seedsMbit float64
	for _, n := range rec.Plan.Nodes {
		switch {
		case n.Replacement:
		case n.Role == scenario.Seed:
			seedsMbit += n.Link.UpMbit
		case n.Chat != nil:
			mbit := rec.Plan.Scenario.Model(n.Chat.Model).MB() * 8
			sample = append(sample, Seconds(mbit/n.Link.DownMbit))
			wantedMbit += mbit
		}
	}
	return SpreadOf(sample), Seconds(ratio(wantedMbit, seedsMbit))
}
