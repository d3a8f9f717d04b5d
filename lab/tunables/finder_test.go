package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

const example = `package example

type Tuning struct {
	BeatS, StalledS float64
}

func DefaultTuning() Tuning { return Tuning{BeatS: 0.25, StalledS: 3} }

const (
	first = iota + 2
	second
)

const retryS, maxBytes, name = 1.0, 2 << 20, "seven"

var steps = []int{1, 4}

func decide(load float64, ms int) float64 {
	const floor = 0.1
	if load > 0 && ms/1000 < 1<<4 {
		return max(0.8-0.5*load, floor)
	}
	return 1 - load/2
}
`

func TestEveryKindOfNumberIsFound(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"example.go", "example_test.go"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(example), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	numbers, err := findInFolder(dir)
	if err != nil {
		t.Fatal(err)
	}
	got := map[kind][]string{}
	for _, n := range numbers {
		got[n.kind] = append(got[n.kind], n.text)
	}
	for k, want := range map[kind][]string{
		field:  {"BeatS", "StalledS"},
		named:  {"retryS = 1.0", "maxBytes = 2 << 20", "steps = []int{…}", "steps = []int{…}", "floor = 0.1"},
		bare:   {"1 << 4", "0.8", "0.5", "2"},
		exempt: {"1000 converts units"},
	} {
		if !slices.Equal(got[k], want) {
			t.Errorf("%s: got %q, want %q", k, got[k], want)
		}
	}
}
