package dialect

// This file finds the code in a reply's Markdown.

import (
	"regexp"
	"strings"
)

var (
	// fenceLine matches a line that opens or closes a block of code, which may be within a list or a quotation. It
	// captures the fence and the language.
	fenceLine = regexp.MustCompile("^[\\s>]*(?:[-*] |\\d+\\. )?\\s*(```+|~~~+)([^`~]*)$")
	// fenceAfterText matches a line that introduces a block and opens it too. Markdown has no such line, but models write it.
	fenceAfterText = regexp.MustCompile("^[^`]*(```+)(\\w*)\\s*$")
	backticks      = regexp.MustCompile("`+")
)

// openBlocks lists the fences of the blocks of code that are open, the outermost first.
type openBlocks []string

// after returns the blocks that are open after a further line. Models nest blocks without a longer outer fence, so a fence
// that names a language opens one even within another.
func (open openBlocks) after(line string) openBlocks {
	found := fenceLine.FindStringSubmatch(line)
	if late := fenceAfterText.FindStringSubmatch(line); late != nil && len(open) == 0 {
		// Without a language or a colon, the sentence may only mention a fence.
		if late[2] != "" || strings.Contains(line, ":") {
			found = late
		}
	}
	switch {
	case found == nil, len(open) > 0 && !strings.HasPrefix(found[1], open[len(open)-1]):
		return open
	case len(open) == 0 || strings.TrimSpace(found[2]) != "":
		return append(open, found[1])
	}
	return open[:len(open)-1]
}

// blocksOpenAfter returns the blocks that are open at the end of a text.
func blocksOpenAfter(text string) (open openBlocks) {
	for line := range strings.Lines(text) {
		open = open.after(line)
	}
	return open
}

// closesIn reports whether a text closes the innermost block. It need not begin at the start of a line.
func (open openBlocks) closesIn(text string) bool {
	depth := len(open)
	if strings.HasPrefix(strings.TrimLeft(text, " ]"), open[depth-1]) {
		return true
	}
	for line := range strings.Lines(text) {
		if open = open.after(line); len(open) < depth {
			return true
		}
	}
	return false
}

// openSpan returns the backticks that opened the inline code in which a text ends, or "" if it ends in none.
func openSpan(text string) (open string) {
	for _, run := range backticks.FindAllString(text[strings.LastIndex(text, "\n")+1:], -1) {
		switch open {
		case "":
			open = run
		case run:
			open = ""
		}
	}
	return open
}
