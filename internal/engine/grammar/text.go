package grammar

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	leapYearPattern = `(\d\d(0[48]|[2468][048]|[13579][26])|([02468][048]|[13579][26])00)`
	datePattern     = `(\d{4}-((0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31)|` + leapYearPattern + `-02-29)`
	clockPattern    = `([01]\d|2[0-3]):[0-5]\d:[0-5]\d(\.\d+)?`
	zonePattern     = `(Z|[+-]([01]\d|2[0-3]):[0-5]\d)`
	// timePattern needs no zone, since a model that means a local time would have to make one up.
	timePattern  = clockPattern + zonePattern + "?"
	octetPattern = `(25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)`
)

// formatPattern returns a regular expression for a value of the "format" keyword, or "" for a
// format that is left to the validation.
func formatPattern(format string) string {
	return map[string]string{
		"date":      datePattern,
		"time":      timePattern,
		"date-time": datePattern + "T" + timePattern,
		"uuid":      `[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}`,
		"ipv4":      octetPattern + `(\.` + octetPattern + `){3}`,
	}[format]
}

// A spelling is a way in which a model writes the characters of a string.
type spelling struct {
	// endTag is the tag that ends a string that is written with no escapes. It is empty for a string
	// in JSON.
	endTag string
	// avoidsTag is set within a repetition that is long enough to match endTag. It must not, or the
	// grammar could take all the rest of a call for part of the string.
	avoidsTag bool
}

func (how spelling) isBare() bool { return how.endTag != "" }

// repeated returns the spelling for the inside of a repetition.
func (how spelling) repeated(maxCount int) spelling {
	canBeSpelled := how.isBare() && !strings.ContainsFunc(how.endTag, IsStandIn)
	how.avoidsTag = how.avoidsTag || (canBeSpelled && (maxCount == unbounded || maxCount >= utf8.RuneCountInString(how.endTag)))
	return how
}

func (how spelling) anyChar() Expr {
	if how.isBare() {
		return class([]rune{0, unicode.MaxRune}, how)
	}
	return "char"
}

// notTheTag matches text that begins as endTag does, up to the first character that differs.
func (how spelling) notTheTag() Expr {
	tag := []rune(how.endTag)
	rest := never
	for _, r := range slices.Backward(tag[1:]) {
		rest = OneOf(Expr("[^<"+escape(r)+"]"), Sequence(Literal(string(r)), rest))
	}
	return Sequence(`"<"+`, rest)
}

func restrictsText(n *node) bool {
	return n.minLength != nil || n.maxLength != nil || n.pattern != "" || formatPattern(n.format) != ""
}

// text returns an expression for the characters of a string. It follows one of the shape's
// restrictions: a pattern, or else a format, or else the length. The others are left to the
// validation.
func (c *compiler) text(s shape, how spelling) Expr {
	minLength, maxLength := s.counts(func(n *node) (low, high *int64) { return n.minLength, n.maxLength })
	if maxLength != unbounded && minLength > maxLength {
		return never
	}
	for _, n := range s {
		if n.pattern != "" {
			return c.pattern(c.schema.spellOut(n.pattern), how)
		}
	}
	for _, n := range s {
		if format := formatPattern(n.format); format != "" {
			return c.pattern("^"+format+"$", how)
		}
	}
	return c.chars(how.repeated(maxLength).anyChar(), minLength, maxLength, how.repeated(maxLength))
}

// chars matches between minCount and maxCount characters. Where char takes several for one, in order
// to avoid a tag, it leaves their count to the validation, and so never refuses a valid string.
func (c *compiler) chars(char Expr, minCount, maxCount int, how spelling) Expr {
	counted := c.repeat(char, minCount, maxCount)
	if minCount <= 1 || !how.avoidsTag || !strings.Contains(string(char), string(how.notTheTag())) {
		return counted
	}
	return OneOf(counted, Sequence(c.repeat(char, 0, minCount-1), how.notTheTag(), c.repeat(char, 0, maxCount)))
}

