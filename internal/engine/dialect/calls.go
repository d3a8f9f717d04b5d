package dialect

// This file reads the part of a reply that the parser has held back because it may be tool calls,
// and the headers that some families put before each section.

import (
	"encoding/json"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

var errBrokenCall = errors.New("the model wrote a tool call that cannot be read, or called a tool that it was not offered; try again")

const (
	headerTag  = `<\|\w+\|>`
	headerWord = `(assistant|analysis|commentary|final|json|code|think|response|tools|message|to=user|to=assistant)\b`
)

var (
	// headerMarkup matches the tags and words with which a header begins.
	headerMarkup = regexp.MustCompile(`^(\s*<\|constrain\|>\s*\w+|\s*` + headerTag + `(\s*` + headerWord + `)*)*`)
	// restOfHeader matches what may follow a tool's name in a header.
	restOfHeader = regexp.MustCompile(`^(\s+\w+|\s*` + headerTag + `\w*)*\s*$`)
	// callBody matches what follows the opening tag of a tool call, and not a tag that a sentence
	// mentions: nothing, a line break, JSON, another opening tag, or a name that runs into one of those.
	callBody = regexp.MustCompile(`^([ \t]*($|[\r\n{\[]|<$|<[^/])|\w[\w.:/-]*($|[\r\n{(<]))`)
	// endOfCalls matches what may end a reply after calls that have no tags, and is no part of a sentence.
	endOfCalls = regexp.MustCompile(`^([\s,;\]]|</\w*(call|tool|function)\w*>)*$`)
	// toPerson matches a recipient in a header that is not a tool.
	toPerson = regexp.MustCompile(`^to=(user|assistant)[\s<]`)
	// bareCall matches the opening of a tool call that has no tags, and captures the tool's name.
	bareCall = regexp.MustCompile(`^\{\s*("type":\s*"function",\s*)?"name":\s*"([^"]*)"\s*,\s*"(parameters|arguments)"`)
)

// readCalls reads the tool calls with which the pending text begins, and returns to the section
// that they interrupted. If the text only looks like the opening of a call, it stays in that section.
func (p *Parser) readCalls(cutShort bool) {
	d := p.dialect
	p.pending = strings.Map(func(r rune) rune { return r }, p.pending)
	p.section = p.interrupted
	opening := p.openingOfCalls()
	rest := p.pending
	if d.calls.end != "" {
		rest = rest[len(opening):]
	}
	calls, rest := d.readRun(rest, p.tools)
	if calls == nil && p.section == atStart {
		calls, rest = p.nameAlone(rest)
	}
	isList := opening[0] == '['
	if isList {
		opening = "["
		calls, rest = p.readList(cutShort)
	}
	afterCalls, closed := cutWords(rest, d.calls.end)
	isLast := trimLeft(afterCalls) == ""
	reasoningEnds := strings.Contains(p.pending, d.think.end) && (calls == nil || !isLast)
	isDraft := p.section == inReasoning && (cutShort || reasoningEnds)
	isShown := p.isShown(calls != nil, afterCalls, cutShort)
	if isShown && calls != nil {
		p.hasQuoted = true
		p.passShown(len(p.pending) - len(afterCalls))
		return
	}
	isHalfAList := isList && cutShort && !p.isJSON && isIncomplete(p.pending[1:]) && p.beginsBareCall(trimLeft(p.pending[1:]))
	if isDraft || isShown || (calls == nil && !isHalfAList && !p.looksLikeCall(opening)) {
		if p.section == atStart {
			p.section = inContent
		}
		p.pass(opening)
		p.pending = p.pending[len(opening):]
		return
	}
	if p.section == inHeader {
		p.endHeader(false)
	}
	for _, call := range calls {
		p.nonEmpty |= inCalls
		p.pieces = append(p.pieces, engine.Piece{Call: call})
	}
	rest = afterCalls
	p.pending = ""
	// Calls that break off the reasoning must end the reply. Otherwise they may be only drafts.
	switch isWhole := calls != nil && (isLast || (closed && p.interrupted != inReasoning)); {
	case isWhole && !d.hasStrayTag(rest):
		p.enter(inContent)
		if d.start == inHeader {
			p.enter(inHeader)
		}
		p.pending = rest
	case !isWhole && cutShort && !d.endsACall(rest):
		p.enter(inContent)
	default:
		p.brokeInLaterCall = p.nonEmpty&inCalls != 0 && (calls == nil || strings.HasPrefix(trimLeft(rest), d.call.opening()))
		p.enter(inBrokenCall)
	}
}

// openingOfCalls returns the mark with which the pending text begins, once the reply has reached inCalls.
func (p *Parser) openingOfCalls() string {
	return p.marks[slices.IndexFunc(p.marks, func(m mark) bool {
		return m.to == inCalls && m.from&p.interrupted != 0 && strings.HasPrefix(p.pending, m.text)
	})].text
}

// nameAlone reads a reply that is only the name of a tool in JSON, as Llama may call a tool that needs
// no arguments.
func (p *Parser) nameAlone(text string) (calls []*engine.Call, rest string) {
	var object map[string]string
	if !p.dialect.isBare() || p.isJSON || json.Unmarshal([]byte(text), &object) != nil || len(object) != 1 {
		return nil, text
	}
	if called := toolNamed(p.tools, object["name"]); called == nil || called.schema().Validate("{}") != nil {
		return nil, text
	}
	return []*engine.Call{{Name: object["name"], Arguments: "{}"}}, ""
}

// readList reads a JSON list of calls with which the pending text begins, if it ends the reply or has its lines to itself.
func (p *Parser) readList(cutShort bool) (calls []*engine.Call, rest string) {
	calls, rest = p.dialect.readRun(p.pending[1:], p.tools)
	rest, _ = cutWords(rest, ",")
	rest, closed := cutWords(rest, "]")
	restOfLine, _, _ := strings.Cut(rest, "\n")
	beginsLine := p.section == atStart || strings.Contains(p.space, "\n")
	switch {
	case calls == nil || p.isJSON:
	case trimLeft(rest) == "", !closed && cutShort && isIncomplete(rest):
		return calls, ""
	case closed && beginsLine && trimLeft(restOfLine) == "":
		return calls, rest
	}
	return nil, p.pending
}

// isIncomplete reports whether text is only the start of a JSON value.
func isIncomplete(text string) bool {
	return errors.Is(json.NewDecoder(strings.NewReader(text)).Decode(new(json.RawMessage)), io.ErrUnexpectedEOF)
}

// beginsBareCall reports whether text begins as a call of one of the tools does, in a family whose calls have no tags.
func (p *Parser) beginsBareCall(text string) bool {
	found := bareCall.FindStringSubmatch(text)
	return found != nil && toolNamed(p.tools, found[2]) != nil
}

// endsInACall reports whether text ends in the middle of a tool call.
func (d dialect) endsInACall(text string) bool {
	at := strings.LastIndex(text, d.call.opening())
	return at >= 0 && callBody.MatchString(text[at+len(d.call.opening()):]) && !d.endsACall(text[at:])
}

// readRun reads the calls that follow each other at the start of text, and returns the text after
// them.
func (d dialect) readRun(text string, tools []tool) (calls []*engine.Call, rest string) {
	for next := text; ; {
		call, after := d.readCall(next, tools)
		if call == nil {
			return calls, text
		}
		calls = append(calls, call)
		text = after
		next = strings.TrimLeft(trimLeft(after), ",;")
	}
}

// looksLikeCall reports whether the model meant the pending text, which begins with the opening of a
// call, to be one.
func (p *Parser) looksLikeCall(opening string) bool {
	switch {
	case p.section == inHeader:
		return !toPerson.MatchString(p.pending)
	case p.dialect.variant != "" && p.dialect.calls.open == "" && opening == p.dialect.variant.opening():
		name, _, found := strings.Cut(p.pending[len(opening):], ">\n")
		return found && (toolNamed(p.tools, name) != nil || (!strings.ContainsAny(name, " \n") && p.dialect.endsACall(p.pending)))
	case p.dialect.isBare():
		return p.beginsBareCall(p.pending)
	}
	return callBody.MatchString(p.pending[len(opening):])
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
	if d.argument != "" {
		_, endOfValue, _ := strings.Cut(string(d.argument), "$VALUE")
		if strings.Contains(text, strings.TrimSpace(endOfValue)) {
			return true
		}
	}
	return d.endsACall(text)
}

// endHeader passes on whatever a header has besides markup, as happens when a model leaves out the
// tag that ends the header. It returns the section that the header announces.
func (p *Parser) endHeader(cutShort bool) section {
	markup := headerMarkup.FindString(p.header)
	text := p.header[len(markup):]
	p.header = ""
	announced := inContent
	if strings.Contains(markup, "<|channel|>analysis") {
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
