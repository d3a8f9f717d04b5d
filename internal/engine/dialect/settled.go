package dialect

// The parser holds everything from the first call on until the reply ends. This file lets a caller see what that text already
// amounts to, so that it can end the reply at a stop string or a second call.

import (
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"
)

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
	tail, end := 0, 0
	for end < len(p.pending) {
		length, isOpen, isCall := p.spanOfCall(p.pending[end:])
		if isOpen {
			s.CallFollows = isCall
			break
		}
		end += max(length, 1)
		if length > 0 {
			tail = end
		}
	}
	if end < len(p.openingOfCalls()) {
		return Settled{}, false
	}
	if tail > 0 && strings.Trim(p.pending[tail:end], ",; \n") == "" {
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
// text may be the start of a call, isOpen is true, and isCall says whether it can no longer be anything else.
func (p *Parser) spanOfCall(text string) (length int, isOpen, isCall bool) {
	d := &p.dialect
	if d.isBare() {
		if text[0] != '{' && text[0] != '[' {
			return 0, false, false
		}
		decoder := json.NewDecoder(strings.NewReader(text))
		err := decoder.Decode(new(json.RawMessage))
		found := bareCall.FindStringSubmatch(text)
		isCall = found != nil && found[3] != "" && toolNamed(p.tools, found[2]) != nil
		return int(decoder.InputOffset()), errors.Is(err, io.ErrUnexpectedEOF), isCall
	}
	for _, form := range []pattern{d.call, d.variant} {
		// The first test spares nearly every byte the cost of dividing the pattern.
		if form == "" || trimLeft(string(form))[0] != text[0] || !strings.HasPrefix(text, form.opening()) {
			continue
		}
		call, after := d.readCall(text, p.tools, false)
		length = len(text) - len(after)
		// A call in JSON is read without its closing tag too, but that tag may still come.
		isClosed := strings.HasSuffix(text[:length], form.closing()) || !strings.HasPrefix(form.closing(), trimLeft(after))
		if call != nil && isClosed {
			return length, false, true
		}
		body := unmarked(text[len(form.opening()):])
		if form != d.call {
			return 0, true, false
		}
		return 0, callBody.MatchString(body), callBody.MatchString(body+"\x00") && body != "<"
	}
	return 0, false, false
}