// pattern returns an expression for the strings in which a regular expression matches somewhere.
func (c *compiler) pattern(expression string, how spelling) Expr {
	re, err := syntax.Parse(inGoSyntax(expression), syntax.Perl)
	if err != nil {
		c.note(fmt.Errorf("the schema's pattern is not a regular expression that Kestrel can parse: %w", err))
		return never
	}
	anyText := how.repeated(unbounded).anyChar() + "*"
	return c.somewhere(re, how, anyText, anyText)
}

// patternToken matches the next part of a regular expression: an escape, a class, the opening of a
// group that looks ahead or behind, or one character.
var patternToken = regexp.MustCompile(`(?s)\\.|\[(\\.|[^\]\\])*\]|\(\?<?[=!]|.`)

// codePoint matches an escape, and captures its digits if it is JavaScript's for a code point.
var codePoint = regexp.MustCompile(`(?s)\\u([0-9a-fA-F]{4})|\\u\{([0-9a-fA-F]+)\}|\\.`)

// inGoSyntax rewrites a JavaScript regular expression as one that Go can parse. It leaves out the
// groups that look ahead or behind, so the result may match more.
func inGoSyntax(expression string) string {
	var kept strings.Builder
	skipping := 0
	for _, token := range patternToken.FindAllString(expression, -1) {
		switch {
		case strings.HasPrefix(token, "(?") || (token == "(" && skipping > 0):
			skipping++
		case token == ")" && skipping > 0:
			skipping--
		case skipping == 0:
			kept.WriteString(token)
		}
	}
	return codePoint.ReplaceAllStringFunc(kept.String(), func(escape string) string {
		if len(escape) > 2 && escape[1] == 'u' {
			return codePoint.ReplaceAllString(escape, `\x{$1$2}`)
		}
		return escape
	})
}

// somewhere returns an expression for a match of re between the texts before and after, which an anchor leaves out.
func (c *compiler) somewhere(re *syntax.Regexp, how spelling, before, after Expr) Expr {
	if needsAnchor(re, syntax.OpBeginText) {
		before = Empty
	}
	if needsAnchor(re, syntax.OpEndText) {
		after = Empty
	}
	mayBeAnchored := (before != Empty && hasAnchor(re, syntax.OpBeginText)) || (after != Empty && hasAnchor(re, syntax.OpEndText))
	var parts []Expr
	switch {
	case !mayBeAnchored:
	case re.Op == syntax.OpAlternate || re.Op == syntax.OpCapture:
		for _, sub := range re.Sub {
			parts = append(parts, c.somewhere(sub, how, before, after))
		}
		return OneOf(parts...)
	case re.Op == syntax.OpConcat:
		last := len(re.Sub) - 1
		parts = append(parts, c.somewhere(re.Sub[0], how, before, Empty))
		for _, sub := range re.Sub[1:last] {
			parts = append(parts, c.regexp(sub, how))
		}
		return Sequence(append(parts, c.somewhere(re.Sub[last], how, Empty, after))...)
	}
	return Sequence(before, c.regexp(re, how), after)
}

// needsAnchor reports whether every match of re has the anchor.
func needsAnchor(re *syntax.Regexp, anchor syntax.Op) bool {
	needs := func(sub *syntax.Regexp) bool { return needsAnchor(sub, anchor) }
	switch re.Op {
	case syntax.OpAlternate:
		return !slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return !needs(sub) })
	case syntax.OpQuest, syntax.OpStar:
		return false
	case syntax.OpRepeat:
		return re.Min > 0 && needs(re.Sub[0])
	}
	return re.Op == anchor || slices.ContainsFunc(re.Sub, needs)
}

func hasAnchor(re *syntax.Regexp, anchor syntax.Op) bool {
	return re.Op == anchor || slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return hasAnchor(sub, anchor) })
}

