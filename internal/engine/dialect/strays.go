package dialect

// A control token that the parser does not know may divide reasoning, or a call, from the answer. To hide it would join the two.
// This file decides which such tokens fail a reply.

import (
	"regexp"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// A strayKind says where a control token that is no part of the dialect may stand in a reply.
type strayKind int

const (
	// atEdgesOnly may stand before the words of the content, or after them, and anywhere in reasoning.
	atEdgesOnly strayKind = iota
	// atEndOnly is markup that the template has for something other than an answer, so whatever follows it is no answer.
	atEndOnly
	// notBeforeRole begins a message if the name of a role follows it.
	notBeforeRole
	// anywhere divides nothing that a reply has.
	anywhere
)

// fillerToken matches the tokens that only fill a vocabulary, and those that point to a part of an answer or of a picture.
var fillerToken = regexp.MustCompile(`(?i)reserved|unused|place.?holder|^.\|?/?(s|unk|pad|mask|cls|sep|bos|eos|extra_\w+)[>\]]|\bpad\b|(\b|_)(box|ref|quad|point|det|cite)(\b|_)`)

// roleName matches the words by which templates say who writes a message.
var roleName = regexp.MustCompile(`(?i)user|human|assistant|system|observation`)

// learnStrays finds out where each of the model's control tokens may stand.
func (t *Template) learnStrays(special []Token) {
	user := engine.Message{Role: "user", Content: probe}
	chat, _ := t.render(engine.Request{}, []engine.Message{user, {Role: "assistant", Content: "Hello"}, user})
	header, _, _ := strings.Cut(chat, probe)
	t.strays = make(map[string]strayKind)
	for _, token := range special {
		switch {
		case !token.Control:
		case fillerToken.MatchString(token.Text):
			t.strays[token.Text] = anywhere
		case strings.Contains(header, token.Text) && !roleName.MatchString(token.Text):
			t.strays[token.Text] = notBeforeRole
		case strings.Contains(t.source, token.Text) && !strings.Contains(chat, token.Text):
			t.strays[token.Text] = atEndOnly
		}
	}
	for _, text := range t.named {
		t.strays[text] = anywhere
	}
}

// followsStray takes note of the next token, and reports whether it is a word that an unknown control token has cut off from the answer.
func (p *Parser) followsStray(token Token) bool {
	mayNameRole := p.mayNameRole
	p.mayNameRole = false
	switch {
	case p.verbatim, p.isJSON && p.section != inReasoning:
		// A bare prompt has no sections, and a grammar lets none begin within JSON.
	case p.section&(atStart|inContent|inReasoning) == 0, p.marker.isTag(token):
		p.afterStray = false
	case token.Control && token.Text != "":
		kind := p.dialect.strays[token.Text]
		followsWords := p.section != inReasoning && (p.begun || trimLeft(p.pending) != "")
		p.afterStray = p.afterStray || kind == atEndOnly || (kind == atEdgesOnly && followsWords)
		p.mayNameRole = kind == notBeforeRole && followsWords
	default:
		return (p.afterStray && trimLeft(token.Text) != "") || (mayNameRole && roleName.MatchString(token.Text))
	}
	return false
}
