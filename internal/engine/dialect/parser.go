package dialect

import (
	"bytes"
	"errors"
	"strings"
	"unicode"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

var (
	errUnclearReasoning = errors.New("the model wrote a tag that opens or closes reasoning, and may have meant it or only quoted it; try again")
	errUnclearAnswer    = errors.New("the model went on after the tag that closes its answer, and may have meant that tag or only quoted it; try again")
)

// A section is a part of a reply. Each value is one bit, so sections can be combined into sets.
type section uint16

const (
	// atStart means that the reply has had nothing but white space so far.
	atStart section = 1 << iota
	// inHeader means that the reply is in markup that announces which section comes next.
	inHeader
	inReasoning
	inContent
	// inCalls means that the reply has reached its tool calls, or what may be one. The rest of the
	// reply is held until it ends.
	inCalls
	// inForeignMarkup means that the reply has used markup that the parser cannot interpret, so the
	// reply fails.
	inForeignMarkup
	// inBrokenCall means that the reply has a tool call that cannot be read, so the reply fails.
	inBrokenCall
	// afterUnopenedReasoning means that what has been passed on as content was reasoning, so the reply
	// fails.
	afterUnopenedReasoning
	// inUnclearCall, inUnclearReasoning and inUnclearAnswer mean that the reply has markup which the model may have meant or only
	// quoted, so the reply fails.
	inUnclearCall
	inUnclearReasoning
	inUnclearAnswer
)

// A mark is text that ends one section of a reply and begins another. It has that effect only in
// the sections in from.
type mark struct {
	text     string
	from, to section
}

// A Parser divides one reply into reasoning, content and calls, as it is generated.
// Where the vocabulary has a token for a tag, only that token is markup. Otherwise it does not matter how the text is divided.
//
// It loses nothing. Whatever is not markup is in one of the three, or else the reply fails. The one
// exception is a last call that a limit on tokens has cut in half.
type Parser struct {
	// dialect has the marks that the marker puts in the reply's text.
	dialect dialect
	marker  marker
	marks   []mark
	tools   []tool
	// isJSON means that the content is JSON under a schema, so nothing within it is a call.
	isJSON bool
	// verbatim means that the parser keeps the white space at the start and the end of the reply.
	verbatim bool
	// forbidsCalls means that the model may call none of the tools, and has not been told of them.
	forbidsCalls bool

	section section
	// interrupted is the section that the reply was in before it reached inCalls.
	interrupted section
	// header is the text so far of the section inHeader.
	header string
	// pending is text that has not been returned yet, because it may be the start of a mark.
	// In the section inCalls, it holds all of that section so far.
	pending string
	// content and reasoning are the text of those sections so far, with its white space.
	content, reasoning []byte
	// begun means that the current section has had some text other than white space.
	begun bool
	// space is white space that is being held back. It is returned only if more text
	// follows in the same section.
	space string
	// opening is the white space that has been removed before the first content.
	opening string
	// nonEmpty is the set of sections that have produced any text so far.
	nonEmpty section
	// brokeInLaterCall means that the call that cannot be read comes after a whole one.
	brokeInLaterCall bool
	// reasonsAgain means that the model has opened reasoning after it, or its prompt, had closed it.
	reasonsAgain bool
	// mayBeWrapped means that the reply's reasoning has ended, so the opening tag of the dialect's wrapper may come.
	// isWrapped means that it has come, and that the closing one has not.
	mayBeWrapped, isWrapped bool
	// passedWrapperEnd means that the token that closes the wrapper has been passed on as content, since words followed it.
	passedWrapperEnd bool
	// afterStray means that any further word would follow an unknown control token. See strays.go.
	afterStray bool
	// mayNameRole means that the latest token may have begun another message.
	mayNameRole bool
	// awaitsCall means that the model has written a token that announces a call.
	awaitsCall bool
	// hasEnded means that no more text will come.
	hasEnded bool
	pieces   []engine.Piece
}

// newParser returns a parser for the reply to a prompt. If the prompt ends with a mark, such as
// <think>, the reply starts in that mark's section.
func newParser(d dialect, prompt string, tools []tool) *Parser {
	d = d.marked()
	p := &Parser{dialect: d, marker: marker{tags: d.tags}, tools: tools, section: max(d.start, atStart)}
	prompt = strings.TrimSpace(prompt)
	for _, m := range d.allMarks() {
		// If the request offers no tools, leave anything that looks like a tool call in the
		// content. The client may have its own use for it.
		if m.to != inCalls || len(tools) > 0 {
			p.marks = append(p.marks, m)
		}
		if m.to&(inReasoning|inContent) != 0 && strings.HasSuffix(prompt, unmarked(m.text)) {
			p.section = m.to
			p.isWrapped = m.text == d.wrapper.open
		}
	}
	p.mayBeWrapped = p.section == inContent && !p.isWrapped
	return p
}

// Reasoning reports whether the model is reasoning at present.
func (p *Parser) Reasoning() bool {
	return p.section == inReasoning || (p.section == inCalls && p.interrupted == inReasoning)
}

// OpeningSpace returns the white space that the model wrote before its first content, and that the parser has removed.
// It leaves out what is only markup: the usual gap after reasoning, a word's one space, and whatever comes before JSON.
func (p *Parser) OpeningSpace() string {
	if p.isJSON || p.opening == " " {
		return ""
	}
	if rest, found := strings.CutPrefix(p.opening, "\n\n"); found {
		return rest
	}
	return strings.TrimPrefix(p.opening, p.dialect.shortGap)
}

// HeldSpace returns the white space that the model has written since its last content, and that the parser may never pass on.
// Before any content, it leaves out as much as may only be the gap between two sections.
func (p *Parser) HeldSpace() string {
	in := p.section
	if in == inCalls {
		in = p.interrupted
	}
	switch {
	case in&(atStart|inContent) == 0:
		return ""
	case p.begun:
		return p.space
	}
	return p.space[min(maxGapBytes, len(p.space)):]
}

// HeldTag returns the tag at which the content has broken off, or "" if there is none.
func (p *Parser) HeldTag() string {
	switch {
	case p.section == afterUnopenedReasoning:
		return unmarked(p.dialect.think.end)
	case p.section == inCalls && p.interrupted != inReasoning && p.dialect.hasOwnCallTags():
		return unmarked(p.openingOfCalls())
	}
	return ""
}

// MarkupAround returns the markup in which the family writes a call, before and after its arguments. Both are empty
// if a call has no tags that other replies lack.
func (p *Parser) MarkupAround(call engine.Call) (before, after string) {
	d := p.dialect
	if !d.hasOwnCallTags() {
		return "", ""
	}
	before, after, _ = strings.Cut(strings.NewReplacer("$JSON", "$ARGUMENTS", "$KEYWORDS", "$ARGUMENTS").Replace(string(d.call)), "$ARGUMENTS")
	return "\n\n" + unmarked(d.calls.open+pattern(before).write(call, 0)), unmarked(after) + "\n"
}

// Err returns an error once the reply has markup that cannot be read. The parser then passes on nothing more.
func (p *Parser) Err() error {
	switch p.section {
	case inForeignMarkup:
		return refuseMarkup("this model began to reason or to call a tool in a markup that Kestrel does not know. Try rewording the request")
	case inBrokenCall:
		return errBrokenCall
	case inUnclearCall:
		return errUnclearCall
	case inUnclearReasoning:
		return errUnclearReasoning
	case inUnclearAnswer:
		return errUnclearAnswer
	case afterUnopenedReasoning:
		return errors.New("the model ended reasoning that it had not opened, so what began as its answer was only reasoning; try again")
	}
	return nil
}

// BrokeInLaterCall reports whether the parser's error is in a call that follows a whole one.
func (p *Parser) BrokeInLaterCall() bool { return p.brokeInLaterCall }

// Feed takes the next token, and returns the pieces of the reply that later tokens can no longer change.
func (p *Parser) Feed(token Token) []engine.Piece {
	if p.followsStray(token) || (p.section != inCalls && p.dialect.isForeignTag(token.Text)) {
		p.enter(inForeignMarkup)
	}
	p.pending += p.marker.next(token)
	p.advanceAll()
	return p.take()
}

// advanceAll turns as much of the pending text into pieces as it can.
func (p *Parser) advanceAll() {
	for {
		if p.section == inCalls {
			// A call within reasoning is only a draft, if that reasoning is closed afterwards.
			end := -1
			if p.interrupted == inReasoning {
				end = strings.Index(p.pending, p.dialect.think.end)
			}
			if end < 0 || p.dialect.endsInACall(p.pending[:end]) {
				return
			}
			p.section = inReasoning
			p.pass(p.pending[:end])
			p.pending = p.pending[end:]
		}
		if !p.advance() {
			return
		}
	}
}

// Finish returns the remaining pieces of the reply. The caller must check Err afterwards. If the
// reply was cut short, an incomplete last tool call is dropped.
func (p *Parser) Finish(cutShort bool) []engine.Piece {
	p.hasEnded = true
	p.pending += p.marker.flush()
	p.advanceAll()
	for p.section == inCalls {
		p.readCalls(cutShort)
		p.advanceAll()
	}
	p.pass(p.pending)
	if p.section == inHeader {
		p.endHeader(cutShort)
	}
	if !cutShort && p.Err() == nil {
		p.checkEnd()
	}
	return p.take()
}

// checkEnd fails a reply that the model has ended, if its end shows that some of what has been passed on was markup.
func (p *Parser) checkEnd() {
	spelledItsEnd := bytes.Contains(p.reasoning, []byte(unmarked(p.dialect.think.end)))
	switch {
	case p.section == inReasoning && (p.reasonsAgain || spelledItsEnd):
		p.enter(inUnclearReasoning)
	case p.isWrapped && p.passedWrapperEnd:
		p.enter(inUnclearAnswer)
	case p.awaitsCall && p.nonEmpty&inCalls == 0:
		p.enter(inBrokenCall)
	}
}

// advance turns the pending text before the first mark into pieces, and enters that mark's section.
// It reports whether it should be called again.
func (p *Parser) advance() bool {
	if p.section == atStart {
		text := trimLeft(p.pending)
		p.space += p.pending[:len(p.pending)-len(text)]
		p.pending = text
	}
	at, found := p.firstMark()
	if p.section == atStart && at > 0 {
		p.section = inContent
		return true
	}
	p.pass(p.pending[:at])
	p.pending = p.pending[at:]
	if found == nil {
		return false
	}
	if found.to == inCalls {
		// Keep the mark, and the white space before it, since the text may turn out to be no call.
		p.interrupted = p.section
		p.section = inCalls
		return true
	}
	p.pending = p.pending[len(found.text):]
	p.mayBeWrapped = found.text == p.dialect.think.end
	p.isWrapped = found.text == p.dialect.wrapper.open
	p.reasonsAgain = p.section == inContent && found.to == inReasoning
	next := found.to
	if next == afterUnopenedReasoning && p.nonEmpty&(inContent|inCalls) == 0 {
		// The model repeats a tag that it, or its prompt, has just had.
		next = inContent
	}
	if p.section == inHeader {
		if announced := p.endHeader(false); announced != inContent {
			next = announced
		}
	}
	p.enter(next)
	if next == inHeader {
		p.header = found.text
	}
	return true
}

// firstMark returns the first mark in the pending text, and its offset. If the text ends with what
// may be the start of a mark, it returns that offset and nil. If there is neither, it returns the
// text's length and nil.
func (p *Parser) firstMark() (at int, found *mark) {
	for at := range len(p.pending) {
		rest := p.pending[at:]
		for i, m := range p.marks {
			switch {
			case m.from&p.section == 0 || m.text[0] != rest[0]:
			case p.section == inContent && p.mustBeginContent(m) && (p.begun || trimLeft(p.marker.readable(p.pending[:at])) != ""):
			case strings.HasPrefix(rest, m.text):
				if isMarkup, isSettled := p.isMarkup(m, p.pending[:at], rest[len(m.text):]); !isSettled && !p.hasEnded {
					return at, nil
				} else if isMarkup {
					return at, &p.marks[i]
				}
			case strings.HasPrefix(m.text, rest):
				return at, nil
			}
		}
	}
	return len(p.pending), nil
}

// mustBeginContent reports whether a mark is ordinary text once the content has begun.
func (p *Parser) mustBeginContent(m mark) bool {
	opensSection := m.text == p.dialect.think.open || m.text == p.dialect.wrapper.open
	opensAnyJSON := m.text == "{" || m.text == "["
	return opensSection || opensAnyJSON || (p.isJSON && m.to&(inCalls|afterUnopenedReasoning) != 0)
}

// isMarkup reports whether a mark has its effect, and is not only mentioned, given the pending text around it. If more text may
// change that, isSettled is false.
func (p *Parser) isMarkup(m mark, before, after string) (isMarkup, isSettled bool) {
	d := p.dialect
	switch {
	case m.text == d.wrapper.open && !p.mayBeWrapped, m.text == d.wrapper.end && !p.isWrapped:
		return false, true
	case m.text == d.wrapper.open && !hasToken(m.text):
		// An answer about a tag may begin with that tag, and here no token tells the two apart.
		return !strings.HasPrefix(after, " "), after != ""
	case m.text == d.wrapper.end:
		next := trimLeft(after)
		opening := d.call.opening()
		return next == "" || strings.HasPrefix(next, opening), next == opening || !strings.HasPrefix(opening, next)
	case m.to == afterUnopenedReasoning:
		// Models write the token itself when they explain it, so failing every such reply would fail every answer on the subject.
		content := string(p.content) + before
		// An opening tag that begins the content has only been spelled, and may well have opened reasoning.
		followsOpening := strings.Index(trimLeft(content), unmarked(d.think.open)) > 0
		isMention := (strings.HasSuffix(content, "`") && !strings.HasSuffix(content, "```")) || followsOpening
		return !isMention, true
	}
	return true, true
}

func (p *Parser) enter(next section) {
	p.section = next
	p.begun = false
	p.space = ""
}

// pass adds text to the current section of the reply. It removes control tokens, and the white
// space at the start and the end of the section.
func (p *Parser) pass(text string) {
	if p.section == inHeader {
		p.header += text
		return
	}
	if end := p.dialect.wrapper.end; p.isWrapped && hasToken(end) && strings.Contains(text, end) {
		before, _, _ := strings.Cut(text, end)
		before = string(p.content[max(len(p.content)-1, 0):]) + before
		isMentioned := strings.TrimRight(before, "`'\"") != before
		p.passedWrapperEnd = p.passedWrapperEnd || !isMentioned
	}
	text = p.marker.readable(text)
	switch p.section {
	case inContent:
		p.content = append(p.content, text...)
	case inReasoning:
		p.reasoning = append(p.reasoning, text...)
	}
	if !p.verbatim {
		text = p.trim(text)
	}
	switch {
	case text == "":
	case p.section == inReasoning:
		p.pieces = append(p.pieces, engine.Piece{Reasoning: text})
	case p.Err() == nil:
		p.pieces = append(p.pieces, engine.Piece{Content: text})
	}
}

func (p *Parser) trim(text string) string {
	body := strings.TrimRightFunc(text, unicode.IsSpace)
	if body == "" {
		p.space += text
		return ""
	}
	kept := p.space + body
	if !p.begun {
		whole := kept
		kept = p.trimOpening(whole)
		if p.section == inContent && p.nonEmpty&inContent == 0 {
			p.opening = whole[:len(whole)-len(kept)]
		}
	}
	if !p.begun && p.nonEmpty&p.section != 0 {
		// The reply has returned to a section, such as its reasoning, that already has text. Separate the new
		// text from the old with a paragraph break.
		kept = "\n\n" + kept
	}
	p.begun = true
	p.space = text[len(body):]
	p.nonEmpty |= p.section
	return kept
}

// trimOpening removes the white space with which a section begins, apart from the indentation of the content's first line. One
// space alone is no indentation, since many vocabularies begin each word with it.
func (p *Parser) trimOpening(text string) string {
	body := trimLeft(text)
	space := text[:len(text)-len(body)]
	if p.section != inContent || p.isJSON || space == " " {
		return body
	}
	return text[strings.LastIndexAny(space, "\r\n")+1:]
}

func (p *Parser) take() (pieces []engine.Piece) {
	pieces = p.pieces
	p.pieces = nil
	return pieces
}
