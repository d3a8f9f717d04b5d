package jinja

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
)

var (
	lineBreak  = regexp.MustCompile(`\r\n|[\n\v\f\r\x1c-\x1e\x{85}\x{2028}\x{2029}]`)
	casedWord  = regexp.MustCompile(`[\p{Lu}\p{Ll}\p{Lt}]+`)
	spacedWord = regexp.MustCompile(`[^-\s\pZ({\[<]+`)
	plainWord  = regexp.MustCompile(`[\pL\pN_]+`)
)

func upper(text string) string { return cases.Upper(language.Und).String(text) }
func lower(text string) string { return cases.Lower(language.Und).String(text) }

func capitalized(text string) string {
	_, size := utf8.DecodeRuneInString(text)
	return cases.Title(language.Und).String(text[:size]) + lower(text[size:])
}

func reversed(text string) string {
	characters := []rune(text)
	slices.Reverse(characters)
	return string(characters)
}

func splitLines(text string) []string {
	lines := lineBreak.Split(text, maxItems+2)
	if last := len(lines) - 1; lines[last] == "" {
		return lines[:last]
	}
	return lines
}

func (c call) stringMethod(text string) any {
	c.step(text)
	switch c.name {
	case "strip", "lstrip", "rstrip":
		return c.strip(text)
	case "split", "rsplit":
		return List(anyOf(c.split(text))...)
	case "partition", "rpartition":
		return c.partition(text)
	case "find", "rfind", "index", "rindex":
		return c.find(text)
	case "startswith":
		return c.hasAffix(text, strings.HasPrefix)
	case "endswith":
		return c.hasAffix(text, strings.HasSuffix)
	case "removeprefix":
		return strings.TrimPrefix(text, as[string](c.only()))
	case "removesuffix":
		return strings.TrimSuffix(text, as[string](c.only()))
	case "count":
		return strings.Count(text, as[string](c.only()))
	case "replace":
		return c.replace(text)
	case "join":
		return c.join(itemsOf(c.only()), text)
	case "format":
		return c.format(text)
	}
	c.bind()
	isAll := func(has func(rune) bool) bool { return text != "" && strings.TrimFunc(text, has) == "" }
	switch c.name {
	case "upper":
		return upper(text)
	case "lower":
		return lower(text)
	case "capitalize":
		return capitalized(text)
	case "title":
		return casedWord.ReplaceAllStringFunc(text, capitalized)
	case "splitlines":
		return List(anyOf(splitLines(text))...)
	case "isdigit":
		return isAll(unicode.IsDigit)
	case "isalpha":
		return isAll(unicode.IsLetter)
	case "isalnum":
		return isAll(func(r rune) bool { return unicode.In(r, unicode.L, unicode.N) })
	case "isspace":
		return isAll(IsSpace)
	case "islower":
		return strings.ContainsFunc(text, unicode.IsLower) && !strings.ContainsFunc(text, unicode.IsUpper)
	case "isupper":
		return strings.ContainsFunc(text, unicode.IsUpper) && !strings.ContainsFunc(text, unicode.IsLower)
	}
	panic(c.unsupported())
}

func (c call) strip(text string) string {
	isStripped := IsSpace
	if characters := c.bind("chars", nil)[0]; characters != nil {
		isStripped = func(r rune) bool {
			c.step(characters)
			return strings.ContainsRune(as[string](characters), r)
		}
	}
	if c.name != "rstrip" {
		text = strings.TrimLeftFunc(text, isStripped)
	}
	if c.name != "lstrip" {
		text = strings.TrimRightFunc(text, isStripped)
	}
	return text
}

