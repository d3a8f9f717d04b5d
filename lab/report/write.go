package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// Write puts turns.jsonl, report.json and report.html in dir.
func (r *Report) Write(dir string) error {
	for name, write := range map[string]func(io.Writer) error{
		"turns.jsonl": r.writeTurns,
		"report.json": r.writeJSON,
		"report.html": r.writeHTML,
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

func (r *Report) writeJSON(w io.Writer) error {
	e := json.NewEncoder(w)
	e.SetIndent("", "  ")
	return e.Encode(r)
}
