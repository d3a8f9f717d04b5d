package grammar

import (
	"fmt"
	"math/big"
	"strings"
)

const (
	// maxDigits is about how many digits a number may have on each side of its point.
	maxDigits = 400
	// maxExponent limits the exponent of a number that has a minimum or a maximum, to what a 64-bit
	// float can hold.
	maxExponent = 307
)

// A bound is one end of a range of numbers. Its value is nil if the range has no such end.
type bound struct {
	value     *big.Rat
	exclusive bool
}

func inclusive(n int) bound { return bound{value: big.NewRat(int64(n), 1)} }

func (b bound) times(factor *big.Rat) bound {
	if b.value != nil {
		b.value = new(big.Rat).Mul(b.value, factor)
	}
	return b
}

func (b bound) negated() bound { return b.times(big.NewRat(-1, 1)) }

// A span is a range of numbers.
type span struct{ low, high bound }

// within returns the numbers that are in both spans.
func (s span) within(other span) span {
	narrower := func(a, b bound, inwards int) bound {
		if a.value == nil {
			return b
		}
		if b.value == nil {
			return a
		}
		if order := b.value.Cmp(a.value); order == inwards || (order == 0 && b.exclusive) {
			return b
		}
		return a
	}
	return span{narrower(s.low, other.low, 1), narrower(s.high, other.high, -1)}
}

func (s span) isEmpty() bool {
	return s.low.value != nil && s.high.value != nil && s.low.value.Cmp(s.high.value) > 0
}

// signs returns the span's numbers from zero up, and the magnitudes of those below zero.
func (s span) signs() (positive, negative span) {
	aboveZero := span{low: bound{new(big.Rat), true}}
	return s.within(span{low: inclusive(0)}), span{s.high.negated(), s.low.negated()}.within(aboveZero)
}

// number returns an expression that matches an integer or a number within the shape's bounds.
func (c *compiler) number(kind string, s shape) Expr {
	var allowed span
	for _, n := range s {
		for _, low := range n.lows {
			allowed = allowed.within(span{low: low})
		}
		for _, high := range n.highs {
			allowed = allowed.within(span{high: high})
		}
	}
	if allowed == (span{}) {
		return Expr(kind)
	}
	magnitudes := func(s span) Expr {
		if kind == "integer" {
			return c.decimal(s, false)
		}
		return OneOf(c.decimal(s, true), c.scientific(s))
	}
	positive, negative := allowed.signs()
	return OneOf(magnitudes(positive), Sequence(Literal("-"), magnitudes(negative)))
}

// scientific matches the numbers above zero in a span, written with an exponent and one digit
// before the point.
func (c *compiler) scientific(s span) Expr {
	if s.isEmpty() || (s.high.value != nil && s.high.value.Sign() == 0) {
		return never
	}
	mantissas := span{inclusive(1), bound{big.NewRat(10, 1), true}}
	withExponents := func(allowed span, from, to int) Expr {
		positive, negative := span{inclusive(from), inclusive(to)}.signs()
		exponent := OneOf(Sequence(`"+"? "0"?`, c.decimal(positive, false)), Sequence(`"-" "0"?`, c.decimal(negative, false)))
		return Sequence(c.decimal(allowed, true), "[eE]", exponent)
	}
	// At the exponent of either bound, only some mantissas are allowed. Between the two, all are.
	var choices []Expr
	atBound := func(b bound) int {
		exponent := exponentOf(b.value)
		scale, _ := new(big.Rat).SetString(fmt.Sprint("1e", -exponent))
		choices = append(choices, withExponents(span{s.low.times(scale), s.high.times(scale)}.within(mantissas), exponent, exponent))
		return exponent
	}
	from := -maxExponent
	to := maxExponent
	if s.low.value.Sign() > 0 {
		from = atBound(s.low) + 1
	}
	if s.high.value != nil {
		to = atBound(s.high) - 1
	}
	return OneOf(append(choices, withExponents(mantissas, from, to))...)
}

// digitsOf returns the digits of a number before and after its point, without trailing zeros.
func digitsOf(value *big.Rat) (whole, fraction string) {
	decimals, _ := value.FloatPrec()
	whole, fraction, _ = strings.Cut(value.FloatString(decimals), ".")
	return whole, fraction
}

