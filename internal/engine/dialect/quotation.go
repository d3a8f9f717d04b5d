package dialect

// This file decides whether a call may be within a quotation. No list of marks is complete, so a reply may go on after a call only
// if the call follows a finished sentence. Besides that, the file finds blocks of code, inline code, elements, and words between
// quotation marks. Neither decides that a call is content, only that a reply can be read in two ways. See journal/markup-is-tokens.md.

import (
	"cmp"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

var (
	// delimiter matches what may open or close a quotation, and the end of a paragraph.
	delimiter = regexp.MustCompile("`+|~~~+|" + `'''+|"""+|(?m:^(---+|===+|\+\+\+|\*\*\*)[ \t\r]*$)|</?[a-zA-Z][\w:-]*(\s[^<>]*)?>|<!--|-->|/\*|\*/|<!\[CDATA\[|\]\]>|` +
		`["'“”„‚‘’«»‹›「」『』《》〈〉【】〝〞〟＂]|\n[ \t\r]*\n`)
	// finishedText matches the end of a sentence, with any marks that close with it, or the end of a block of code.
	finishedText = regexp.MustCompile(`(([^.]\.|[!?。！？؟۔।።])["'*_\p{Pf}\p{Pe}]*|` + "```)$")
	// announcement matches words that only lead to the next call.
	announcement = regexp.MustCompile(`^\pL[\pL\pN ,']*[:：]$`)
	// labelLine matches a line of one word, or of capitals, such as BEGIN, which may open a quotation.
	labelLine = regexp.MustCompile(`^\s*([!-~]+|[ -@A-Z_]+)$`)
	// listMarker matches what may stand before a fence on its line.
	listMarker = regexp.MustCompile(`^[ \t>]*((\d+[.)]|[-*+])[ \t]+)*$`)
	// endOfQuotation matches text that begins by closing a block of code, inline code or a quotation.
	endOfQuotation = regexp.MustCompile("^(\\s*(```+|~~~+)(\\s|$)|``?([^`]|$)|[\"'\\p{Pi}\\p{Pf}」』])")
	// quotedLine matches a line of a quoted block that leads into what follows it.
	quotedLine = regexp.MustCompile(`^[ \t]*>(.*[\s:>])?$`)
	// language matches the rest of a line that has at most the name of a language.
	language = regexp.MustCompile(`^ *[\w+#-]*\s*\n`)
	// callLine matches a call that has a line of its own.
	callLine = regexp.MustCompile(`(?m)^[ \t]*` + callWord + `[ \t\r` + callWord + `]*$`)
	// indentedBlock matches text that ends by opening an indented block of code.
	indentedBlock = regexp.MustCompile(`\n\n( {4,}|\t+)$`)
)

// callWord stands for a call in the text that is searched for quotations.
const callWord = "\uFFFC"

// isQuoted reports whether a call between two texts is plainly within a quotation. If the reply was cut short, a quotation
// that is still open might have been closed.
func (p *Parser) isQuoted(before, after string, cutShort bool) bool {
	if endOfQuotation.MatchString(after) || quotedLine.MatchString(before[strings.LastIndexByte(before, '\n')+1:]) {
		return true
	}
	if goesOn := cutShort || trimLeft(after) != ""; goesOn && indentedBlock.MatchString(before) {
		return true
	}
	if p.interruptsSentence(before, after, cutShort) {
		return true
	}
	var open openQuotations
	for d := range delimiters(before+callWord, 0) {
		open.take(d)
	}
	if len(open) == 0 {
		return false
	}
	precedesCall := func(d delimited) bool { return len(d.before) < len(before) }
	whole := before + callWord + p.withoutCalls(after)
	for d := range delimiters(whole, len(before)) {
		if opening, closes := open.take(d); closes && precedesCall(opening) {
			return true
		}
	}
	return cutShort && slices.ContainsFunc(open, precedesCall)
}

// interruptsSentence reports whether a call stands where the model had not finished speaking, and the reply goes on or might have.
func (p *Parser) interruptsSentence(before, after string, cutShort bool) bool {
	const longestEnding = 64
	said := trimRight(before)
	beginsLine := strings.Contains(before[len(said):], "\n")
	trailsOff := beginsLine && (strings.HasSuffix(said, "...") || strings.HasSuffix(said, "…"))
	// A family with headers puts each call in a message of its own.
	if said == "" || trailsOff || p.dialect.start == inHeader || finishedText.MatchString(said[max(len(said)-longestEnding, 0):]) {
		return false
	}
	words, _, callFollows := strings.Cut(after, cmp.Or(p.dialect.calls.open, p.dialect.call.opening()))
	words = strings.Trim(p.marker.readable(words), separators)
	goesOn := words != "" && (!callFollows || !announcement.MatchString(words))
	// A limit may cut a reply after any call. That casts no doubt on one that a colon or a line of words has announced.
	last, _ := utf8.DecodeLastRuneInString(said)
	followsWords := beginsLine && unicode.In(last, unicode.L, unicode.M, unicode.N, unicode.So) && !labelLine.MatchString(said[strings.LastIndexByte(said, '\n')+1:])
	isAnnounced := last == ':' || last == '：' || followsWords
	return goesOn || (cutShort && !isAnnounced)
}

// delimiters yields those of a text, from an offset on.
func delimiters(text string, from int) iter.Seq[delimited] {
	return func(yield func(delimited) bool) {
		for _, at := range delimiter.FindAllStringIndex(text[from:], -1) {
			start := from + at[0]
			end := from + at[1]
			if !yield(delimited{before: text[:start], mark: text[start:end], after: text[end:]}) {
				return
			}
		}
	}
}

// openQuotations lists the openings of the quotations that have not been closed, the innermost last.
type openQuotations []delimited

// take reads the next delimiter. If that closes a quotation, it returns the quotation's opening.
func (open *openQuotations) take(d delimited) (opening delimited, closes bool) {
	if d.mark[0] == '\n' {
		*open = slices.DeleteFunc(*open, delimited.endsWithParagraph)
		return opening, false
	}
	for i, opening := range slices.Backward(*open) {
		if d.closes(opening) {
			*open = (*open)[:i]
			return opening, true
		}
		if opening.isFence() {
			// Within a block of code, only a block that names its language is a quotation of its own.
			if d.isFence() && d.beginsLine() && d.precedesWord() {
				*open = append(*open, d)
			}
			return opening, false
		}
	}
	if d.opens() {
		*open = append(*open, d)
	}
	return opening, false
}

// A delimited is a text, divided at one of its delimiters.
type delimited struct{ before, mark, after string }

// isFence reports whether a mark would open a block of code. Backticks amid a sentence open at most inline code.
func (d delimited) isFence() bool {
	isLongEnough := len(d.mark) >= len("```") && strings.Contains("`~'\"", d.mark[:1])
	return isLongEnough && (d.beginsLine() || d.next() != ' ' || language.MatchString(d.after))
}

func (d delimited) mayBeApostrophe() bool { return strings.Contains("'‘’", d.mark) }

func (d delimited) endsWithParagraph() bool {
	beginsSentence := d.mark == "‘" || unicode.IsUpper(d.next())
	return (d.mayBeApostrophe() && !beginsSentence) || d.mark == "`" || d.mark == "``"
}

// isMentionedFence reports whether a mark is three backticks amid a finished sentence, which may well open nothing.
func (d delimited) isMentionedFence() bool {
	line, _, _ := strings.Cut(d.after, "\n")
	isMentioned := strings.HasPrefix(d.mark, "```") && !d.isFence() && !strings.Contains(line, callWord)
	return isMentioned && strings.HasSuffix(line, ".")
}

func (d delimited) beginsLine() bool {
	before := strings.TrimRight(d.before, " \t>0123456789.)-*+")
	return (before == "" || strings.HasSuffix(before, "\n")) && listMarker.MatchString(d.before[len(before):])
}

func (d delimited) endsLine() bool {
	after := strings.TrimLeft(d.after, " \t\r")
	return after == "" || after[0] == '\n' || strings.HasPrefix(after, callWord)
}

func (d delimited) previous() rune {
	r, _ := utf8.DecodeLastRuneInString(d.before)
	return r
}

func (d delimited) next() rune {
	r, _ := utf8.DecodeRuneInString(d.after)
	return r
}

func (d delimited) precedesWord() bool { return unicode.IsLetter(d.next()) }

// isRepeated reports whether a mark is one sign at least three times.
func (d delimited) isRepeated() bool {
	return strings.HasPrefix(d.mark, strings.Repeat(d.mark[:1], len("```")))
}

// element returns the name of the element that a mark opens, or "" if it opens none.
func (d delimited) element() string {
	name, isTag := strings.CutPrefix(d.mark, "<")
	if !isTag || strings.ContainsAny(name[:1], "/!") {
		return ""
	}
	return strings.TrimSuffix(strings.Fields(name)[0], ">")
}

// closers returns the marks that can close a quotation which this one opens. Languages pair them in different ways.
func (d delimited) closers() []string {
	if name := d.element(); name != "" {
		return []string{"</" + name + ">"}
	}
	if d.mark[0] == '`' || d.isRepeated() {
		return []string{d.mark}
	}
	for _, marks := range [][]string{
		{`"`, `"`}, {"'", "'"}, {"“", "”"}, {"„", "“", "”", `"`}, {"”", "”"}, {"‘", "’"}, {"‚", "‘"}, {"«", "»"}, {"»", "«"}, {"‹", "›"}, {"›", "‹"},
		{"「", "」"}, {"『", "』"}, {"《", "》"}, {"〈", "〉"}, {"【", "】"}, {"〝", "〞", "〟"}, {"＂", "＂"}, {"<!--", "-->"}, {"/*", "*/"}, {"<![CDATA[", "]]>"},
	} {
		if marks[0] == d.mark {
			return marks[1:]
		}
	}
	return nil
}

// opens reports whether a mark that closes nothing opens a quotation, and is no apostrophe, sign for inches or arrow.
func (d delimited) opens() bool {
	followsWord := unicode.In(d.previous(), unicode.Lu, unicode.Ll, unicode.Nd)
	switch {
	case d.mark[0] == '~':
		return d.beginsLine()
	case d.mark[0] == '`':
		return true
	case d.element() != "", d.mark == "/*":
		// Such a mark that follows a word is a part of a type's name or of a path.
		return !followsWord
	case d.mayBeApostrophe():
		return !followsWord && !strings.ContainsRune("`*)]", d.previous()) && !unicode.IsSpace(d.next())
	case d.mark == "»" || d.mark == "›" || d.mark == "”":
		return !followsWord && !unicode.IsSpace(d.next())
	case d.mark == `"`:
		endsSentence := strings.ContainsRune(".,;:!?)", d.next()) && delimited{after: d.after[1:]}.endsLine()
		return !unicode.IsDigit(d.previous()) && !endsSentence
	}
	return d.closers() != nil
}

// closes reports whether a mark closes the quotation with a given opening.
func (d delimited) closes(opening delimited) bool {
	if opening.isFence() {
		isOnItsLine := func() bool { return !strings.Contains(d.before[len(opening.before):], "\n") }
		// A fence at the end of a line of code may be a part of that code, so it closes only a block that has a call.
		endsLastLine := func() bool { return d.endsLine() && strings.Contains(d.before, callWord) }
		return strings.HasPrefix(d.mark, opening.mark) && ((d.beginsLine() && !d.precedesWord()) || isOnItsLine() || endsLastLine())
	}
	if !slices.Contains(opening.closers(), d.mark) {
		return false
	}
	looksLikeOpening := (d.precedesWord() || unicode.IsDigit(d.next())) && (unicode.IsSpace(d.previous()) || d.previous() == '(')
	isApostrophe := d.mayBeApostrophe() && unicode.In(d.next(), unicode.Lu, unicode.Ll, unicode.Nd)
	within := d.before[len(opening.before):]
	mayBePossessive := d.mayBeApostrophe() && d.previous() == 's' && d.next() == ' '
	mayOpenBlock := d.isFence() && d.beginsLine()
	// A mark that can be read in two ways is read in the one that leaves a call within a quotation.
	isPassedOver := (mayBePossessive || mayOpenBlock) && !strings.Contains(d.before, callWord)
	if d.mayBeApostrophe() && unicode.IsSpace(d.previous()) && !unicode.IsSpace(d.next()) && d.after != "" {
		return false
	}
	if isMentionedAgain := opening.isMentionedFence() && !d.isFence(); isMentionedAgain && callLine.MatchString(within) {
		return false
	}
	return !looksLikeOpening && !isApostrophe && !isPassedOver
}
