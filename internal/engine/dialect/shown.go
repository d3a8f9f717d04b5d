package dialect

// A model may show markup to its reader, as when it explains a call or asks whether to make one. This
// file tells such text from markup that is meant. In doubt it takes a call for one that is shown,
// since running a call that was only quoted is the worse mistake.

import (
	"regexp"
	"slices"
	"strings"
)

var (
	// onlyOpensBlock and onlyEndsBlock match the texts around calls that are all of a block of code, if that
	// block is all of the content.
	onlyOpensBlock = regexp.MustCompile("^\\s*(```+|~~~+)\\w*[\\s\\[]*$")
	onlyEndsBlock  = regexp.MustCompile("^[\\s,;\\]]*(```+|~~~+)\\s*$")
	// endsWithOpeningFence matches a text whose last line is a fence that names a language, and so closes no block.
	endsWithOpeningFence = regexp.MustCompile("(```|~~~)[a-z][\\w-]* *\r?\n\\s*$")
	// endOfThought matches the end of a word or a sentence.
	endOfThought = regexp.MustCompile(`[\pL\pN.!?。！？]\n*$`)
	// leadsToMention matches the end of a text that goes on to mention a tag.
	leadsToMention = regexp.MustCompile(`([ \t]|[:：]\s*)$`)
	// restOfMention matches words that go on from a tag which begins a sentence. They are too plain to hold a call.
	restOfMention = regexp.MustCompile(`^,? \p{Ll}[^\n<{]*$`)
	// sentenceGoesOn matches the start of the text after a tag that stands within a sentence.
	sentenceGoesOn = regexp.MustCompile(`^([.,]| [a-z])`)
	// startOfAnswer matches what may follow the end of reasoning, and not a tag that is mentioned.
	startOfAnswer = regexp.MustCompile(`^[\r\n[:alnum:]]`)
)

// isShown reports whether the content only shows the calls with which the pending text begins. If they
// could be read, after is the text that follows them. Otherwise it is all of the pending text.
func (p *Parser) isShown(readable bool, after string, cutShort bool) bool {
	// A reply that has had a token such as <|python_tag|> shows no call.
	meansCalls := p.dialect.isBare() && len(p.controls) > 0
	if p.section != inContent || meansCalls {
		return false
	}
	hasCalled := p.nonEmpty&inCalls != 0
	before := string(p.content)
	if p.isInBlock(readable, after, cutShort) {
		isWholeReply := !hasCalled && !cutShort && onlyOpensBlock.MatchString(before) && onlyEndsBlock.MatchString(after)
		return !isWholeReply
	}
	if p.isInMarks(readable, after, cutShort) || p.isInQuotedLine(readable, after) {
		return true
	}
	if hasCalled && p.dialect.isBare() {
		return false
	}
	if p.forbidsCalls && p.begun && !p.endsWithAttempt(readable, after) {
		return true
	}
	return readable && p.dialect.isBare() && p.isInSentence(after)
}

// isInBlock reports whether the calls are in a block of code. A block that is never closed has most likely ended before them,
// unless it has been opened for them, and the reply goes on.
func (p *Parser) isInBlock(readable bool, after string, cutShort bool) bool {
	before := string(p.content)
	// A call that ends the reply is meant, however it is indented.
	isIndented := p.begun && endsInIndentedCode(before) && trimLeft(after) != ""
	if readable {
		after = p.withoutCalls(after)
	}
	if readable && (isIndented || shareABlock(before, after, cutShort)) {
		return true
	}
	open := blocksOpenAfter(before)
	if len(open) == 0 {
		return false
	}
	if !readable {
		// The arguments of a broken call may have fences of their own.
		if afterCall, namesTool := p.afterBrokenCall(); namesTool && afterCall != "" {
			after = afterCall
		}
	}
	return cutShort || open.closesIn(after) || (readable && endsWithOpeningFence.MatchString(before) && goesOn(after))
}

// goesOn reports whether the text after some calls has more than the stand-ins of further calls.
func goesOn(after string) bool {
	return !endOfCalls.MatchString(strings.ReplaceAll(after, standIn, ""))
}