// exponentOf returns the power of ten of the first digit of a number above zero.
func exponentOf(value *big.Rat) int {
	whole, fraction := digitsOf(value)
	if whole != "0" {
		return len(whole) - 1
	}
	return len(strings.TrimLeft(fraction, "0")) - len(fraction) - 1
}

// decimal matches the numbers in a span that begins at zero or above, written with no exponent.
func (c *compiler) decimal(s span, withFraction bool) Expr {
	if s.isEmpty() {
		return never
	}
	w := digitWalk{Builder: c.Builder, span: s, withFraction: withFraction, fraction: Empty}
	if withFraction {
		w.fraction = "fraction"
	}
	lowWhole, lowFraction := digitsOf(s.low.value)
	w.lowDigits = lowWhole + lowFraction
	w.point = len(lowWhole)
	if s.high.value == nil {
		longer := Sequence("[1-9]", c.repeat("[0-9]", w.point, w.point), "digits", w.fraction)
		return OneOf(w.from(0, true, false), longer)
	}
	highWhole, highFraction := digitsOf(s.high.value)
	w.highDigits = highWhole + highFraction
	if len(highWhole) == len(lowWhole) {
		return w.from(0, true, true)
	}
	shortest := w.from(0, true, false)
	between := Sequence("[1-9]", c.repeat("[0-9]", len(lowWhole), len(highWhole)-2), w.fraction)
	w.point = len(highWhole)
	return OneOf(shortest, between, w.from(0, false, true))
}

// A digitWalk writes the rules for the numbers of a span that have a certain count of digits before
// the point. It compares a number with the span's bounds digit by digit.
type digitWalk struct {
	*Builder
	span
	lowDigits, highDigits string
	// point is the count of digits before the point.
	point        int
	withFraction bool
	// fraction matches whatever may follow a number's whole part.
	fraction Expr
}

// from matches the rest of a number, of which some digits have been written. atLow means that those
// are the first digits of the lower bound, and atHigh that they are those of the upper.
func (w digitWalk) from(written int, atLow, atHigh bool) Expr {
	lowLeft := w.lowDigits[min(written, len(w.lowDigits)):]
	highLeft := w.highDigits[min(written, len(w.highDigits)):]
	spent := (!atLow || lowLeft == "") && (!atHigh || highLeft == "")
	switch {
	case !atLow && !atHigh && written <= w.point:
		return Sequence(w.repeat("[0-9]", w.point-written, w.point-written), w.fraction)
	case !atLow && !atHigh:
		return "digits"
	case spent && written > w.point:
		return w.afterBounds(atLow, atHigh)
	}

	ended := never
	aboveLow := !atLow || (lowLeft == "" && !w.low.exclusive)
	belowHigh := !atHigh || highLeft != "" || !w.high.exclusive
	if written >= w.point && aboveLow && belowHigh {
		ended = Empty
	}
	if written == w.point && !w.withFraction {
		return ended
	}
	first := byte('0')
	last := byte('9')
	if atLow {
		first = (lowLeft + "0")[0]
	} else if written == 0 {
		first = '1'
	}
	if atHigh {
		last = (highLeft + "0")[0]
	}
	var choices []Expr
	digit := func(from, to byte, atLow, atHigh bool) {
		if from <= to {
			choices = append(choices, Sequence(Expr(fmt.Sprintf("[%c-%c]", from, to)), w.from(written+1, atLow, atHigh)))
		}
	}
	if atLow {
		digit(first, first, true, atHigh && first == last)
		first++
	}
	if atHigh && first <= last {
		digit(last, last, false, true)
		last--
	}
	digit(first, last, false, false)
	more := OneOf(choices...)
	if written == w.point {
		more = Sequence(Literal("."), more)
	}
	return w.name(OneOf(more, ended))
}

// afterBounds matches the last digits of a number that so far equals a bound.
func (w digitWalk) afterBounds(atLow, atHigh bool) Expr {
	mustExceed := atLow && w.low.exclusive
	switch {
	case atHigh && (w.high.exclusive || mustExceed):
		return never
	case atHigh:
		return "zeros"
	case mustExceed:
		return "(zeros [1-9] digits)"
	}
	return "digits"
}
