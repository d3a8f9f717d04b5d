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
	// Some templates write the first token themselves, and some leave it to us.
	if bos := v.lib.bos(v.handle); v.lib.wantsBOS(v.handle) && (len(tokens) == 0 || tokens[0] != bos) {
		tokens = slices.Insert(tokens, 0, bos)
	}
	return tokens
}

// text returns a token's bytes, which need not be whole characters.
func (v vocabulary) text(t token) string {
	if t < 0 {
		return "" // the model has no such token
	}
	return string(sized(32, func(out []byte) int32 { return v.lib.tokenToPiece(v.handle, t, &out[0], int32(len(out)), 0, true) }))
}

func (v vocabulary) isControl(t token) bool { return v.lib.isControl(v.handle, t) }

func (v vocabulary) endsReply(t token) bool { return v.lib.endsReply(v.handle, t) }

// sized calls a function that returns how much of out it filled, or minus the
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
