//go:build (linux || darwin) && (amd64 || arm64)

package child

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ardanlabs/jinja"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// chatML is what llama.cpp too assumes of a model that has no chat template.
const chatML = "{% for m in messages %}<|im_start|>{{ m.role }}\n{{ m.content }}<|im_end|>\n{% endfor %}<|im_start|>assistant\n"

// A vocabulary turns conversations into tokens, and tokens into text, in the
// model's own way.
type vocabulary struct {
	lib      *library
	handle   vocabHandle
	template *jinja.Template
}

func newVocabulary(l *library, m modelHandle) (vocabulary, error) {
	template, err := jinja.Compile(cmp.Or(l.chatTemplate(m, nil), chatML))
	if err != nil {
		return vocabulary{}, fmt.Errorf("the model's chat template cannot be read: %w", err)
	}
	return vocabulary{lib: l, handle: l.vocab(m), template: template}, nil
}

// prompt returns the tokens that ask for the conversation's next message.
func (v vocabulary) prompt(conversation []engine.Message) ([]token, error) {
	var messages []any
	for _, m := range conversation {
		messages = append(messages, map[string]any{"role": m.Role, "content": m.Content})
	}
	bos := v.lib.bos(v.handle)
	text, err := v.template.Render(map[string]any{
		"messages":              messages,
		"add_generation_prompt": true,
		"bos_token":             string(v.text(bos, true)),
		"eos_token":             string(v.text(v.lib.eos(v.handle), true)),
	})
	if err != nil {
		return nil, fmt.Errorf("the model's chat template refuses this conversation: %w", err)
	}
	tokens := sized(len(text)+1, func(out []token) int32 {
		return v.lib.tokenize(v.handle, text, int32(len(text)), &out[0], int32(len(out)), false, true)
	})
	// Some templates write the first token themselves, and some leave it to us.
	if v.lib.wantsBOS(v.handle) && (len(tokens) == 0 || tokens[0] != bos) {
		tokens = slices.Insert(tokens, 0, bos)
	}
	return tokens, nil
}

// text returns a token's bytes, which need not be whole characters. Those of
// control tokens are left out unless asked for.
func (v vocabulary) text(t token, control bool) []byte {
	if t < 0 {
		return nil // the model has no such token
	}
	return sized(32, func(out []byte) int32 { return v.lib.tokenToPiece(v.handle, t, &out[0], int32(len(out)), 0, control) })
}

func (v vocabulary) isControl(t token) bool { return v.lib.isControl(v.handle, t) }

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