func (c call) split(text string) (parts []string) {
	a := c.bind("sep", nil, "maxsplit", -1)
	maxSplits := asInt(a[1])
	if maxSplits < 0 || maxSplits > maxItems {
		maxSplits = maxItems
	}
	// To split from the right is to split the reversed text.
	turned := func(text string) string { return text }
	if c.name == "rsplit" {
		turned = reversed
		defer func() { slices.Reverse(parts) }()
	}
	switch a[0] {
	case "":
		panic(failf("it splits a text at an empty separator"))
	case nil:
		parts = splitWords(turned(text), maxSplits)
	default:
		separator := turned(as[string](a[0]))
		text = turned(text)
		parts = strings.SplitN(text, separator, min(maxSplits, strings.Count(text, separator))+1)
	}
	for i, part := range parts {
		parts[i] = turned(part)
	}
	return parts
}

func splitWords(text string, maxSplits int) (words []string) {
	for {
		if text = strings.TrimLeftFunc(text, IsSpace); text == "" {
			return words
		}
		end := strings.IndexFunc(text, IsSpace)
		if end < 0 || len(words) == maxSplits {
			return append(words, text)
		}
		words = append(words, text[:end])
		text = text[end:]
	}
}

// search returns the offset of a part in a text, or -1. It looks from the right for a method whose name begins with r.
func (c call) search(text, part string) int {
	if c.name[0] == 'r' {
		return strings.LastIndex(text, part)
	}
	return strings.Index(text, part)
}

func (c call) partition(text string) tuple {
	separator := as[string](c.only())
	switch at := c.search(text, separator); {
	case at >= 0:
		return tuple{text[:at], separator, text[at+len(separator):]}
	case c.name == "rpartition":
		return tuple{"", "", text}
	}
	return tuple{text, "", ""}
}

func (c call) find(text string) int {
	a := c.bind("", required{}, "", 0, "", nil)
	characters := []rune(text)
	within := string(sliced(characters, a[1], a[2], nil))
	beginsPastTheEnd := a[1] != nil && asInt(a[1]) > len(characters)
	if at := c.search(within, as[string](a[0])); at >= 0 && !beginsPastTheEnd {
		return position(a[1], 0, len(characters), 0) + utf8.RuneCountInString(within[:at])
	}
	if strings.HasSuffix(c.name, "index") {
		panic(failf("it looks for a part that the text does not have"))
	}
	return -1
}

func (c call) hasAffix(text string, has func(text, affix string) bool) bool {
	affixes, ok := sequence(c.only())
	if !ok {
		affixes = []any{c.only()}
	}
	return slices.ContainsFunc(affixes, func(affix any) bool {
		c.step(affix)
		return has(text, as[string](affix))
	})
}

func (c call) replace(text string) string {
	a := c.bind("old", required{}, "new", required{}, "count", nil)
	old := c.str(a[0])
	replacement := c.str(a[1])
	count := strings.Count(text, old)
	if a[2] != nil && asInt(a[2]) >= 0 {
		count = min(count, asInt(a[2]))
	}
	checkBytes(count, len(replacement))
	replaced := strings.Replace(text, old, replacement, count)
	if replacement == "" && count > 0 && c.Rejoined != nil {
		return c.Rejoined(text, replaced)
	}
	return replaced
}

func (r *run) join(items []any, separator string) string {
	var out writer
	for i, item := range items {
		if i > 0 {
			out.add(separator)
		}
		out.add(r.str(item))
	}
	return out.String()
}

// indentation returns a string as it is, or a number of spaces.
func (r *run) indentation(width any) string {
	if text, ok := width.(string); ok {
		return text
	}
	return as[string](r.operate("*", " ", width))
}

func (c call) indent(text string) string {
	a := c.bind("width", 4, "first", false, "blank", false)
	indentation := c.indentation(a[0])
	var out writer
	for i, line := range splitLines(text + "\n") {
		isIndented := isTrue(a[1])
		if i > 0 {
			checkItems(i, 1)
			out.add("\n")
			isIndented = line != "" || isTrue(a[2])
		}
		if isIndented {
			out.add(indentation)
		}
		out.add(line)
	}
	return out.String()
}
