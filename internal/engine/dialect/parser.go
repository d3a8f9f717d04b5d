package dialect

import (
	"slices"
	"strings"
	"unicode"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// A section is a part of a reply. Sections combine into sets.
type section uint8

const (
	atStart  section = 1 << iota // nothing but white space so far
	inHeader                     // markup that names the next section
	inReasoning
	inContent
	inCalls         // which last to the end of the reply
	inForeignMarkup // which cannot be read, so the reply fails
)

// A mark is text that, in some sections, begins another.
type mark struct {
	text     string
	from, to section
}

// A Parser divides one reply into reasoning, content and calls, as it is generated.
// What it returns does not depend on how the text is divided into tokens.
type Parser struct {
	dialect  dialect
	marks    []mark
	tools    []engine.Tool
	verbatim bool // white space is kept, too

	section  section
	pending  string   // may be the start of a mark or of a character; or all the calls so far
	controls []string // the control tokens so far, whose text is never passed on
	begun    bool     // the section has had more than white space
	space    string   // is passed on only if more of the section follows
	spoke    section  // the sections that have given any text
	pieces   []engine.Piece
}

// newParser returns a parser for the reply to a prompt, which may have opened a section itself.
func newParser(d dialect, prompt string, tools []engine.Tool) *Parser {
	p := &Parser{dialect: d, tools: tools, section: max(d.start, atStart)}
	prompt = strings.TrimSpace(prompt)
	for _, m := range d.allMarks() {
		// Without tools, what looks like a call is content, which a client may have its own use for.
		if m.to != inCalls || len(tools) > 0 {
			p.marks = append(p.marks, m)
		}
		if m.to&(inReasoning|inContent) != 0 && strings.HasSuffix(prompt, m.text) {
			p.section = m.to
		}
	}
	return p
}

// Reasoning reports whether the model is reasoning at present.
func (p *Parser) Reasoning() bool { return p.section == inReasoning }

// Err returns an error once the reply has markup that cannot be read. The parser then passes on nothing more.
func (p *Parser) Err() error {
	if p.section != inForeignMarkup {
		return nil
	}
	return refuseMarkup("this model began to reason or to call a tool in a markup that Kestrel does not know. Ask in another way")
}

// Feed takes the text of the next token, and returns the pieces that are now certain.
func (p *Parser) Feed(text string, control bool) []engine.Piece {
	if p.section != inCalls && p.dialect.isForeignTag(text) {
		p.enter(inForeignMarkup)
	}
	if control && text != "" && !slices.Contains(p.controls, text) {
		p.controls = append(p.controls, text)
	}
	p.pending += text
	for p.section != inCalls && p.advance() {
	}
	return p.take()
}

// Finish returns the rest of the reply. If that was cut short, so may its last call have been,
// and it is dropped. Otherwise calls that cannot be read are returned as content.
func (p *Parser) Finish(cutShort bool) []engine.Piece {
	if p.section == inCalls {
		calls := p.dialect.findCalls(strings.ToValidUTF8(p.pending, "\uFFFD"), p.tools)
		for _, call := range calls {
			p.pieces = append(p.pieces, engine.Piece{Call: &call})
		}
		if calls != nil || cutShort {
			return p.take()
		}
		p.enter(inContent)
	}
	p.pass(p.pending)
	return p.take()
}

// advance passes on the pending text up to the first mark, and reports whether to look again.
func (p *Parser) advance() bool {
	if p.section == atStart {
		p.pending = trimLeft(p.pending)
	}
	at, found := p.firstMark()
	if p.section == atStart && at > 0 {
		p.enter(inContent)
		return true
	}
	if found == nil {
		whole, _ := engine.WholeRunes(p.pending[:at])
		p.pass(whole)
		p.pending = p.pending[len(whole):]
		return false
	}
	p.pass(p.pending[:at])
	p.enter(found.to)
	if found.to != inCalls { // a call's pattern may begin with the mark
		at += len(found.text)
	}
	p.pending = p.pending[at:]
	return true
}

// firstMark returns where the first mark begins in the pending text, or could yet turn out
// to, and the mark if it is all there.
func (p *Parser) firstMark() (at int, found *mark) {
	for at := range len(p.pending) {
		rest := p.pending[at:]
		for i, m := range p.marks {
			switch {
			case m.from&p.section == 0:
			case strings.HasPrefix(rest, m.text):
				return at, &p.marks[i]
			case strings.HasPrefix(m.text, rest):
				return at, nil
			}
		}
	}
	return len(p.pending), nil
}

func (p *Parser) enter(next section) {
	p.section = next
	p.begun = false
	p.space = ""
}

// pass adds text to the current section, without the white space around the section.
func (p *Parser) pass(text string) {
	for _, control := range p.controls {
		text = strings.ReplaceAll(text, control, "")
	}
	if !p.verbatim {
		text = p.trim(text)
	}
	text = strings.Map(func(r rune) rune { return r }, text) // replaces each byte that is not UTF-8
	switch {
	case text == "":
	case p.section == inReasoning:
		p.pieces = append(p.pieces, engine.Piece{Reasoning: text})
	case p.section&(inHeader|inForeignMarkup) == 0:
		p.pieces = append(p.pieces, engine.Piece{Content: text})
	}
}

func (p *Parser) trim(text string) string {
	if !p.begun {
		text = trimLeft(text)
	}
	body := strings.TrimRightFunc(text, unicode.IsSpace)
	if body == "" {
		p.space += text
		return ""
	}
	lead := p.space
	if !p.begun && p.spoke&p.section != 0 {
		lead = "\n\n" // the reply has returned to this section
	}
	p.begun = true
	p.space = text[len(body):]
	p.spoke = p.spoke | p.section
	return lead + body
}

func (p *Parser) take() (pieces []engine.Piece) {
	pieces = p.pieces
	p.pieces = nil
	return pieces
}