// withoutCalls returns a text with a stand-in for each of its calls, whose arguments may have marks of code.
func (p *Parser) withoutCalls(text string) string {
	var kept strings.Builder
	opening := p.dialect.call.opening()
	for at := strings.Index(text, opening); at >= 0; at = strings.Index(text, opening) {
		kept.WriteString(text[:at])
		if call, rest := p.dialect.readCall(text[at:], p.tools); call != nil {
			kept.WriteString(standIn)
			text = rest
		} else {
			kept.WriteString(opening)
			text = text[at+len(opening):]
		}
	}
	return kept.String() + text
}

// endsWithAttempt reports whether the reply ends with a call, readable or not, of one of the request's tools.
func (p *Parser) endsWithAttempt(readable bool, after string) bool {
	namesTool := true
	if !readable {
		after, namesTool = p.afterBrokenCall()
	}
	return namesTool && trimLeft(after) == ""
}

// afterBrokenCall returns the pending text after the tag that closes the unreadable call with which it begins, and whether that
// call has the name of one of the tools.
func (p *Parser) afterBrokenCall() (after string, namesTool bool) {
	call := p.pending
	if closing := p.dialect.call.closing(); closing != "" && !p.dialect.isBare() {
		call, after, _ = strings.Cut(p.pending, closing)
	}
	after, _ = cutWords(after, p.dialect.calls.end)
	return after, slices.ContainsFunc(p.tools, func(t tool) bool { return strings.Contains(call, t.Name) })
}

// isInSentence reports whether calls that have no tags stand within a sentence, given the text after them.
func (p *Parser) isInSentence(after string) bool {
	restOfLine, _, _ := strings.Cut(after, "\n")
	beginsLine := strings.Contains(p.space, "\n")
	lineGoesOn := strings.Trim(restOfLine, " \t\r;") != "" && !endOfCalls.MatchString(after)
	return lineGoesOn || (p.hasQuoted && !beginsLine)
}

// passShown passes on the first bytes of the pending text, which are calls that are only shown.
func (p *Parser) passShown(bytes int) {
	before := len(p.content)
	p.pass(p.pending[:bytes])
	p.pending = p.pending[bytes:]
	p.content = append(p.content[:before], standIn...)
}

// opensReasoning reports whether the tag that opens reasoning does so where none is expected, given the text after it. It may
// instead begin an answer about that tag. If more text may change that, isSettled is false.
func (p *Parser) opensReasoning(after string) (opens, isSettled bool) {
	thought, rest, isClosed := strings.Cut(after, p.dialect.think.end)
	mayBeMention := restOfMention.MatchString(thought)
	switch {
	case strings.HasPrefix(strings.TrimLeft(after, " "), "\n"):
		return true, true
	case !isClosed:
		return p.isCutShort && !mayBeMention, false
	case mayBeMention:
		return !sentenceGoesOn.MatchString(rest), rest != "" && rest != " "
	}
	return true, true
}

// readStrayEnd deals with the tag that ends reasoning, when it begins the pending text of the content.
// It reports whether it has, which may need the text after the tag.
func (p *Parser) readStrayEnd() bool {
	after := p.pending[len(p.dialect.think.end):]
	before := string(p.content)
	isExplained := p.isJSON || strings.Contains(before, p.dialect.think.open) || len(blocksOpenAfter(before)) > 0 || spanOpenAfter(before) != ""
	mayEndReasoning := !isExplained && !leadsToMention.MatchString(before)
	switch {
	case trimLeft(before) == "":
		// The model repeats a tag that it, or its prompt, has just had.
		p.enter(inContent)
	case mayEndReasoning && after == "":
		return false
	case mayEndReasoning && (startOfAnswer.MatchString(after) || (endOfThought.MatchString(before) && after[0] != ' ')):
		p.enter(afterUnopenedReasoning)
	default:
		p.pass(p.dialect.think.end)
	}
	p.pending = after
	return true
}
