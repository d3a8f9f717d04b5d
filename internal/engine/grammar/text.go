package grammar

import (
	"encoding/json"
	"regexp/syntax"
	"slices"
	"unicode"
)

const (
	datePattern = `\d{4}-(0[1-9]|1[0-2])-(0[1-9]|[12]\d|3[01])`
	timePattern = `([01]\d|2[0-3]):[0-5]\d:[0-5]\d(\.\d{1,9})?(Z|[+-]([01]\d|2[0-3]):[0-5]\d)`
)

// formatPattern returns a regular expression for a value of the "format" keyword, or "" for a
// format that is not enforced. JSON Schema allows a format to be treated as only a hint.
func formatPattern(format string) string {
	return map[string]string{
		"date":      datePattern,
		"time":      timePattern,
		"date-time": datePattern + "T" + timePattern,
		"uuid":      `[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`,
	}[format]
}

// text returns an expression that matches a JSON string within the schema's restrictions.
func (c *compiler) text(s schema) Expr {
	limited := s.MinLength != nil || s.MaxLength != nil
	inside := Expr("char*")
	switch shape := formatPattern(s.Format); {
	case shape != "":
		inside = c.pattern("^" + shape + "$")
	case s.Pattern != "" && limited:
		return c.fail("Kestrel cannot make a string obey both a pattern and a limit on its length; remove one from the schema")
	case s.Pattern != "":
		inside = c.pattern(s.Pattern)
	case limited:
		inside = c.repeat("char", count(s.MinLength, 0), count(s.MaxLength, unbounded))
	}
	return Sequence(Literal(`"`), inside, Literal(`"`))
}

// pattern returns an expression for the text between a JSON string's quotes, such that the regular
// expression matches somewhere in that text.
func (c *compiler) pattern(expression string) Expr {
	re, err := syntax.Parse(expression, syntax.Perl)
	if err != nil {
		return c.fail("the schema's pattern is not a regular expression that Kestrel can parse: %w", err)
	}
	if re.Op != syntax.OpConcat {
		return c.regexp(re)
	}
	before := Expr("char*")
	after := Expr("char*")
	if hasAnchor(re, syntax.OpBeginText) {
		before = Empty
	}
	if hasAnchor(re, syntax.OpEndText) {
		after = Empty
	}
	return Sequence(before, c.regexp(re), after)
}

func hasAnchor(re *syntax.Regexp, anchor syntax.Op) bool {
	return re.Op == anchor || slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return hasAnchor(sub, anchor) })
}

func (c *compiler) regexp(re *syntax.Regexp) Expr {
	parts := make([]Expr, len(re.Sub))
	for i, sub := range re.Sub {
		parts[i] = c.regexp(sub)
	}
	switch re.Op {
	case syntax.OpEmptyMatch, syntax.OpBeginText, syntax.OpEndText:
		return Empty
	case syntax.OpLiteral:
		// Marshalling a string cannot fail.
		quoted, _ := json.Marshal(string(re.Rune))
		return Literal(string(quoted[1 : len(quoted)-1]))
	case syntax.OpCharClass:
		return c.class(re.Rune)
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return c.class([]rune{0, unicode.MaxRune})
	case syntax.OpCapture, syntax.OpConcat:
		return Sequence(parts...)
	case syntax.OpAlternate:
		return OneOf(parts...)
	case syntax.OpQuest:
		return Optional(parts[0])
	case syntax.OpStar:
		return c.repeat(parts[0], 0, unbounded)
	case syntax.OpPlus:
		return c.repeat(parts[0], 1, unbounded)
	case syntax.OpRepeat:
		return c.repeat(parts[0], re.Min, re.Max)
	}
	return c.fail("Kestrel does not support %v in a schema's pattern (a regular expression)", re)
}

// class matches one character in any of the ranges, which are given as pairs of first and last
// characters. It leaves out the characters that JSON would have to escape.
func (c *compiler) class(ranges []rune) Expr {
	var class string
	for pair := range slices.Chunk(ranges, 2) {
		for _, plain := range [][2]rune{{' ', '"' - 1}, {'"' + 1, '\\' - 1}, {'\\' + 1, unicode.MaxRune}} {
			from := max(pair[0], plain[0])
			to := min(pair[1], plain[1])
			if from <= to {
				class += escape(from) + "-" + escape(to)
			}
		}
	}
	if class == "" {
		return c.fail("Kestrel does not support a character class in a schema's pattern if JSON must escape every character in it")
	}
	return Expr("[" + class + "]")
}
