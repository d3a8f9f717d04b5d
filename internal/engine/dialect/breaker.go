package dialect

import (
	"iter"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"

	"github.com/kestrel-commons/kestrel/internal/engine/jinja"
)

// Break is put within the text of a special token to keep a tokenizer from finding that token. It must not reach the model, but
// two that follow each other stand for the character itself. It is a code point that Unicode keeps for such uses.
const Break = string(jinja.Mark)

// verbatim returns the prompt that reaches a model as the given text.
func verbatim(text string) string { return strings.ReplaceAll(text, Break, Break+Break) }

// SplitAtBreaks returns the text that a prompt stands for, in parts that no token may span.
func SplitAtBreaks(prompt string) (parts []string) {
	var part strings.Builder
	for {
		before, after, found := strings.Cut(prompt, Break)
		part.WriteString(before)
		if !found {
			return append(parts, part.String())
		}
		var isDoubled bool
		if prompt, isDoubled = strings.CutPrefix(after, Break); isDoubled {
			part.WriteString(Break)
		} else {
			parts = append(parts, part.String())
			part.Reset()
		}
	}
}

// A breaker puts Break wherever a text might come to spell one of some tokens, once a template has changed its case, trimmed it, or
// put it beside another. Most of those breaks turn out to be needless, and onlyNeeded takes them out again.
type breaker struct {
	exact map[string]bool
	// tokens has the tokens in folded case. heads and tails have their shorter beginnings and ends, and middles has each one
	// without its first and last character, and without the slash of a closing tag.
	tokens, heads, tails, middles map[string]bool
	// joined has all of the folded tokens, with a zero byte after each.
	joined   string
	maxBytes int
	// mayBegin says which bytes a token can begin with.
	mayBegin [256]bool
}

func newBreaker(tokens []string) *breaker {
	set := func() map[string]bool { return make(map[string]bool) }
	b := &breaker{exact: set(), tokens: set(), heads: set(), tails: set(), middles: set()}
	var joined strings.Builder
	for _, exact := range tokens {
		if utf8.RuneCountInString(exact) < 2 {
			continue
		}
		token := folded(exact)
		b.exact[exact] = true
		b.tokens[token] = true
		b.maxBytes = max(b.maxBytes, len(token), len(exact))
		joined.WriteString(token + "\x00")
		for _, form := range []string{exact, token, strings.ToUpper(token)} {
			b.mayBegin[form[0]] = true
		}
		characters := []rune(token)
		middle := string(characters[1 : len(characters)-1])
		b.middles[middle] = true
		b.middles[strings.TrimPrefix(middle, "/")] = true
		for at := range token {
			if at > 0 {
				b.heads[token[:at]] = true
				b.tails[token[at:]] = true
			}
		}
	}
	b.joined = joined.String()
	return b
}

// expectBars makes atEdges break the plain word of a token such as <|word|> too. Only a template that supplies the bars needs that.
func (b *breaker) expectBars() {
	for token := range b.tokens {
		b.middles[strings.Trim(token, "<|｜/>")] = true
	}
}

// folded returns the same text for all that a change of case can turn into each other.
func folded(text string) string {
	isCasedBeyondASCII := func(r rune) bool { return r >= utf8.RuneSelf && (unicode.IsLower(r) || unicode.IsUpper(r)) }
	if strings.ContainsFunc(text, isCasedBeyondASCII) {
		return cases.Fold().String(strings.ToUpper(text))
	}
	return strings.ToLower(text)
}

// spellings yields each beginning of a text that spells a token, in any case.
func (b *breaker) spellings(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for end := 0; end < len(text) && b.mayBegin[text[0]]; {
			_, size := utf8.DecodeRuneInString(text[end:])
			end += size
			beginning := folded(text[:end])
			if (b.tokens[beginning] && !yield(text[:end])) || !b.heads[beginning] {
				return
			}
		}
	}
}

// within puts Break after the first character of each token in a text.
func (b *breaker) within(text string) string {
	var broken strings.Builder
	done := 0
	for at := range text {
		for range b.spellings(text[at:]) {
			_, size := utf8.DecodeRuneInString(text[at:])
			broken.WriteString(text[done : at+size])
			broken.WriteString(Break)
			done = at + size
			break
		}
	}
	return broken.String() + text[done:]
}

// atEdges breaks the tokens that a text could form with its neighbours, even if the template trims it. Break never comes first,
// where it could follow another text's. Plain words are left whole, since templates compare them, unless brackets alone make one a token.
func (b *breaker) atEdges(text string) string {
	hasSign := func(part string) bool {
		return strings.ContainsFunc(part, func(r rune) bool { return r != '_' && !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	}
	start := len(text) - len(strings.TrimLeftFunc(text, jinja.IsSpace))
	body := strings.TrimRightFunc(text[start:], jinja.IsSpace)
	if body == "" {
		return text
	}
	var mayContinue, mayBegin bool
	for n := 1; n <= min(len(body), b.maxBytes); n++ {
		first := folded(body[:n])
		last := folded(body[len(body)-n:])
		isMiddle := n == len(body) && (b.middles[first] || (hasSign(first) && strings.Contains(b.joined, first)))
		// One character ends a token only after a text that has all the rest, and is broken itself.
		isTail := b.tails[first] && hasSign(first) && utf8.RuneCountInString(first) > 1
		mayContinue = mayContinue || isMiddle || isTail
		mayBegin = mayBegin || (b.heads[last] && hasSign(last))
	}
	_, size := utf8.DecodeRuneInString(body)
	if end := start + len(body); mayBegin && size < len(body) {
		text = text[:end] + Break + text[end:]
	}
	if mayContinue {
		text = text[:start+size] + Break + text[start+size:]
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

// onlyNeeded returns a finished prompt without the breaks that are within no token, so that other text is tokenized as usual.
func (b *breaker) onlyNeeded(prompt string) string {
	parts := SplitAtBreaks(prompt)
	whole := strings.Join(parts, "")
	var kept strings.Builder
	at := 0
	for _, part := range parts {
		if b.spans(whole, at) {
			kept.WriteString(Break)
		}
		kept.WriteString(verbatim(part))
		at += len(part)
	}
	return kept.String()
}

// spans reports whether a token in a text begins before an offset, and ends after it.
func (b *breaker) spans(text string, at int) bool {
	for start := at - 1; start >= max(at-b.maxBytes, 0); start-- {
		for spelling := range b.spellings(text[start:]) {
			if b.exact[spelling] && start+len(spelling) > at {
				return true
			}
		}
	}
	return false
}
