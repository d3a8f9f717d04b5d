package dialect

// A model may show markup to its reader, as when it explains a call or asks whether to make one. This
// file tells such text from markup that is meant. In doubt it takes a call for one that is shown,
// since running a call that was only quoted is the worse mistake.

import (
	"regexp"
	"slices"
	"strings"
)

const minFenceBytes = len("```")

var (
	// codeMark matches what opens or closes code in Markdown, and the line breaks that end inline code.
	codeMark = regexp.MustCompile("`+|~~~+|\n")
	// onlyOpensBlock and onlyEndsBlock match the texts around calls that are all of a block of code, if that
	// block is all of the content.
	onlyOpensBlock = regexp.MustCompile("^\\s*(```+|~~~+)\\w*[\\s\\[]*$")
	onlyEndsBlock  = regexp.MustCompile("^[\\s,;\\]]*(```+|~~~+)\\s*$")
	// endOfThought matches the end of a word or a sentence. A tag that is mentioned follows a space, a
	// quotation mark or a colon instead.
	endOfThought = regexp.MustCompile(`[\pL\pN.!?。！？]\n*$`)
)

// openCode returns the mark that opened the code in which a text ends, or "" if it ends in none.
func openCode(text string) (open string) {
	for _, found := range codeMark.FindAllString(text, -1) {
		switch {
		case open == "" && found != "\n":
			open = found
		case strings.HasPrefix(found, open), found == "\n" && len(open) < minFenceBytes:
			open = ""
		}
	}
	return open
}

// isShown reports whether the content only shows the calls with which the pending text begins. If they
// could be read, after is the text that follows them. Otherwise it is all of the pending text.
func (p *Parser) isShown(readable bool, after string, cutShort bool) bool {
	// A reply that has made a call without tags, or has had a token such as <|python_tag|>, shows none.
	meansCalls := p.dialect.isBare() && (p.nonEmpty&inCalls != 0 || len(p.controls) > 0)
	if p.section != inContent || meansCalls {
		return false
	}
	if open := openCode(string(p.content)); open != "" {
		reach := after
		if len(open) < minFenceBytes {
			reach, _, _ = strings.Cut(after, "\n")
		}
		// Code that is never closed has most likely ended before the call.
		if cutShort || strings.Contains(reach, open) {
			return !onlyOpensBlock.Match(p.content) || !onlyEndsBlock.MatchString(after)
		}
	}
	if p.forbidsCalls && p.begun && !p.endsWithAttempt(readable, after) {
		return true
	}
	return readable && p.dialect.isBare() && p.isInSentence(after)
}

// endsWithAttempt reports whether the reply ends with a call, readable or not, of one of the request's tools.
func (p *Parser) endsWithAttempt(readable bool, after string) bool {
	if readable {
		return trimLeft(after) == ""
	}
	call := p.pending
	after = ""
	if closing := p.dialect.call.closing(); closing != "" && !p.dialect.isBare() {
		call, after, _ = strings.Cut(p.pending, closing)
	}
	after, _ = cutWords(after, p.dialect.calls.end)
	return trimLeft(after) == "" && slices.ContainsFunc(p.tools, func(t tool) bool { return strings.Contains(call, t.Name) })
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
	// Their arguments may have marks of code, which neither open nor close any.
	p.content = append(p.content[:before], "{}"...)
}

// readStrayEnd deals with the tag that ends reasoning, when it begins the pending text of the content.
// It reports whether it has, which may need the text after the tag.
func (p *Parser) readStrayEnd() bool {
	after := p.pending[len(p.dialect.think.end):]
	before := string(p.content)
	isOpened := strings.Contains(before, p.dialect.think.open) || openCode(before) != ""
	switch {
	case trimLeft(before) == "":
		// The model repeats a tag that it, or its prompt, has just had.
		p.enter(inContent)
	case p.isJSON || isOpened || !endOfThought.MatchString(before) || strings.HasPrefix(after, " "):
		p.pass(p.dialect.think.end)
	case after == "":
		return false
	default:
		p.enter(afterUnopenedReasoning)
	}
	p.pending = after
	return true
}
