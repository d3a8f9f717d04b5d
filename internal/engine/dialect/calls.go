package dialect

// This file reads the part of a reply that the parser has held back because it may be tool calls,
// and the headers that some families put before each section.

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

var (
	errBrokenCall  = errors.New("the model wrote a tool call that cannot be read, or called a tool that it was not offered; try again")
	errUnclearCall = errors.New("the model wrote a tool call amid other text, and may have meant it or only quoted it; try again, or require a call with tool_choice")
)

const (
	headerTag  = tokenMark + `?<\|\w+\|>`
	headerWord = `(assistant|analysis|commentary|final|json|code|think|response|tools|message|to=user|to=assistant)\b`
)

var (
	// headerMarkup matches the tags and words with which a header begins.
	headerMarkup = regexp.MustCompile(`^(\s*` + tokenMark + `?<\|constrain\|>\s*\w+|\s*` + headerTag + `(\s*` + headerWord + `)*)*`)
	// analysisChannel matches the part of a header that announces reasoning. Some vocabularies put a space after each tag.
	analysisChannel = regexp.MustCompile(`<\|channel\|>\s*analysis`)
	// restOfHeader matches what may follow a tool's name in a header.
	restOfHeader = regexp.MustCompile(`^(\s+\w+|\s*` + headerTag + `\w*)*\s*$`)
	// callBody matches what follows the opening tag of a tool call, and not a tag that a sentence
	// mentions: nothing, a line break, JSON, another opening tag, or a name that runs into one of those.
	callBody = regexp.MustCompile(`^([ \t]*($|[\r\n{\[]|<$|<[^/])|\w[\w.:/-]*($|[\r\n{(<\[]))`)
	// toPerson matches a recipient in a header that is not a tool.
	toPerson = regexp.MustCompile(`^to=(user|assistant)[\s<]`)
	// pythonCall matches the opening of a call in Python, and captures what is called.
	pythonCall = regexp.MustCompile(`^\s*\[?\s*([^\s(\[]{1,200})\(`)
	// bareCall matches the opening of a tool call that has no tags, in its exact form or another. It captures the bracket of a
	// list, the tool's name, and the key of the arguments.
	bareCall = regexp.MustCompile(`^\s*(\[\s*)?\{\s*(?:"type":\s*"function",\s*)?(?:"function":\s*\{\s*)?"(?:name|function)":\s*"([^"]*)"\s*(?:,\s*"(parameters|arguments)"|\}\s*$)`)
)

// readCalls reads the tool calls with which the pending text begins, and returns to the section
// that they interrupted. If the text only looks like the opening of a call, it stays in that section.
func (p *Parser) readCalls(cutShort bool) {
	d := p.dialect
	p.section = p.interrupted
	opening := p.openingOfCalls()
	body := p.pending
	if d.calls.end != "" || slices.Contains(d.announcers, opening) {
		body = body[len(opening):]
	}
	isPlain := d.start != inHeader && !hasToken(opening) && !hasToken(d.call.closing())
	strict := p.strictness(isPlain)
	run, end := body, d.calls.end
	if listed, isList := cutWords(body, "["); isList && d.isBare() && strict != exactForm {
		run, end = listed, "]"
	}
	calls, rest := d.readRun(run, p.tools, strict)
	rest, closed := cutWords(rest, end)
	if d.isBare() && calls != nil && strings.Trim(rest, separators) == "" {
		rest = ""
	}
	p.awaitsCall = p.awaitsCall || (hasToken(opening) && slices.Contains(d.announcers, opening) && p.section != inReasoning && !p.followsBacktick())
	isLast := trimLeft(rest) == ""
	isDraft := p.section == inReasoning && (cutShort || (strings.Contains(p.pending, d.think.end) && (calls == nil || !isLast)))
	isUnclear := calls != nil && p.mayBeQuoted(isPlain, rest, cutShort)
	// A reply that may call nothing, and goes on after a call, has only one reading that the request allows.
	isShown := isUnclear && p.forbidsCalls && !isLast
	if isDraft || isShown || (calls == nil && !p.looksLikeCall(opening, body)) {
		if p.section == atStart {
			p.section = inContent
		}
		p.pass(opening)
		p.pending = p.pending[len(opening):]
		return
	}
	p.pending = ""
	if isUnclear {
		p.enter(inUnclearCall)
		return
	}
	if p.section == inHeader {
		p.endHeader(false)
	}
	for _, call := range calls {
		p.nonEmpty |= inCalls
		p.pieces = append(p.pieces, engine.Piece{Call: call})
	}
	// Calls that break off the reasoning must end the reply. Otherwise they may be only drafts.
	switch isWhole := calls != nil && (isLast || (closed && p.interrupted != inReasoning)); {
	case isWhole && !d.hasStrayTag(rest):
		p.enter(inContent)
		if d.start == inHeader {
			p.enter(inHeader)
		}
		p.pending = rest
	case !isWhole && cutShort && !d.endsACall(rest) && opening != "[":
		p.enter(inContent)
	default:
		p.brokeInLaterCall = p.nonEmpty&inCalls != 0 && (calls == nil || strings.HasPrefix(trimLeft(rest), d.call.opening()))
		p.enter(inBrokenCall)
	}
}

