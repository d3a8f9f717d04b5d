package results

import (
	"encoding/xml"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/report"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// writeRun writes a run of two turns. One has no excess, and the other has these.
func writeRun(t *testing.T, dir string, seed int64, excess, ideal, best report.Seconds) {
	dir = filepath.Join(dir, fmt.Sprint(seed))
	rec := &report.Record{
		Plan:  &plan.Plan{Scenario: &scenario.Scenario{Name: "swarm"}, Seed: seed},
		Turns: []report.Turn{{}, {FloorS: 5, StallS: 5 + excess, IdealStallS: 5 + ideal, BestStallS: 5 + best}},
	}
	os.MkdirAll(dir, 0o755)
	if err := report.New(rec).Write(dir); err != nil {
		t.Fatal(err)
	}
}

// example has two sets, old and new. A turn of old's has failed.
func example(t *testing.T) (dir string) {
	dir = t.TempDir()
	writeRun(t, filepath.Join(dir, "new"), 1, 30, 10, 20)
	writeRun(t, filepath.Join(dir, "new"), 2, 60, 90, 50)
	writeRun(t, filepath.Join(dir, "old"), 1, 80, 10, 20)
	writeRun(t, filepath.Join(dir, "old"), 2, report.Forever(), 90, 50)
	return dir
}

func TestRatiosAreOfSums(t *testing.T) {
	dir := example(t)
	s, err := Load("", filepath.Join(dir, "new"))
	if err != nil || s.P99Ratio() != 1.5 || s.MeanRatio() != 0.9 || s.Flawed() != 0 {
		t.Errorf("p99 ratio %v, mean ratio %v, %d flawed, error %v", s.P99Ratio(), s.MeanRatio(), s.Flawed(), err)
	}
	if s, err := Load("", dir); err != nil || !math.IsInf(s.P99Ratio(), 1) || s.Flawed() != 1 {
		t.Errorf("with a failed turn: p99 ratio %v, %d flawed, error %v", s.P99Ratio(), s.Flawed(), err)
	}
	if _, err := Load("", dir, t.TempDir()); err == nil {
		t.Error("a folder with no run went unnoticed")
	}
}

func TestUpdatePage(t *testing.T) {
	runs := example(t)
	page := filepath.Join(t.TempDir(), "page.md")
	update := func(text string) (string, error) {
		os.WriteFile(page, []byte(text), 0o644)
		err := UpdatePage(page, runs)
		updated, _ := os.ReadFile(page)
		return string(updated), err
	}
	var text string
	for _, order := range []string{"versus", "runs", "ratios", "figures", "excess images/a.svg", "swarms images/b.svg"} {
		text += "Prose.\n<!-- lab " + order + ": now = new; before = old/* -->\nstale\n<!-- end -->\n"
	}
	first, err := update(text)
	if again, _ := update(first); err != nil || again != first || strings.Contains(first, "stale") || strings.Count(first, "Prose.") != 6 {
		t.Fatalf("error %v, page:\n%s", err, first)
	}
	for _, want := range []string{"| swarm, seed 2 | 60.0 | ∞ (1 failed) |", "| now | 2 | 1.50 | 0.90 |", "| p99 excess, s | 45.0 (30.0 to 60.0) |", "(images/b.svg)"} {
		if !strings.Contains(strings.Join(strings.Fields(first), " "), want) {
			t.Errorf("the page lacks %q:\n%s", want, first)
		}
	}
	image, _ := os.ReadFile(filepath.Join(filepath.Dir(page), "images/a.svg"))
	if err := xml.Unmarshal(image, new(struct{})); err != nil {
		t.Errorf("the image is broken: %v", err)
	}

	for _, broken := range []string{
		"<!-- lab runs: now = missing -->\nkept\n<!-- end -->",
		"<!-- lab versus: now = new; before = old/1 -->\nkept\n<!-- end -->",
		"<!-- lab runs: now = new -->\nkept\n<!-- lab runs: now = new -->\n<!-- end -->",
	} {
		if got, err := update(broken); err == nil || got != broken {
			t.Errorf("error %v for the page %q, which became %q", err, broken, got)
		}
	}
}
