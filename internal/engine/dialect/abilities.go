package dialect

import "github.com/kestrel-commons/kestrel/internal/model/gguf"

// CallsTools reports whether a request may offer the model tools.
func (t *Template) CallsTools() bool { return !t.foreignCalls }

// Reasons reports whether the model reasons before it answers, in a markup that Kestrel can read.
func (t *Template) Reasons() bool { return t.reasons }

// SpecialTokensIn returns the tokens that a header marks as special.
func SpecialTokensIn(metadata gguf.Metadata) (special []Token) {
	const control, userDefined = 3, 4
	texts, _ := metadata.Value("tokenizer.ggml.tokens").([]string)
	types, _ := metadata.Value("tokenizer.ggml.token_type").([]int32)
	for id, kind := range types[:min(len(types), len(texts))] {
		if kind == control || kind == userDefined {
			special = append(special, Token{ID: id, Text: texts[id], Special: true, Control: kind == control})
		}
	}
	return special
}
