package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// example is a run of 200 right turns, whose excesses are 1 to 200 s.
func example() *Record {
	rec := &Record{Plan: &plan.Plan{Scenario: &scenario.Scenario{Name: "<example>", Scale: 1000}}}
	for i := range 200 {
		rec.Turns = append(rec.Turns, Turn{
			Turn: i % 2, DownMbit: 8, FloorS: 5, StallS: Seconds(6 + i), IdealStallS: 7, BestStallS: 8,
			ReplySHA256: "right", ReferenceSHA256: "right",
		})
	}
	return rec
}

// written returns report.json as an outside program would read it, and turns.jsonl.
func written(t *testing.T, r *Report) (figures map[string]any, turns string) {
	dir := t.TempDir()
	if err := r.Write(dir); err != nil {
		t.Fatal(err)
	}
	read := func(name string) string {
		text, _ := os.ReadFile(filepath.Join(dir, name))
		return string(text)
	}
	if err := json.Unmarshal([]byte(read("report.json")), &figures); err != nil {
		t.Fatal(err)
	}
	if page := read("report.html"); !strings.Contains(page, "<svg") || strings.Contains(page, "NaN") || strings.Contains(page, "<example>") {
		t.Errorf("the page is broken:\n%s", page)
	}
	return figures, read("turns.jsonl")
}

func TestPercentilesAreByNearestRank(t *testing.T) {
	r := New(example())
	if want := (Spread{100, 198, 200}); r.ExcessS != want || r.MarginS != 196 || r.FirstTurns.ExcessS.Max != 199 {
		t.Errorf("excess %v, margin %v, first turns %v", r.ExcessS, r.MarginS, r.FirstTurns.ExcessS)
	}
	if !strings.HasSuffix(r.Summary(), "\np99 excess: 198.00 s\n") || r.Err() != nil {
		t.Errorf("error %v, summary:\n%s", r.Err(), r.Summary())
	}
}

func TestTheMarginIsOverTheBetterIdeal(t *testing.T) {
	rec := example()
	for i := range rec.Turns {
		rec.Turns[i].BestStallS = 6
	}
	figures, turns := written(t, New(rec))
	if figures["margin_s"] != 197.0 || figures["mean_excess_seconds"] != 100.5 || figures["ideal_mean_excess_seconds"] != 2.0 {
		t.Errorf("got %v", figures)
	}
	if strings.Count(turns, `"best_stall_s":6,`) != 200 {
		t.Error("turns.jsonl lacks the best stalls")
	}
}

func TestFailedTurnsAreInfinite(t *testing.T) {
	rec := example()
	for i := range 3 {
		rec.Turns[i].StallS = Forever()
	}
	rec.Turns[3].StallS = Forever()
	rec.Turns[3].Struck = true
	figures, turns := written(t, New(rec))
	if p99, present := figures["excess_s"].(map[string]any)["p99"]; !present || p99 != nil {
		t.Errorf("p99 excess = %v, want null", p99)
	}
	if figures["failed"] != 3.0 || figures["turns"] != 199.0 || figures["wrong"] != 0.0 {
		t.Errorf("got %v", figures)
	}
	if strings.Count(turns, `"stall_s":null`) != 3 || strings.Count(turns, `"ok":false`) != 3 {
		t.Errorf("turns.jsonl does not show three failures")
	}
}

func TestRunsThatDoNotCount(t *testing.T) {
	for name, spoil := range map[string]func(*Record){
		"a wrong reply":              func(r *Record) { r.Turns[7].ReplySHA256 = "wrong" },
		"even in a turn that is hit": func(r *Record) { r.Turns[7].ReplySHA256, r.Turns[7].Struck = "wrong", true },
		"late timers":                func(r *Record) { r.Lag = 51 * time.Millisecond },
		"less late on kernel links":  func(r *Record) { r.Links, r.Lag = "kernel", 14*time.Millisecond },
	} {
		rec := example()
		spoil(rec)
		if New(rec).Err() == nil {
			t.Errorf("%s went unnoticed", name)
		}
	}
}

func TestEveryFigureIsThereWithoutSamples(t *testing.T) {
	rec := example()
	rec.Turns = nil
	figures, _ := written(t, New(rec))
	for _, key := range strings.Fields("nodes turns wrong failed least_copies seed_share seed_repeats tracker_share relay_share overfetch") {
		if figures[key] != 0.0 {
			t.Errorf("%s = %v, want 0", key, figures[key])
		}
	}
	for _, key := range strings.Fields("excess_s ideal_excess_s best_excess_s stall_s floor_s slice_wait_s lone_miss_s repair_s") {
		if s, _ := figures[key].(map[string]any); s["p50"] != 0.0 || s["p99"] != 0.0 || s["max"] != 0.0 {
			t.Errorf("%s = %v, want zeros", key, figures[key])
		}
	}
}

func TestShares(t *testing.T) {
	rec := example() // its floors are 1 GB, which is 1 MB at its scale
	rec.SeedDistinctBytes = 100e3
	rec.Nodes = []Node{
		{Node: &plan.Node{Role: scenario.Seed}, Bytes: Bytes{Sent: 150e3, SentToChatters: 125e3}},
		{Node: &plan.Node{Role: scenario.Tracker}, Bytes: Bytes{Sent: 25e3, Relayed: 25e3, Control: 40}},
		{Node: &plan.Node{Role: scenario.Donor}, Bytes: Bytes{Sent: 900e3, Received: 25e3, Relayed: 25e3}},
		{Node: &plan.Node{Role: scenario.Chatter}, Bytes: Bytes{Received: 1250e3}},
	}
	want := Traffic{
		SeedShare: 0.1, SeedRepeats: 1.5, TrackerShare: 0.02, RelayShare: 0.04, Overfetch: 1.25,
		ReceivedBytes: 1250e6, ControlBytes: 10, UploadedBytes99: 900e6,
	}
	if got := New(rec).Traffic; got != want {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}

func TestTheSlowestAddUpWhateverNodesClaim(t *testing.T) {
	rec := example()
	rec.Turns[199].LostS = map[string]float64{"seed": 300, "dial": 100} // of an excess of 200
	rec.Turns[198].LostS = map[string]float64{"seed": 99}               // of 199
	s := New(rec).Slowest
	if s.MeanExcessS != 199.5 || s.ByCause["seed"] != 124.5 || s.ByCause["dial"] != 25 || s.ByCause[unexplained] != 50 {
		t.Errorf("got %+v", s)
	}
}

// With under 1% of the turns failed the p99 is still a number, and could pass for a result.
func TestTheSummarySaysThatAFailureSpoilsTheP99(t *testing.T) {
	rec := example()
	rec.Turns[0].StallS = Forever()
	if summary := New(rec).Summary(); !strings.Contains(summary, "does not count") {
		t.Errorf("summary:\n%s", summary)
	}
}
