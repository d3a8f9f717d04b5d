package jinja

import (
	"cmp"
	"math"
	"math/big"
	"slices"
	"strings"
)

// operate applies a binary operator that is no comparison.
func (r *run) operate(operator string, a, b any) (result any) {
	left, leftIsSequence := sequence(a)
	switch {
	case operator == "~":
		result = r.str(a) + r.str(b)
	case isNumber(a) && isNumber(b):
		result = calculate(operator, a, b)
	case operator == "+" && (is[string](a) || is[string](b)):
		result = r.addend(a) + r.addend(b)
	case operator == "+" && leftIsSequence && kindOf(a) == kindOf(b):
		result = like(a, slices.Concat(left, itemsOf(b)))
	case operator == "*" && isInt(a):
		result = r.operate(operator, b, a)
	case operator == "*" && leftIsSequence:
		checkItems(asInt(b), len(left))
		result = like(a, slices.Repeat(left, max(asInt(b), 0)))
	case operator == "*" && is[string](a):
		checkBytes(asInt(b), len(a.(string)))
		result = strings.Repeat(a.(string), max(asInt(b), 0))
	case operator == "%" && is[string](a):
		result = r.percent(a.(string), b)
	default:
		panic(failf("%s cannot be applied to %s and %s", operator, kindOf(a), kindOf(b)))
	}
	r.made(result)
	return result
}

// addend returns what a value adds to a string.
func (r *run) addend(value any) string {
	if value == nil {
		return ""
	}
	return r.str(value)
}

func calculate(operator string, a, b any) any {
	x := asFloat(a)
	y := asFloat(b)
	if y == 0 && strings.ContainsAny(operator, "/%") {
		panic(failf("it divides by zero"))
	}
	isFraction := operator == "/" || (operator == "**" && y < 0)
	if isInt(a) && isInt(b) && !isFraction {
		return calculateExactly(operator, asInt(a), asInt(b))
	}
	switch operator {
	case "+":
		return x + y
	case "-":
		return x - y
	case "*":
		return x * y
	case "/":
		return x / y
	case "**":
		return math.Pow(x, y)
	}
	remainder := math.Mod(x, y)
	if remainder != 0 && (remainder < 0) != (y < 0) {
		remainder += y
	}
	if operator == "%" {
		return math.Copysign(remainder, y)
	}
	return math.Copysign(math.Round((x-remainder)/y), x/y)
}

func calculateExactly(operator string, a, b int) int {
	x := big.NewInt(int64(a))
	y := big.NewInt(int64(b))
	switch operator {
	case "+":
		x.Add(x, y)
	case "-":
		x.Sub(x, y)
	case "*":
		x.Mul(x, y)
	case "**":
		// A larger exponent overflows too, unless only its parity matters.
		x.Exp(x, big.NewInt(int64(min(b, 64+b%2))), nil)
	default:
		// Python rounds a quotient down, and so gives a remainder the divisor's sign.
		_, remainder := x.QuoRem(x, y, new(big.Int))
		if remainder.Sign() == -y.Sign() {
			x.Sub(x, big.NewInt(1))
			remainder.Add(remainder, y)
		}
		if operator == "%" {
			x = remainder
		}
	}
	if x.CmpAbs(big.NewInt(math.MaxInt)) > 0 {
		panic(failf("it calculates too large an integer"))
	}
	return int(x.Int64())
}

func (r *run) compare(operator string, a, b any) bool {
	switch operator {
	case "==", "!=":
		return r.equal(a, b) == (operator == "==")
	case "in", "not in":
		return r.contains(b, a) == (operator == "in")
	}
	// The operator is <, <=, > or >=.
	return strings.Contains(operator, [...]string{"<", "=", ">"}[r.order(a, b)+1])
}

