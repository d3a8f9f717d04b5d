package dialect

// This file finds the quotations and the inline code in a reply. Both follow one rule: calls are within them if a mark
// opens before the calls, and its partner comes after them. The rest only tells such marks from apostrophes and stray ones.

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// standIn takes the place of calls in a text, since their arguments may have marks that neither open nor close anything.
const standIn = "{}"

var (
	anyMark = regexp.MustCompile("`+|'''|[\"'“”„‘’‚«»‹›「」『』＂]")
	// quotedLine matches the start of a line that Markdown shows as a quotation.
	quotedLine = regexp.MustCompile(`^\s*(([-*+]|\d+[.)]) +)?>[>\s]*`)
)

// arePartners reports whether one mark closes what another has opened.
func arePartners(opening, closing string) bool {
	if opening[0] == '`' || opening == "'''" {
		return closing == opening
	}
	const pairs = ` "" "” “” “" „“ „” „" ”” '' ‘’ ‘' ‚‘ «» »« ‹› 「」 『』 ＂＂ `
	return strings.Contains(pairs, " "+opening+closing+" ")
}

// A quoteMark is a quotation mark, or a run of backticks, in a text.
type quoteMark struct {
	text       string
	start, end int
	// previous and next are the characters around the mark, or a space at either end of the text.
	previous, next rune
}

func quoteMarksOf(text string) (marks []quoteMark) {
	for _, at := range anyMark.FindAllStringIndex(text, -1) {
		m := quoteMark{text: text[at[0]:at[1]], start: at[0], end: at[1], previous: ' ', next: ' '}
		if withoutEmphasis := strings.TrimRight(text[:m.start], "*_"); withoutEmphasis != "" {
			m.previous, _ = utf8.DecodeLastRuneInString(withoutEmphasis)
		}
		if m.end < len(text) {
			m.next, _ = utf8.DecodeRuneInString(text[m.end:])
		}
		marks = append(marks, m)
	}
	return marks
}

// isInWord reports whether r is a digit, or a letter of a script that puts spaces around its quotations.
func isInWord(r rune) bool {
	return unicode.IsDigit(r) || (unicode.IsLetter(r) && !unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul, unicode.Thai))
}

// mayOpen reports whether the mark can open a quotation, and is neither an apostrophe nor the sign for inches.
func (m quoteMark) mayOpen() bool {
	switch m.text {
	case "'":
		return !isInWord(m.previous) && !strings.ContainsRune(")]+#`\"”", m.previous)
	case `"`, "”":
		return !unicode.IsDigit(m.previous) || unicode.IsLetter(m.next)
	case "’", "›", "」", "』":
		return false
	}
	return true
}

// mayClose reports whether the mark neither begins a word nor is an apostrophe within one.
func (m quoteMark) mayClose() bool {
	if (m.text == "'" || m.text == "’") && isInWord(m.next) {
		return false
	}
	followsGap := unicode.IsSpace(m.previous) || m.previous == '('
	endsThought := unicode.IsSpace(m.next) || strings.ContainsRune(".,;:!?)*_+。，", m.next)
	return !followsGap || endsThought
}

// mayBeStray reports whether a mark that has opened a quotation may as well be an arrow, or a mark that is only mentioned. Some
// people also write a backtick for an apostrophe.
func (m quoteMark) mayBeStray() bool {
	if m.text[0] == '`' && m.text != "``" {
		return unicode.IsSpace(m.next) || isInWord(m.previous)
	}
	return unicode.IsSpace(m.next) && (m.text == "'" || m.text == "»" || m.text == "”")
}

// isBetweenMarks reports whether the texts around some calls put them in quotation marks or between backticks. If a limit has
// cut the reply short, the closing mark may be missing.
func isBetweenMarks(before, after string, cutShort bool) bool {
	before = withoutBlocks(before)
	text := before + withoutBlocks(standIn+after)
	callsStart := len(before)
	callsEnd := callsStart + len(standIn)
	touches := func(gap string) bool { return strings.Trim(gap, " ") == "" }

	var open []quoteMark
	for _, m := range quoteMarksOf(text) {
		partner := len(open) - 1
		for partner >= 0 && !arePartners(open[partner].text, m.text) {
			partner--
		}
		if partner >= 0 && open[partner].end <= callsStart && m.start >= callsEnd {
			opening := open[partner]
			lead := text[opening.end:callsStart]
			tail := text[callsEnd:m.start]
			closes := m.mayClose() || m.text != opening.text
			isStray := opening.mayBeStray() && !touches(lead) && trimLeft(lead+tail) != ""
			if touches(tail) || (closes && !isStray) {
				return true
			}
		}
		switch {
		case partner >= 0 && m.mayClose():
			open = open[:partner]
		case m.mayOpen() || (m.end == callsStart && strings.HasPrefix(after, m.text)):
			open = append(open, m)
		}
	}
	return cutShort && slices.ContainsFunc(open, func(m quoteMark) bool {
		if m.end > callsStart {
			return false
		}
		lead := text[m.end:callsStart]
		return touches(lead) || (!m.mayBeStray() && !strings.Contains(lead, "\n\n"))
	})
}

// isInMarks reports whether the calls with which the pending text begins are in quotation marks or between backticks. The marks
// within a call that cannot be read must not close a stray one.
func (p *Parser) isInMarks(readable bool, after string, cutShort bool) bool {
	before := string(p.content)
	if !readable {
		// The text may be only the start of a call, which a mark on its own line encloses.
		prose := withoutBlocks(before)
		line := prose[strings.LastIndex(prose, "\n")+1:]
		afterCall, _ := p.afterBrokenCall()
		return isBetweenMarks(line, after, cutShort) || isBetweenMarks(before, afterCall, cutShort)
	}
	after = p.withoutCalls(after)
	if at := strings.LastIndex(after, p.dialect.call.opening()); cutShort && at >= 0 && !p.dialect.endsACall(after[at:]) {
		after = after[:at]
	}
	return isBetweenMarks(before, after, cutShort)
}

// isInQuotedLine reports whether the calls with which the pending text begins are in a line that begins with >.
func (p *Parser) isInQuotedLine(readable bool, after string) bool {
	before := string(p.content)
	line := before[strings.LastIndex(before, "\n")+1:]
	start := quotedLine.FindString(line)
	if start == "" {
		return false
	}
	if !readable {
		// A call of several lines cannot be read once each of them begins with >.
		if _, nextLine, _ := strings.Cut(p.pending, "\n"); quotedLine.MatchString(nextLine) {
			return true
		}
		after, _ = p.afterBrokenCall()
	}
	// Some templates put a real call straight after the content, whose last line may be a quotation.
	return line == start || goesOn(p.withoutCalls(after))
}