func (c *compiler) regexp(re *syntax.Regexp, how spelling) Expr {
	switch re.Op {
	case syntax.OpStar, syntax.OpPlus:
		how = how.repeated(unbounded)
	case syntax.OpRepeat:
		how = how.repeated(re.Max)
	}
	parts := make([]Expr, len(re.Sub))
	for i, sub := range re.Sub {
		parts[i] = c.regexp(sub, how)
	}
	switch re.Op {
	case syntax.OpEmptyMatch, syntax.OpBeginText, syntax.OpEndText, syntax.OpWordBoundary, syntax.OpNoWordBoundary:
		return Empty
	case syntax.OpLiteral:
		for _, r := range re.Rune {
			ranges := []rune{r, r}
			for other := unicode.SimpleFold(r); other != r && re.Flags&syntax.FoldCase != 0; other = unicode.SimpleFold(other) {
				ranges = append(ranges, other, other)
			}
			parts = append(parts, class(ranges, how))
		}
		return Sequence(parts...)
	case syntax.OpCharClass:
		return class(re.Rune, how)
	case syntax.OpAnyChar:
		return how.anyChar()
	case syntax.OpAnyCharNotNL:
		return class([]rune{0, '\n' - 1, '\n' + 1, '\r' - 1, '\r' + 1, unicode.MaxRune}, how)
	case syntax.OpCapture, syntax.OpConcat:
		return Sequence(parts...)
	case syntax.OpAlternate:
		return OneOf(parts...)
	case syntax.OpQuest:
		return Optional(parts[0])
	case syntax.OpStar:
		return c.Any(parts[0])
	case syntax.OpPlus:
		return c.repeat(parts[0], 1, unbounded)
	case syntax.OpRepeat:
		return c.chars(parts[0], re.Min, re.Max, how)
	}
	c.note(fmt.Errorf("a schema's pattern (a regular expression) cannot have %v", re))
	return never
}

// class matches one character in any of the ranges, which are given as pairs of first and last
// characters.
func class(ranges []rune, how spelling) Expr {
	unescaped := [][2]rune{{0, FirstStandIn - 1}, {lastStandIn + 1, unicode.MaxRune}}
	holds := func(r rune) bool {
		return slices.ContainsFunc(slices.Collect(slices.Chunk(ranges, 2)), func(pair []rune) bool { return pair[0] <= r && r <= pair[1] })
	}
	var choices []Expr
	if how.avoidsTag && !strings.ContainsFunc(how.endTag, func(r rune) bool { return !holds(r) }) {
		unescaped = [][2]rune{{0, FirstStandIn - 1}, {lastStandIn + 1, '<' - 1}, {'<' + 1, unicode.MaxRune}}
		choices = append(choices, how.notTheTag())
	}
	if !how.isBare() {
		unescaped = [][2]rune{{' ', '"' - 1}, {'"' + 1, '\\' - 1}, {'\\' + 1, unicode.MaxRune}}
	}
	var plain string
	for pair := range slices.Chunk(ranges, 2) {
		for _, allowed := range unescaped {
			from := max(pair[0], allowed[0])
			to := min(pair[1], allowed[1])
			if from <= to {
				plain += escape(from) + "-" + escape(to)
			}
		}
		if how.isBare() {
			continue
		}
		for _, r := range "\"\\\b\f\n\r\t" {
			if quoted := Quote(string(r)); pair[0] <= r && r <= pair[1] {
				choices = append(choices, Literal(quoted[1:len(quoted)-1]))
			}
		}
		// A class that leaves out a few such characters leaves their escapes to the validation.
		if pair[1] == unicode.MaxRune {
			choices = append(choices, `("\\u" nonascii)`)
		}
	}
	if !how.isBare() {
		choices = append(choices, controlEscapes(holds)...)
	}
	if plain != "" {
		choices = append(choices, Expr("["+plain+"]"))
	}
	return OneOf(choices...)
}

// controlEscapes returns expressions for the escapes, such as \u001b, of the control characters that a class holds.
func controlEscapes(holds func(rune) bool) (choices []Expr) {
	for high := range rune(2) {
		var digits string
		for low := range rune(16) {
			if holds(16*high + low) {
				digits += fmt.Sprintf("%x%X", low, low)
			}
		}
		if digits != "" {
			choices = append(choices, Sequence(Literal(fmt.Sprintf(`\u00%d`, high)), Expr("["+digits+"]")))
		}
	}
	return choices
}
