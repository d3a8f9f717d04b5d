//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"unsafe"

	"github.com/kestrel-commons/kestrel/internal/engine/dialect"
)

// A vocabulary turns text into a model's tokens, and back.
type vocabulary struct {
	lib    *library
	handle vocabHandle
	size   int
	// maxLetters is what model.maxLetters returns.
	maxLetters int
}

func newVocabulary(l *library, m modelHandle) vocabulary {
	return vocabulary{lib: l, handle: l.vocab(m), size: int(l.vocabSize(l.vocab(m)))}
}

// namedTokens returns the texts of the tokens that a chat template knows by name. As in Hugging Face's transformers library, a token that
// the model lacks is left undefined.
func (m *model) namedTokens() map[string]string {
	named := map[string]string{"bos_token": m.words.text(m.bos(m.words.handle)), "eos_token": m.words.text(m.eos(m.words.handle))}
	for name, key := range map[string]string{"unk_token": "unknown", "pad_token": "padding", "sep_token": "seperator", "cls_token": "cls", "mask_token": "mask"} {
		if id, ok := m.metadata.Int("tokenizer.ggml." + key + "_token_id"); ok && id >= 0 && id < int64(m.words.size) {
			named[name] = m.words.text(token(id))
		}
	}
	return named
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
