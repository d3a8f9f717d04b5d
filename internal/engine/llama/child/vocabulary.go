//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"slices"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/kestrel-commons/kestrel/internal/engine/dialect"
)

// countedPartBytes is the size of the parts in which a long text is measured.
const countedPartBytes = 8 << 10

// A vocabulary turns text into a model's tokens, and back.
type vocabulary struct {
	lib    *library
	handle vocabHandle
	size   int
}

func newVocabulary(l *library, m modelHandle) vocabulary {
	return vocabulary{lib: l, handle: l.vocab(m), size: int(l.vocabSize(l.vocab(m)))}
}

func (v vocabulary) specialTokens() (special []dialect.Token) {
	for t := range token(v.size) {
		if v.isSpecial(t) {
			special = append(special, v.describe(t))
		}
	}
	return special
}

func (v vocabulary) isSpecial(t token) bool {
	return v.lib.attributes(v.handle, t)&(tokenUnknown|tokenControl|tokenUserDefined) != 0
}

func (v vocabulary) describe(t token) dialect.Token {
	return dialect.Token{ID: int(t), Text: v.text(t), Special: v.isSpecial(t), Control: v.isControl(t)}
}

// split returns the tokens of a text, without those of any dialect.Break in it.
func (v vocabulary) split(text string) []token {
	tokens := sized(len(text)+1, func(out []token) int32 {
		return v.lib.tokenize(v.handle, text, int32(len(text)), &out[0], int32(len(out)), false, true)
	})
	if !strings.Contains(text, dialect.Break) {
		return tokens
	}
	var kept []token
	for len(tokens) > 0 {
		if n := v.spell(dialect.Break, tokens); n > 0 {
			tokens = tokens[n:]
			continue
		}
		kept = append(kept, tokens[0])
		tokens = tokens[1:]
	}
	return kept
}

// spell returns how many tokens at the start of a list spell exactly the text, or zero if they do not.
func (v vocabulary) spell(text string, tokens []token) int {
	for i, t := range tokens {
		rest, _ := strings.CutPrefix(text, v.text(t))
		switch rest {
		case text:
			return 0
		case "":
			return i + 1
		}
		text = rest
	}
	return 0
}

// exceeds reports whether a text surely has more than maxTokens, and if so about how many. llama.cpp can take
// minutes over a text that is far too long, since its time grows with the square of the length. So this counts
// short parts, and only until the answer is clear.
func (v vocabulary) exceeds(text string, maxTokens int) (estimate int, exceeds bool) {
	// A cut between two parts can add a few tokens.
	enough := maxTokens + maxTokens/4
	count := 0
	for end := 0; len(text) > max(countedPartBytes, enough) && end < len(text); {
		start := end
		end = min(start+countedPartBytes, len(text))
		for n := 1; n < utf8.UTFMax && end < len(text) && !utf8.RuneStart(text[end]); n++ {
			end++
		}
		if count += len(v.split(text[start:end])); count > enough {
			return count * len(text) / end, true
		}
	}
	return 0, false
}

func (v vocabulary) tokenize(text string) []token {
	tokens := v.split(text)
	// Add the beginning-of-sequence token if the model wants one, unless the chat template has
	// already written it.
	bos := v.lib.bos(v.handle)
	hasBOS := len(tokens) > 0 && tokens[0] == bos
	if v.lib.wantsBOS(v.handle) && !hasBOS {
		tokens = slices.Insert(tokens, 0, bos)
	}
	return tokens
}

// text returns a token's bytes, which need not be whole characters.
func (v vocabulary) text(t token) string {
	if t < 0 {
		// llama.cpp gives a negative number for a special token that the model does not have.
		return ""
	}
	return string(sized(32, func(out []byte) int32 { return v.lib.tokenToPiece(v.handle, t, &out[0], int32(len(out)), 0, true) }))
}

// forbidden lists the tokens that the model's file says must never be chosen. llama.cpp leaves that to its caller.
func (v vocabulary) forbidden() []token {
	var count int32
	first := v.lib.forbiddenTokens(v.handle, &count)
	return unsafe.Slice(first, count)
}

func (v vocabulary) isControl(t token) bool { return v.lib.isControl(v.handle, t) }

func (v vocabulary) endsReply(t token) bool { return v.lib.endsReply(v.handle, t) }

// sized calls fill with a buffer of the guessed length, and again with a larger one if that was too
// small. As in llama.cpp's API, fill returns the number of elements written, or the negative of the
// length that it needs.
func sized[T any](guess int, fill func(out []T) int32) []T {
	out := make([]T, guess)
	n := fill(out)
	if n < 0 {
		out = make([]T, -n)
		n = fill(out)
	}
	return out[:n]
}