// strictness returns the forms in which calls are read, given whether they are in plain text.
func (p *Parser) strictness(isPlain bool) strictness {
	switch {
	case !isPlain || p.dialect.list.end != "":
		return anyForm
	case p.dialect.isBare() && !p.isJSON:
		return withArguments
	}
	return exactForm
}

// followsBacktick reports whether the content ends by opening inline code, as it does before a tag that it mentions.
func (p *Parser) followsBacktick() bool {
	return bytes.HasSuffix(p.content, []byte("`")) && !bytes.HasSuffix(p.content, []byte("```"))
}

// opensPythonCall reports whether text begins as a call of one of the tools in Python does, or as a list of such calls.
func (p *Parser) opensPythonCall(text string) bool {
	found := pythonCall.FindStringSubmatch(text)
	return found != nil && toolNamed(p.tools, strings.TrimSuffix(found[1], ".call")) != nil
}

// mayBeQuoted reports whether the model may only have quoted some calls, given the text after them. Calls in plain text are
// beyond doubt only if they are all of the answer. Calls that tokens mark are, unless they are plainly within a quotation.
func (p *Parser) mayBeQuoted(isPlain bool, after string, cutShort bool) bool {
	if !isPlain {
		before := p.content
		if p.section == inReasoning {
			before = p.reasoning
		}
		return p.isQuoted(string(before), after, cutShort)
	}
	next := trimLeft(p.marker.readable(after))
	opening := p.dialect.call.opening()
	isHalfACall := cutShort && (strings.HasPrefix(next, opening) || strings.HasPrefix(opening, next))
	return p.begun || p.section == inReasoning || (next != "" && !isHalfACall)
}

// withoutCalls returns text with callWord in place of each run of calls, whose arguments may have any quotation marks.
func (p *Parser) withoutCalls(text string) string {
	var words strings.Builder
	for opening := p.dialect.call.opening(); ; {
		at := strings.Index(text, opening)
		if at < 0 {
			return words.String() + text
		}
		words.WriteString(text[:at] + callWord)
		calls, rest := p.dialect.readRun(text[at:], p.tools, anyForm)
		if calls == nil {
			rest = rest[len(opening):]
		}
		text = rest
	}
}

// openingOfCalls returns the mark with which the pending text begins, once the reply has reached inCalls.
func (p *Parser) openingOfCalls() string {
	return p.marks[slices.IndexFunc(p.marks, func(m mark) bool {
		return m.to == inCalls && m.from&p.interrupted != 0 && strings.HasPrefix(p.pending, m.text)
	})].text
}

// endsInACall reports whether text ends in the middle of a tool call.
func (d dialect) endsInACall(text string) bool {
	at := strings.LastIndex(text, d.call.opening())
	return at >= 0 && callBody.MatchString(unmarked(text[at+len(d.call.opening()):])) && !d.endsACall(text[at:])
}

