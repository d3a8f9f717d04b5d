package dialect

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/kestrel-commons/kestrel/internal/engine/jinja"
)

// Break is put within the text of a special token to keep a tokenizer from finding that token. The caller must take its tokens
// out of the prompt, but keep one of each two that follow each other. It is a code point that Unicode keeps for such uses.
const Break = string(jinja.Mark)

// verbatim returns the prompt that reaches a model as the given text.
func verbatim(text string) string { return strings.ReplaceAll(text, Break, Break+Break) }

// A breaker puts Break in every spelling of some tokens, however those overlap.
type breaker struct {
	tokens map[string]bool
	// lengths lists the lengths in bytes of the tokens that begin with each byte.
	lengths [256][]int
	// heads are the beginnings of tokens that the beginning of another token would complete, and tails are the ends
	// that the end of another would. Only tokens that can overlap have any.
	heads, tails []string
}

func newBreaker(tokens []string) *breaker {
	b := &breaker{tokens: make(map[string]bool)}
	beginnings := make(map[string]bool)
	ends := make(map[string]bool)
	for _, token := range tokens {
		if utf8.RuneCountInString(token) < 2 {
			continue
		}
		b.tokens[token] = true
		if !slices.Contains(b.lengths[token[0]], len(token)) {
			b.lengths[token[0]] = append(b.lengths[token[0]], len(token))
		}
		for at := range token {
			beginnings[token[:at]] = true
			ends[token[at:]] = true
		}
	}
	for _, token := range tokens {
		for at := range token {
			if at > 0 && beginnings[token[at:]] {
				b.heads = append(b.heads, token[:at])
			}
		}
	}
	// The tail of a head is a text that tags on both of its sides would complete.
	for _, text := range slices.Concat(tokens, b.heads) {
		for at := range text {
			if at > 0 && ends[text[:at]] {
				b.tails = append(b.tails, text[at:])
			}
		}
	}
	return b
}

// within puts Break after the first character of each token in a text.
func (b *breaker) within(text string) string {
	var broken strings.Builder
	done := 0
	for at := range len(text) {
		rest := text[at:]
		if slices.ContainsFunc(b.lengths[rest[0]], func(n int) bool { return n <= len(rest) && b.tokens[rest[:n]] }) {
			_, size := utf8.DecodeRuneInString(rest)
			broken.WriteString(text[done : at+size])
			broken.WriteString(Break)
			done = at + size
		}
	}
	return broken.String() + text[done:]
}

// besideTags breaks the tokens that a text's start or end would form with a tag beside it, even if the template trims the text.
// Break goes between the text's own characters where it can, since a tokenizer may join it to white space.
func (b *breaker) besideTags(text string) string {
	body := strings.TrimRightFunc(text, jinja.IsSpace)
	for _, head := range b.heads {
		if strings.HasSuffix(body, head) {
			at := len(body)
			if _, size := utf8.DecodeLastRuneInString(head); !slices.Contains(b.heads, head[len(head)-size:]) {
				at -= size
			}
			text = text[:at] + Break + text[at:]
			break
		}
	}
	body = strings.TrimLeftFunc(text, jinja.IsSpace)
	for _, tail := range b.tails {
		if strings.HasPrefix(body, tail) {
			at := len(text) - len(body)
			if _, size := utf8.DecodeRuneInString(tail); !slices.Contains(b.tails, tail[:size]) {
				at += size
			}
			return text[:at] + Break + text[at:]
		}
	}
	return text
}

// rejoined breaks the tokens that a template has put together by deleting parts of a text, as some do with "/no_think".
func (b *breaker) rejoined(before, after string) string {
	if hasRealTokens := b.within(before) != before; hasRealTokens {
		return after
	}
	return b.within(after)
}
