package dialect

// This file tells a model's markup from text that only spells it. Most vocabularies have a token of its own for each tag, and
// then only that token is markup. The parser works on text, so it puts tokenMark before each such token of a reply, and
// before the same tags in its dialect. A tag that the vocabulary lacks has no mark in either, and is found by its text.

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// A Token is one entry of a model's vocabulary.
type Token struct {
	ID int
	// Text is the token's bytes, which need not be whole characters.
	Text string
	// Special means that the tokenizer finds the token by its text, before it divides the rest.
	Special bool
	// Control means that the token is special, and that the vocabulary would hide it from a reader. Many vocabularies call
	// some of their markers of messages only special, as they do runs of spaces and HTML tags.
	Control bool
}

// tokenMark and escapeMark are code points that Unicode keeps for a program's own use. If a model writes either, the parser
// holds it as two characters that begin with escapeMark.
const (
	tokenMark  = "\uFDD2"
	escapeMark = "\uFDD3"
)

var (
	escaper  = strings.NewReplacer(tokenMark, escapeMark+"\uFDD4", escapeMark, escapeMark+escapeMark)
	unmarker = strings.NewReplacer(tokenMark, "", escapeMark+"\uFDD4", tokenMark, escapeMark+escapeMark, escapeMark)
)

func hasToken(text string) bool { return strings.Contains(text, tokenMark) }

// unmarked returns a part of a reply as the model wrote it. It must be applied only once.
func unmarked(text string) string { return unmarker.Replace(text) }

// withVocabulary returns the dialect of a model that has the given template and special tokens.
func (d dialect) withVocabulary(template string, special []Token) dialect {
	inTemplate := strings.Contains(template, d.think.open) || strings.Contains(template, d.think.end)
	inVocabulary := slices.ContainsFunc(special, func(token Token) bool { return isThinkTag(token.Text) || token.Text == d.think.end })
	reasons := d.start == inHeader || inTemplate || inVocabulary
	if !reasons {
		d.think = d.otherThink
	}
	d.tags = d.tagsAmong(special)
	return d
}

// tagsAmong returns those special tokens that are in the dialect's markup, the longest first, as a tokenizer finds them.
func (d dialect) tagsAmong(special []Token) (tags []Token) {
	texts := d.texts()
	for _, token := range special {
		isTag := len(token.Text) > 1 && (token.Control || strings.ContainsAny(token.Text, "<[｜◁"))
		if isTag && slices.ContainsFunc(texts, func(text *string) bool { return strings.Contains(*text, token.Text) }) {
			tags = append(tags, token)
		}
	}
	slices.SortStableFunc(tags, func(a, b Token) int { return cmp.Compare(len(b.Text), len(a.Text)) })
	return tags
}

// hasInMarkup reports whether a tag is a part of the markup that the parser can interpret.
func (d dialect) hasInMarkup(tag string) bool {
	d.foreignTags = nil
	return slices.ContainsFunc(d.texts(), func(text *string) bool { return strings.Contains(*text, tag) })
}

// texts returns every field of the dialect that holds markup.
func (d *dialect) texts() []*string {
	texts := []*string{
		&d.think.open, &d.think.end, &d.calls.open, &d.calls.end, &d.list.open, &d.wrapper.open, &d.wrapper.end, &d.answer, &d.answerEnd, &d.end, &d.quote,
		(*string)(&d.call), (*string)(&d.argument), (*string)(&d.variant),
	}
	for i := range d.marks {
		texts = append(texts, &d.marks[i].text)
	}
	for _, list := range [][]string{d.announcers, d.foreignTags} {
		for i := range list {
			texts = append(texts, &list[i])
		}
	}
	return texts
}

// marked returns a copy of the dialect that has tokenMark before each of its tags that is a token.
func (d dialect) marked() dialect {
	var pairs []string
	for _, tag := range d.tags {
		pairs = append(pairs, tag.Text, tokenMark+tag.Text)
	}
	return d.replaced(pairs)
}

// callsInPlainText reports whether the model has no token in the markup of a call, so that no words may stand beside one.
func (d dialect) callsInPlainText() bool {
	d = d.marked()
	return !hasToken(d.calls.open + d.list.open + string(d.call))
}

// replaced returns a copy of the dialect whose markup has the second text of each pair in place of the first.
func (d dialect) replaced(pairs []string) dialect {
	replacer := strings.NewReplacer(pairs...)
	d.marks = slices.Clone(d.marks)
	d.announcers = slices.Clone(d.announcers)
	d.foreignTags = slices.Clone(d.foreignTags)
	for _, text := range d.texts() {
		*text = replacer.Replace(*text)
	}
	return d
}

// A marker turns the tokens of a reply into valid UTF-8, with tokenMark before each tag and each control token and nowhere else.
type marker struct {
	tags []Token
	// partial is the start of a character whose other bytes have not come yet.
	partial string
	// controls lists the control tokens so far, with their marks.
	controls []string
}

func (m *marker) isTag(token Token) bool {
	return token.Special && slices.ContainsFunc(m.tags, func(tag Token) bool { return tag.ID == token.ID })
}

// next returns the text that a token adds.
func (m *marker) next(token Token) string {
	isTag := m.isTag(token)
	// Vocabularies differ on whether a tag such as <think> is a control token. Where it is no markup, a reader must see it.
	isControl := token.Control && token.Text != "" && (!isTag || barredTag.MatchString(token.Text))
	if !isTag && !isControl {
		var whole string
		whole, m.partial = engine.WholeRunes(m.partial + token.Text)
		return ordinary(whole)
	}
	text := tokenMark + ordinary(token.Text)
	if isControl && !slices.Contains(m.controls, text) {
		m.controls = append(m.controls, text)
	}
	return m.flush() + text
}

// flush returns what stands for a character that was never finished.
func (m *marker) flush() string {
	text := ordinary(m.partial)
	m.partial = ""
	return text
}

// readable returns a part of the reply without its control tokens and marks.
func (m *marker) readable(text string) string {
	for _, control := range m.controls {
		text = strings.ReplaceAll(text, control, "")
	}
	return unmarked(text)
}

// ordinary escapes the parser's marks, and puts the replacement character in place of each byte that is not valid UTF-8.
func ordinary(text string) string { return escaper.Replace(string([]rune(text))) }
