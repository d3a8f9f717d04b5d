// Package grammar writes grammars in GBNF, which llama.cpp uses to restrict what a model
// may write. Its main work is to turn JSON schemas into such grammars.
//
// A schema's grammar allows only JSON that matches the schema, but not all such
// JSON: properties come in the order in which they are declared, for example. The one
// exception is oneOf, which is taken to mean anyOf.
package grammar

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// Expr is a GBNF expression.
type Expr string

// Empty matches only the empty string.
const Empty Expr = `""`

// maxRepeats is the largest count that llama.cpp accepts in a repetition.
const maxRepeats = 1999

// unbounded, as the maximum count of a repetition, means that there is no limit.
const unbounded = -1

// A Builder collects the rules of one GBNF grammar. The zero value is ready to use.
type Builder struct {
	rules []Expr
}

// Finish returns the text of a grammar that matches root.
func (b *Builder) Finish(root Expr) string {
	var text strings.Builder
	fmt.Fprintf(&text, "root ::= %s\n%s", root, jsonRules)
	for i, body := range b.rules {
		fmt.Fprintf(&text, "%s ::= %s\n", ruleName(i), body)
	}
	return text.String()
}

// name adds a rule for an expression and returns the rule's name, so that the expression can be
// used many times but written once.
func (b *Builder) name(body Expr) Expr {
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
func Sequence(parts ...Expr) Expr { return group(parts, " ") }

// OneOf matches any one of the choices. There must be at least one.
func OneOf(choices ...Expr) Expr { return group(choices, " | ") }

func group(parts []Expr, separator string) Expr {
	switch len(parts) {
	case 0:
		return Empty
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
func Optional(e Expr) Expr { return "(" + e + ")?" }

// repeat matches between minCount and maxCount repetitions of e. A maxCount that llama.cpp would
// refuse is lowered to maxRepeats.
func (b *Builder) repeat(e Expr, minCount, maxCount int) Expr {
	switch maxCount {
	case 0:
		return Empty
	case unbounded:
		return Expr(fmt.Sprintf("%s{%d,}", b.name(e), minCount))
	}
	return Expr(fmt.Sprintf("%s{%d,%d}", b.name(e), minCount, max(minCount, min(maxCount, maxRepeats))))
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
