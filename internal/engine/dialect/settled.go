package dialect

// The parser holds everything from the first call on until the reply ends. This file lets a caller see what that text already
// amounts to, so that it can end the reply at a stop string or a second call.

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"
)

// separators are what may stand between two calls.
const separators = ",; \t\r\n"

// Clone returns a parser that can be fed or finished without changing p. The two must not be used at the same time.
func (p *Parser) Clone() *Parser {
	c := *p
	c.content = slices.Clip(p.content)
	c.reasoning = slices.Clip(p.reasoning)
	c.pieces = slices.Clip(p.pieces)
	c.marker.controls = slices.Clip(p.marker.controls)
	return &c
}

// HoldsCalls reports whether the parser is holding back what may be calls, other than drafts within reasoning.
func (p *Parser) HoldsCalls() bool { return p.section == inCalls && p.interrupted != inReasoning }

// Settled is a reply up to where a call may have begun that the model has not finished.
type Settled struct {
	// Parser has been fed the reply up to there.
	Parser *Parser
	// Tail is the text between the last whole call and that place.
	Tail string
	// CallFollows means that what comes next is a call, whether or not it turns out to be readable.
	CallFollows bool
}

// Settled returns the part of the reply that more tokens cannot turn into a call, or into another call. The parser must hold
// calls. If none of what it holds is settled, ok is false.
func (p *Parser) Settled() (s Settled, ok bool) {
	d := &p.dialect
	markup := []string{d.call.opening(), d.calls.end}
	for _, m := range p.marks {
		markup = append(markup, m.text)
	}
	tail, end := 0, 0
	for afterCall := false; end < len(p.pending); {
		rest := p.pending[end:]
		length, isOpen, isCall := p.spanOfCall(rest, afterCall)
		isHalfATag := slices.ContainsFunc(markup, func(tag string) bool { return len(rest) < len(tag) && strings.HasPrefix(tag, rest) })
		if isOpen || isHalfATag {
			s.CallFollows = isOpen && isCall
			break
		}
		afterCall = length > 0 || (afterCall && strings.Contains(separators, rest[:1]))
		end += max(length, 1)
		if length > 0 {
			tail = end
		}
	}
	if end < len(p.openingOfCalls()) {
		return Settled{}, false
	}
	if tail > 0 && strings.Trim(p.pending[tail:end], separators) == "" {
		// This may be only what separates two calls.
		end = tail
	}
	s.Tail = unmarked(p.pending[tail:end])
	s.Parser = p.Clone()
	s.Parser.pending = p.pending[:end]
	s.Parser.marker.partial = ""
	return s, true
}

// spanOfCall returns the length of the whole call with which text begins, or of any JSON that could have been one. If instead
// text may be the start of a call, isOpen is true, and isCall says whether it can no longer be anything else. Straight after a
// call, the next needs no opening tag.
func (p *Parser) spanOfCall(text string, afterCall bool) (length int, isOpen, isCall bool) {
	d := &p.dialect
	if d.isBare() {
		for _, announcer := range d.announcers {
			if rest, found := strings.CutPrefix(text, announcer); found {
				rest = trimLeft(rest)
				_, isOpen, isCall = p.spanOfCall(cmp.Or(rest, "{"), false)
				return 0, isOpen, isCall
			}
		}
		if p.opensPythonCall(text) {
			return 0, true, false
		}
		if text[0] != '{' && text[0] != '[' {
			return 0, false, false
		}
		length, isOpen = spanOfJSON(text)
		found := bareCall.FindStringSubmatch(text)
		return length, isOpen, found != nil && found[3] != "" && toolNamed(p.tools, found[2]) != nil
	}
	opens := func(form pattern) bool {
		// The first test spares nearly every byte the cost of dividing the pattern.
		return form != "" && trimLeft(string(form))[0] == text[0] && strings.HasPrefix(text, form.opening())
	}
	isJSON := afterCall && text[0] == '{'
	if !isJSON && !opens(d.call) && !opens(d.variant) {
		return 0, false, false
	}
	call, after := d.readCall(text, p.tools, anyForm)
	length = len(text) - len(after)
	// A call in JSON is read without its closing tag too, but that tag may still come.
	isClosed := strings.HasSuffix(text[:length], d.call.closing()) || !strings.HasPrefix(d.call.closing(), trimLeft(after))
	switch {
	case call != nil && isClosed:
		return length, false, true
	case call != nil:
		return 0, true, !isJSON
	case isJSON:
		_, isOpen = spanOfJSON(text)
		return 0, isOpen, false
	case !opens(d.call):
		return 0, true, false
	}
	body := unmarked(text[len(d.call.opening()):])
	// The reader takes more than callBody does: any white space, and then any name that a tool has.
	mayBegin := func(word string) bool {
		return strings.HasPrefix(trimLeft(body), word) || strings.HasPrefix(word, trimLeft(body))
	}
	mayBeRead := mayBegin("{") || mayBegin("<") || slices.ContainsFunc(p.tools, func(t tool) bool { return mayBegin(t.Name) })
	return 0, mayBeRead || callBody.MatchString(body), callBody.MatchString(body+"\x00") && body != "<"
}

// spanOfJSON returns the length of the JSON value with which text begins, or else whether text is the start of one.
func spanOfJSON(text string) (length int, isOpen bool) {
	decoder := json.NewDecoder(strings.NewReader(text))
	err := decoder.Decode(new(json.RawMessage))
	return int(decoder.InputOffset()), errors.Is(err, io.ErrUnexpectedEOF)
}