func (r *run) equal(a, b any) bool {
	r.enter()
	defer r.leave()
	r.step(a)
	if isNumber(a) && isNumber(b) {
		return r.order(a, b) == 0
	}
	if kindOf(a) != kindOf(b) {
		return false
	}
	if items, ok := sequence(a); ok {
		return slices.EqualFunc(items, itemsOf(b), r.equal)
	}
	if d, ok := a.(*dict); ok {
		return len(d.keys) == lengthOf(b) && !slices.ContainsFunc(d.keys, func(key any) bool {
			other, ok := b.(*dict).get(key)
			return !ok || !r.equal(d.getOr(key, nil), other)
		})
	}
	return a == b
}

// order returns -1, 0 or 1 as a is less than b, equal to it, or greater.
func (r *run) order(a, b any) int {
	r.enter()
	defer r.leave()
	r.step(a)
	switch items, isSequence := sequence(a); {
	case isInt(a) && isInt(b):
		return cmp.Compare(asInt(a), asInt(b))
	case isNumber(a) && isNumber(b):
		return cmp.Compare(asFloat(a), asFloat(b))
	case is[string](a) && is[string](b):
		return strings.Compare(withoutMarks(a.(string)), withoutMarks(b.(string)))
	case isSequence && kindOf(a) == kindOf(b) && !is[view](a):
		return slices.CompareFunc(items, itemsOf(b), func(a, b any) int {
			if r.equal(a, b) {
				return 0
			}
			return r.order(a, b)
		})
	}
	panic(failf("%s cannot be compared with %s", kindOf(a), kindOf(b)))
}

func withoutMarks(text string) string { return strings.ReplaceAll(text, string(Mark), "") }

func (r *run) contains(container, item any) bool {
	matches := func(other any) bool { return r.equal(item, other) }
	switch container := container.(type) {
	case string:
		r.step(container)
		return !isMissing(item) && strings.Contains(container, as[string](item))
	case *dict:
		_, ok := container.get(item)
		return ok
	case *generator:
		if at := slices.IndexFunc(container.items, matches); at >= 0 {
			container.items = container.items[at+1:]
			return true
		}
	}
	return slices.ContainsFunc(itemsOf(container), matches)
}

// test applies the test that the call names, as in "value is odd".
func (c call) test(value any) bool {
	for _, names := range [][]string{{"==", "eq", "equalto"}, {"!=", "ne"}, {"<", "lt", "lessthan"}, {"<=", "le"}, {">", "gt", "greaterthan"}, {">=", "ge"}, {"in"}} {
		if slices.Contains(names, c.name) {
			return c.compare(names[0], value, c.only())
		}
	}
	switch c.name {
	case "divisibleby":
		return !isTrue(calculate("%", value, c.only()))
	case "sameas":
		if other := c.only(); other == nil || is[bool](other) || is[*dict](other) || is[*list](other) {
			return value == other
		}
		panic(c.unsupported())
	}
	c.bind()
	_, isSequence := sequence(value)
	isContainer := isSequence || is[string](value) || is[*dict](value) || is[undefined](value)
	switch c.name {
	case "defined":
		return !is[undefined](value)
	case "undefined":
		return is[undefined](value)
	case "none":
		return value == nil
	case "true", "false":
		return value == (c.name == "true")
	case "boolean":
		return is[bool](value)
	case "integer":
		return is[int](value) || is[largeInteger](value)
	case "float":
		return is[float64](value)
	case "number":
		return isNumber(value) || is[largeInteger](value)
	case "string":
		return is[string](value)
	case "mapping":
		return is[*dict](value)
	case "sequence":
		return isContainer
	case "iterable":
		return isContainer || is[*generator](value)
	case "callable":
		return is[*function](value) || is[undefined](value)
	case "odd":
		return c.equal(calculate("%", value, 2), 1)
	case "even":
		return c.equal(calculate("%", value, 2), 0)
	case "lower", "upper":
		c.name = "is" + c.name
		return isTrue(c.method(c.str(value)))
	}
	panic(c.unsupported())
}
