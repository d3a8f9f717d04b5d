package report

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/lab/phases"
)

// Write puts turns.jsonl, report.json, report.html, links.csv and phases.txt in dir.
func (r *Report) Write(dir string) error {
	for name, write := range map[string]func(io.Writer) error{
		"turns.jsonl": r.writeTurns,
		"report.json": r.writeJSON,
		"report.html": r.writeHTML,
		"links.csv":   r.writeLinks,
		"phases.txt":  r.writePhases,
	} {
		var text bytes.Buffer
		if err := write(&text); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if err := os.WriteFile(filepath.Join(dir, name), text.Bytes(), 0o644); err != nil {
			return err
		}
	}
	return nil
}

// Read returns the figures that Write put in dir, and the turns.
func Read(dir string) (*Report, []Turn, error) {
	figures, figuresErr := os.ReadFile(filepath.Join(dir, "report.json"))
	lines, linesErr := os.ReadFile(filepath.Join(dir, "turns.jsonl"))
	r := new(Report)
	if err := cmp.Or(figuresErr, linesErr, json.Unmarshal(figures, r)); err != nil {
		return nil, nil, fmt.Errorf("the run in %s: %w", dir, err)
	}
	var turns []Turn
	for line := range bytes.Lines(lines) {
		var t Turn
		if err := json.Unmarshal(line, &t); err != nil {
			return nil, nil, fmt.Errorf("the turns in %s: %w", dir, err)
		}
		turns = append(turns, t)
	}
	return r, turns, nil
}

func (r *Report) writeTurns(w io.Writer) error {
	lines := json.NewEncoder(w)
	for _, t := range r.turns {
		t.OK = !t.failed() && !t.wrong()
		if err := lines.Encode(t); err != nil {
			return err
		}
	}
	return nil
}

// writeLinks writes what each link carried in each second, in Mbit/s of weights at real size.
func (r *Report) writeLinks(w io.Writer) error {
	fmt.Fprintln(w, "at_s,node,link,nat,up_mbit,down_mbit,up_backlog_ms,down_backlog_ms,control_up_mbit")
	p := r.record.Plan
	samples := r.record.Samples
	for i := 1; i < len(samples); i++ {
		from := samples[i-1]
		to := samples[i]
		mbit := func(bytes int64) float64 { return ratio(float64(bytes)*p.Scenario.Scale*8/1e6, to.AtS-from.AtS) }
		for j, l := range to.Links {
			n := &p.Nodes[l.Node]
			before := from.Links[j]
			fmt.Fprintf(w, "%.0f,%s,%v,%s,%.2f,%.2f,%d,%d,%.3f\n", to.AtS, n.Name(), n.Link, n.NAT,
				mbit(l.Sent-before.Sent), mbit(l.Received-before.Received), l.UpBacklog.Milliseconds(), l.DownBacklog.Milliseconds(),
				mbit(l.Control-before.Control)/p.Scenario.Scale)
		}
	}
	return nil
}

func (r *Report) writePhases(w io.Writer) error {
	_, err := io.WriteString(w, phases.Tables(r.record.FirstChats))
	return err
}

func (r *Report) writeJSON(w io.Writer) error {
	e := json.NewEncoder(w)
	e.SetIndent("", "  ")
	return e.Encode(r)
}