// readRun reads the calls that follow each other at the start of text, and returns the text after
// them.
func (d dialect) readRun(text string, tools []tool, strict strictness) (calls []*engine.Call, rest string) {
	closing := d.call.closing()
	isOutsideTags := false
	for next := text; ; {
		call, after := d.readCall(next, tools, strict)
		written := trimLeft(next[:len(next)-len(after)])
		isClosed := hasToken(closing) && strings.HasSuffix(written, closing)
		// Models put several objects within one pair of tags, but JSON that no tag marks is only text.
		if call == nil || (isOutsideTags && !isClosed && !strings.HasPrefix(written, d.call.opening())) {
			return calls, text
		}
		isOutsideTags = d.calls.end == "" && (isClosed || d.start == inHeader)
		calls = append(calls, call)
		text = after
		next = strings.TrimLeft(trimLeft(after), ",;")
	}
}

// looksLikeCall reports whether the pending text, which begins with the opening of a call but cannot be read, is more than a
// mention of that opening. The text body is what should have been calls.
func (p *Parser) looksLikeCall(opening, body string) bool {
	d := p.dialect
	switch {
	case p.section == inHeader:
		return !toPerson.MatchString(unmarked(p.pending))
	case d.variant != "" && d.calls.open == "" && opening == d.variant.opening():
		// The variant's opening is plain text in every vocabulary, so the closing tag decides.
		call, _, _ := strings.Cut(body, d.call.opening())
		return strings.Contains(call, d.call.closing())
	case d.isBare() && p.opensPythonCall(body):
		return true
	case d.isBare():
		found := bareCall.FindStringSubmatch(body)
		if found == nil || toolNamed(p.tools, found[2]) == nil {
			return false
		}
		// A list, or a name with no arguments, is more likely to be data if it is under a schema or follows some text.
		isWholeCall := found[1] == "" && found[3] != ""
		return isWholeCall || (!p.begun && !p.isJSON)
	}
	return callBody.MatchString(unmarked(p.pending[len(opening):]))
}

// endsACall reports whether text has the tag that ends a tool call, and so is not merely incomplete.
func (d dialect) endsACall(text string) bool {
	_, last, _ := strings.Cut(string(d.call), "$ARGUMENTS")
	if last == "" {
		last = d.call.closing()
	}
	return !d.isBare() && last != "" && strings.Contains(text, strings.TrimSpace(last))
}

// hasStrayTag reports whether the text between a call and the next has a tag from the inside of a
// call. The call that was read is then only a part of what the model meant.
func (d dialect) hasStrayTag(text string) bool {
	next := d.call.opening()
	if d.calls.end != "" {
		next = d.calls.open
	}
	text, _, _ = strings.Cut(text, next)
	_, endOfValue, _ := strings.Cut(string(d.argument), "$VALUE")
	endsAValue := hasToken(endOfValue) && strings.Contains(text, strings.TrimSpace(endOfValue))
	return endsAValue || d.endsACall(text)
}

// endHeader passes on whatever a header has besides markup, as happens when a model leaves out the
// tag that ends the header. It returns the section that the header announces.
func (p *Parser) endHeader(cutShort bool) section {
	markup := headerMarkup.FindString(p.header)
	text := p.header[len(markup):]
	p.header = ""
	announced := inContent
	if analysisChannel.MatchString(markup) {
		announced = inReasoning
	}
	if announced == inReasoning && strings.HasPrefix(trimLeft(text), "to=") && !cutShort {
		// The model calls a tool that was built in when it was trained, such as a browser.
		p.enter(inBrokenCall)
		return inBrokenCall
	}
	cutInMarkup := cutShort && (markup != "" || strings.HasPrefix(text, "<")) && len(strings.Fields(text)) == 1
	if !cutInMarkup {
		p.enter(announced)
		p.pass(text)
	}
	return announced
}
