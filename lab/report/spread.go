package report

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
)

// Seconds is a time that may be infinite, which JSON shows as null.
type Seconds float64

// Forever is the time of something that never finished.
func Forever() Seconds { return Seconds(math.Inf(1)) }

func (s Seconds) finite() bool { return !math.IsInf(float64(s), 0) && !math.IsNaN(float64(s)) }

// MarshalJSON writes the time to the microsecond.
func (s Seconds) MarshalJSON() ([]byte, error) {
	if !s.finite() {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(s)*1e6) / 1e6)
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (s *Seconds) UnmarshalJSON(text []byte) error {
	*s = Forever()
	return json.Unmarshal(text, (*float64)(s)) // JSON's null leaves the time infinite.
}

func (s Seconds) String() string {
	if !s.finite() {
		return "inf"
	}
	return fmt.Sprintf("%.2f", float64(s))
}

// Spread sums up a sample of times. With no samples it is all zero.
type Spread struct {
	P50 Seconds `json:"p50"`
	P99 Seconds `json:"p99"`
	Max Seconds `json:"max"`
}

// SpreadOf returns the spread of a sample.
func SpreadOf(sample []Seconds) Spread {
	sorted := slices.Sorted(slices.Values(sample))
	return Spread{P50: percentile(sorted, 50), P99: percentile(sorted, 99), Max: percentile(sorted, 100)}
}

func mean(sample []Seconds) Seconds {
	sum := 0.0
	for _, s := range sample {
		sum += float64(s)
	}
	return Seconds(ratio(sum, float64(len(sample))))
}

// percentile returns the p'th percentile by nearest rank. It works in integers, so that no rounding moves the rank.
func percentile[T any](sorted []T, p int) (value T) {
	if len(sorted) > 0 {
		value = sorted[(len(sorted)*p+99)/100-1]
	}
	return value
}

// column maps rows to one cell of each.
func column[T, V any](rows []T, cell func(T) V) []V {
	cells := make([]V, len(rows))
	for i, row := range rows {
		cells[i] = cell(row)
	}
	return cells
}

// where returns the rows that keep accepts, in a new slice.
func where[T any](rows []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(rows), func(row T) bool { return !keep(row) })
}

// ratio returns part divided by whole, or zero if whole is zero.
func ratio[T int64 | float64](part, whole T) float64 {
	if whole == 0 {
		return 0
	}
	return float64(part) / float64(whole)
}
