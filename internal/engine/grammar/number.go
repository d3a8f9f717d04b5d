package grammar

import (
	"fmt"
	"math"
	"strings"
)

const (
	// A number that has a bound is written with up to so many decimals and digits.
	mostDecimals = 6
	mostDigits   = 15
)

// number matches an integer or a number within the schema's bounds.
func (c *compiler) number(kind string, s schema) Expr {
	if !s.isBounded() {
		return Expr(kind)
	}
	var choices []Expr
	for decimals := 0; decimals == 0 || (kind == "number" && decimals <= mostDecimals); decimals++ {
		low, high := s.steps(math.Pow10(decimals))
		for _, magnitude := range magnitudes(max(-high, 1), -low, decimals) {
			choices = append(choices, Sequence(Literal("-"), magnitude))
		}
		choices = append(choices, magnitudes(max(low, 0), high, decimals)...)
	}
	if choices == nil {
		return c.fail("no %s is within the bounds", kind)
	}
	return OneOf(choices...)
}

// steps returns the least and the greatest n for which n / scale is within the bounds.
func (s schema) steps(scale float64) (low, high int64) {
	limit := math.Pow10(mostDigits) - 1
	// nearest is off by at most one step, and the comparison is the one that a validator makes.
	nearest := func(bound float64) float64 { return math.Round(min(max(bound*scale, -limit-1), limit+1)) }
	least := func(bound float64, exclusive bool) float64 {
		n := nearest(bound)
		if n/scale < bound || (exclusive && n/scale == bound) {
			n++
		}
		return n
	}
	from := -limit
	to := limit
	if s.Minimum != nil {
		from = max(from, least(*s.Minimum, false))
	}
	if s.ExclusiveMinimum != nil {
		from = max(from, least(*s.ExclusiveMinimum, true))
	}
	if s.Maximum != nil {
		to = min(to, -least(-*s.Maximum, false))
	}
	if s.ExclusiveMaximum != nil {
		to = min(to, -least(-*s.ExclusiveMaximum, true))
	}
	return int64(from), int64(to)
}

// magnitudes matches the numbers from low to high, which are not negative, with a decimal
// point before the last few digits. It covers them with runs such as 120-179, in which one
// digit has a range, those before it are fixed, and those after it are free.
func magnitudes(low, high int64, decimals int) (runs []Expr) {
	for low <= high {
		step := int64(1)
		free := 0
		for low%(step*10) == 0 && low+step*10-1 <= high && (low > 0 || free < decimals) {
			step = step * 10
			free = free + 1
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
		low = low + width*step
	}
	return runs
}
