package grammar

import (
	"fmt"
	"math"
	"strings"
)

const (
	// If a schema gives a number a minimum or a maximum, the grammar limits the number to
	// maxDecimals digits after the point, and maxDigits in all.
	maxDecimals = 6
	maxDigits   = 15
)

// number returns an expression that matches an integer or a number within the schema's minimum and
// maximum.
func (c *compiler) number(kind string, s schema) Expr {
	if !s.isBounded() {
		return Expr(kind)
	}
	var choices []Expr
	allowedDecimals := 0
	if kind == "number" {
		allowedDecimals = maxDecimals
	}
	for decimals := range allowedDecimals + 1 {
		low, high := s.steps(math.Pow10(decimals))
		for _, magnitude := range magnitudes(max(-high, 1), -low, decimals) {
			choices = append(choices, Sequence(Literal("-"), magnitude))
		}
		choices = append(choices, magnitudes(max(low, 0), high, decimals)...)
	}
	if choices == nil {
		return c.fail("no %s lies between the schema's minimum and its maximum", kind)
	}
	return OneOf(choices...)
}

// steps returns the smallest and the largest integer n for which n / scale is within the schema's
// bounds.
func (s schema) steps(scale float64) (low, high int64) {
	limit := math.Pow10(maxDigits) - 1
	// Floating-point rounding can put the nearest integer one step outside the schema's minimum or
	// maximum. The function lowest corrects that, using the same comparison that a JSON Schema
	// validator would.
	nearest := func(bound float64) float64 { return math.Round(min(max(bound*scale, -limit-1), limit+1)) }
	lowest := func(bound float64, exclusive bool) float64 {
		n := nearest(bound)
		outOfBounds := n/scale < bound || (exclusive && n/scale == bound)
		if outOfBounds {
			n++
		}
		return n
	}
	from := -limit
	to := limit
	if s.Minimum != nil {
		from = max(from, lowest(*s.Minimum, false))
	}
	if s.ExclusiveMinimum != nil {
		from = max(from, lowest(*s.ExclusiveMinimum, true))
	}
	if s.Maximum != nil {
		to = min(to, -lowest(-*s.Maximum, false))
	}
	if s.ExclusiveMaximum != nil {
		to = min(to, -lowest(-*s.ExclusiveMaximum, true))
	}
	return int64(from), int64(to)
}

// magnitudes returns expressions that together match the integers from low to high, written with a
// decimal point before their last decimals digits. Neither bound may be negative. Each expression
// covers a run such as 120-179, in which one digit has a range, the digits before it are fixed, and
// those after it can be anything.
func magnitudes(low, high int64, decimals int) (runs []Expr) {
	for low <= high {
		step := int64(1)
		free := 0
		widerRunFits := func() bool { return low%(step*10) == 0 && low+step*10-1 <= high }
		noLeadingZero := func() bool { return low > 0 || free < decimals }
		for widerRunFits() && noLeadingZero() {
			step *= 10
			free++
		}
		digits := fmt.Sprintf("%0*d", decimals+1, low)
		ranged := len(digits) - free - 1
		width := min((high-low+1)/step, int64('9'-digits[ranged])+1)

		var run strings.Builder
		for i, digit := range []byte(digits) {
			if i == len(digits)-decimals {
				run.WriteString(`"." `)
			}
			switch {
			case i < ranged:
				fmt.Fprintf(&run, "[%c] ", digit)
			case i == ranged:
				fmt.Fprintf(&run, "[%c-%c] ", digit, digit+byte(width)-1)
			default:
				run.WriteString("[0-9] ")
			}
		}
		runs = append(runs, Expr("("+run.String()+")"))
		low += width * step
	}
	return runs
}
