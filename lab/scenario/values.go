package scenario

import (
	"fmt"
	"math"

	"go.yaml.in/yaml/v3"
)

// Range is a number, or the bounds [a, b] of a log-uniform draw.
type Range struct{ Lo, Hi float64 }

// At returns the value at quantile u of the range.
func (r Range) At(u float64) float64 {
	if r.Lo == r.Hi {
		return r.Lo
	}
	return r.Lo * math.Pow(r.Hi/r.Lo, u)
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (r *Range) UnmarshalYAML(n *yaml.Node) error {
	if n.Kind != yaml.SequenceNode {
		if err := n.Decode(&r.Lo); err != nil {
			return err
		}
		r.Hi = r.Lo
		if !nonNegative(r.Lo) {
			return fmt.Errorf("line %d: want a number that is not negative", n.Line)
		}
		return nil
	}
	var bounds []float64
	if err := n.Decode(&bounds); err != nil {
		return err
	}
	if len(bounds) != 2 || !positive(bounds[0], bounds[1]) || bounds[1] < bounds[0] {
		return fmt.Errorf("line %d: want a number, or [a, b] with 0 < a <= b", n.Line)
	}
	r.Lo = bounds[0]
	r.Hi = bounds[1]
	return nil
}

// MarshalYAML implements yaml.Marshaler.
func (r Range) MarshalYAML() (any, error) {
	if r.Lo == r.Hi {
		return r.Lo, nil
	}
	return []float64{r.Lo, r.Hi}, nil
}

// Published says when a model appears. The zero value is "before": the model
// is spread over the donors before the clock starts.
type Published struct {
	// Timed means that the model is published during the run, at AtS, when only the seed has it.
	Timed bool
	// AtS is when the model is published. It is zero unless Timed is set.
	AtS float64
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (p *Published) UnmarshalYAML(n *yaml.Node) error {
	if n.Value == "before" {
		*p = Published{}
		return nil
	}
	p.Timed = true
	if n.Decode(&p.AtS) != nil || !nonNegative(p.AtS) {
		return fmt.Errorf(`line %d: published is "before" or a time in seconds`, n.Line)
	}
	return nil
}

// MarshalYAML implements yaml.Marshaler.
func (p Published) MarshalYAML() (any, error) {
	if p.Timed {
		return p.AtS, nil
	}
	return "before", nil
}

// The checks below are written so that NaN and infinity fail them.

func positive(xs ...float64) bool    { return within(math.SmallestNonzeroFloat64, math.MaxFloat64, xs) }
func nonNegative(xs ...float64) bool { return within(0, math.MaxFloat64, xs) }

// shares reports whether xs can be disjoint shares of one whole.
func shares(xs ...float64) bool {
	const rounding = 1e-9
	sum := 0.0
	for _, x := range xs {
		sum += x
	}
	return nonNegative(xs...) && sum <= 1+rounding
}

func within(lo, hi float64, xs []float64) bool {
	for _, x := range xs {
		if !(lo <= x && x <= hi) {
			return false
		}
	}
	return true
}
