//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import "slices"

// A vocabulary turns text into a model's tokens, and back.
type vocabulary struct {
	lib    *library
	handle vocabHandle
	size   int
}

func newVocabulary(l *library, m modelHandle) vocabulary {
	return vocabulary{lib: l, handle: l.vocab(m), size: int(l.vocabSize(l.vocab(m)))}
}

func (v vocabulary) tokenize(text string) []token {
	tokens := sized(len(text)+1, func(out []token) int32 {
		return v.lib.tokenize(v.handle, text, int32(len(text)), &out[0], int32(len(out)), false, true)
	})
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
