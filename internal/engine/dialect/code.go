package dialect

// This file finds the code in a reply's Markdown.

import (
	"regexp"
	"slices"
	"strings"
)

var (
	// firstFence matches a line that begins with a fence, which may be within a list or a quotation. It captures the fence and
	// the rest of the line.
	firstFence = regexp.MustCompile("^[\\s>]*(?:[-*] |\\d+\\. )?\\s*(```+|~~~+)(.*)")
	// lastFence matches a fence at the end of a line of text, and captures the same. Markdown has no such fence, but models write it.
	lastFence = regexp.MustCompile("(```+)(\\w*)\\s*$")
	// language matches what follows a fence that can only open a block, and not a sentence that follows a block.
	language  = regexp.MustCompile(`^([a-z]| ?[\w+#-]+\s*$)`)
	listItem  = regexp.MustCompile(`^\s*([-*+]|\d+[.)]) `)
	backticks = regexp.MustCompile("`+")
)

// fenceOf returns the fence of a line, or "" if it has none, and the text after that.
func fenceOf(line string, inBlock bool) (fence, rest string) {
	if found := firstFence.FindStringSubmatch(line); found != nil {
		if isInline := strings.Contains(found[2], found[1]); isInline {
			return "", ""
		}
		return found[1], found[2]
	}
	found := lastFence.FindStringSubmatch(line)
	if found == nil || openSpan(strings.TrimSuffix(line, found[0])) != "" {
		return "", ""
	}
	// Without a language or a colon, a sentence may only mention a fence.
	if inBlock || found[2] != "" || strings.Contains(line, ":") {
		return found[1], found[2]
	}
	return "", ""
}

// openBlocks lists the fences of the blocks of code that are open, the outermost first.
type openBlocks []string

// after returns the blocks that are open after a further line. Models nest blocks without a longer outer fence, so a fence
// that names a language opens one even within another.
func (open openBlocks) after(line string) openBlocks {
	fence, rest := fenceOf(line, len(open) > 0)
	switch {
	case fence == "", len(open) > 0 && !strings.HasPrefix(fence, open[len(open)-1]):
		return open
	case len(open) == 0 || language.MatchString(rest):
		return append(open, fence)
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

// withoutBlocks returns a text without its fences and the lines between them. A last line that has not ended is kept.
func withoutBlocks(text string) string {
	var kept strings.Builder
	var open openBlocks
	for line := range strings.Lines(text) {
		wasInBlock := len(open) > 0
		fence, rest := fenceOf(line, wasInBlock)
		open = open.after(line)
		switch {
		case wasInBlock && len(open) == 0:
			kept.WriteString(line[strings.LastIndex(line, fence+rest)+len(fence):])
		case len(open) == 0 || !strings.HasSuffix(line, "\n"):
			kept.WriteString(line)
		case !wasInBlock:
			kept.WriteString(strings.Replace(line, fence, "", 1))
		}
	}
	return kept.String()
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

// spanOpenAfter is like openSpan, for a text that ends in no block. A fence that has closed one on its last line opens nothing.
func spanOpenAfter(text string) string {
	at := strings.LastIndex(text, "\n") + 1
	if len(blocksOpenAfter(text[:at])) == 0 {
		return openSpan(text)
	}
	_, rest := fenceOf(text[at:], true)
	return openSpan(rest)
}

// shareABlock reports whether a block begins in one text and ends in the next, however the first one's fences have been counted.
// It does if a fence of the second would otherwise open a block that never ends, unless a limit has cut that block short.
func shareABlock(before, after string, cutShort bool) bool {
	mayBeCutBlock := cutShort && !strings.HasPrefix(trimLeft(after), "```")
	open := blocksOpenAfter(after)
	return len(open) > 0 && strings.Contains(before, open[0][:len("```")]) && !mayBeCutBlock
}

// endsInIndentedCode reports whether a text ends in a block that has no fences, which is indented lines after a blank one.
// Within a list, that indentation counts from the item's text.
func endsInIndentedCode(text string) (inCode bool) {
	const indentation = "    "
	// margins has the column of the text of each item that is open, the outermost first.
	margins := []int{0}
	followsBlank := false
	lines := strings.Split(strings.ReplaceAll(text, "\t", indentation), "\n")
	for i, line := range lines {
		if trimLeft(line) == "" && i < len(lines)-1 {
			followsBlank = true
			continue
		}
		column := len(line) - len(strings.TrimLeft(line, " "))
		margins = slices.DeleteFunc(margins, func(margin int) bool { return margin > column })
		inCode = (inCode || followsBlank) && column >= margins[len(margins)-1]+len(indentation)
		if item := listItem.FindString(line); item != "" && !inCode {
			margins = append(margins, len(item))
		}
		followsBlank = false
	}
	return inCode
}
