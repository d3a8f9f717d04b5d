// Package grammar writes grammars in GBNF, which llama.cpp uses to restrict what a model
// may write. Its main work is to turn JSON schemas into such grammars.
//
// A grammar cannot say everything that a schema can. It does not keep a value from matching two
// alternatives of oneOf, for example. So whatever was written under a schema's grammar must still
// pass Schema.Validate. Nor does a grammar allow every way to write a valid value:
// docs/contributing/engines.md lists what it leaves out.
package grammar

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// Expr is a GBNF expression.
type Expr string

// Empty matches only the empty string.
const Empty Expr = `""`

// never stands for an expression that matches nothing. GBNF cannot say that, so Sequence, OneOf
// and Optional take it out.
const never Expr = ""

const (
	// blockRepeats is the largest count that one repetition is given, since llama.cpp accepts none
	// of 2,000 or more. Larger counts are made of blocks of this size.
	blockRepeats = 1000
	// maxRepeats is the largest count that a grammar keeps track of.
	maxRepeats = 1000 * blockRepeats
)

// FirstStandIn and lastStandIn bound the control characters that a caller may put in a grammar in place of whole tokens. No
// string that a schema restricts can hold one, unless it is escaped.
const (
	FirstStandIn = '\x0E'
	lastStandIn  = '\x1A'
)

// IsStandIn reports whether a character may stand for a token.
func IsStandIn(r rune) bool { return FirstStandIn <= r && r <= lastStandIn }

// unbounded, as the maximum count of a repetition, means that there is no limit.
const unbounded = -1

// A Builder collects the rules of one GBNF grammar. The zero value is ready to use.
type Builder struct {
	rules []Expr
	// forPython means that strings will be read as Python reads them, which has no escape for a slash.
	forPython bool
}

// Finish returns the text of a grammar that matches root.
func (b *Builder) Finish(root Expr) string {
	var text strings.Builder
	shared := jsonRules
	if b.forPython {
		shared = strings.Replace(shared, "/bfnrt", "bfnrt", 1)
	}
	fmt.Fprintf(&text, "root ::= %s\n%s", root, shared)
	for i, body := range b.rules {
		fmt.Fprintf(&text, "%s ::= %s\n", ruleName(i), body)
	}
	return text.String()
}

// name adds a rule for an expression and returns the rule's name, so that the expression can be
// used many times but written once.
func (b *Builder) name(body Expr) Expr {
	if body == never {
		return never
	}
	b.rules = append(b.rules, body)
	return ruleName(len(b.rules) - 1)
}

func ruleName(i int) Expr { return Expr(fmt.Sprint("r", i)) }

// Literal matches exactly text.
func Literal(text string) Expr {
	var quoted strings.Builder
	for _, r := range text {
		quoted.WriteString(escape(r))
	}
	return Expr(`"` + quoted.String() + `"`)
}

// escape returns a character in a form that is valid both in a GBNF literal and in a character
// class.
func escape(r rune) string {
	isPlain := unicode.IsLetter(r) || unicode.IsDigit(r) || strings.ContainsRune(" <>|/{}:,._=", r)
	if r < unicode.MaxASCII && isPlain {
		return string(r)
	}
	if r <= unicode.MaxASCII {
		return fmt.Sprintf(`\x%02X`, r)
	}
	return fmt.Sprintf(`\U%08X`, r)
}

// Sequence matches its parts one after another.
func Sequence(parts ...Expr) Expr {
	switch {
	case len(parts) == 0:
		return Empty
	case slices.Contains(parts, never):
		return never
	}
	return group(parts, " ")
}

// OneOf matches any one of the choices.
func OneOf(choices ...Expr) Expr {
	return group(slices.DeleteFunc(slices.Clone(choices), func(e Expr) bool { return e == never }), " | ")
}

func group(parts []Expr, separator string) Expr {
	switch len(parts) {
	case 0:
		return never
	case 1:
		return parts[0]
	}
	texts := make([]string, len(parts))
	for i, part := range parts {
		texts[i] = string(part)
	}
	return Expr("(" + strings.Join(texts, separator) + ")")
}

// Optional matches e, or nothing.
func Optional(e Expr) Expr {
	if e == never {
		return Empty
	}
	return "(" + e + ")?"
}

// Any matches any number of repetitions of e.
func (b *Builder) Any(e Expr) Expr { return b.repeat(e, 0, unbounded) }

// repeat matches between minCount and maxCount repetitions of e. A maxCount above maxRepeats is no
// limit, and a minCount above it cannot be met.
func (b *Builder) repeat(e Expr, minCount, maxCount int) Expr {
	switch {
	case minCount > maxRepeats || (maxCount != unbounded && minCount > maxCount):
		return never
	case maxCount == 0 || (e == never && minCount == 0):
		return Empty
	case e == never:
		return never
	}
	e = b.name(e)
	times := func(low, high int) Expr {
		if high == 0 {
			return Empty
		}
		return b.name(Expr(fmt.Sprintf("%s{%d,%d}", e, low, high)))
	}
	block := sync.OnceValue(func() Expr { return times(blockRepeats, blockRepeats) })
	partOfBlock := sync.OnceValue(func() Expr { return times(0, blockRepeats-1) })

	parts := []Expr{times(minCount%blockRepeats, minCount%blockRepeats)}
	for range minCount / blockRepeats {
		parts = append(parts, block())
	}
	if maxCount == unbounded || maxCount > maxRepeats {
		return Sequence(append(parts, e+"*")...)
	}
	optional := times(0, (maxCount-minCount)%blockRepeats)
	for range (maxCount - minCount) / blockRepeats {
		optional = b.name(OneOf(partOfBlock(), Sequence(block(), optional)))
	}
	return Sequence(append(parts, optional)...)
}

// Through returns an expression that matches any text up to and including the first occurrence of
// end.
func (b *Builder) Through(end string) Expr {
	// The rules form a state machine, as in the Knuth-Morris-Pratt algorithm. Rule n applies when
	// the text so far ends with the first n characters of end.
	runes := []rune(end)
	first := len(b.rules)
	alphabet := slices.Compact(slices.Sorted(slices.Values(runes)))
	for seen := range runes {
		var choices []Expr
		others := "[^"
		for _, r := range alphabet {
			if next := overlap(string(runes[:seen])+string(r), runes); next > 0 {
				choices = append(choices, Sequence(Literal(string(r)), ruleName(first+next)))
				others += escape(r)
			}
		}
		b.name(OneOf(append(choices, Sequence(Expr(others+"]"), ruleName(first)))...))
	}
	b.name(Empty)
	return ruleName(first)
}

// overlap returns the length of the longest prefix of runes that is also a suffix of text.
func overlap(text string, runes []rune) int {
	n := len(runes)
	for !strings.HasSuffix(text, string(runes[:n])) {
		n--
	}
	return n
}
