package llamatest

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// script returns the tokens that the model says.
func (m Model) script() []string {
	if m.Says == "" {
		return nil
	}
	return strings.Split(m.Says, "¦")
}

// extraTokens returns those that the vocabulary has for the script's sake.
func (m Model) extraTokens() []string {
	if slices.Contains(m.script(), "<|end|>") {
		// Without these, llama.cpp would take <|end|> for the end of the whole reply.
		return append(m.script(), "<|return|>", "<|call|>")
	}
	return m.script()
}

// recite changes a tensor so that the model says its script. No layer then adds anything to
// a token's embedding, and each embedding selects the token that comes next: the first of
// the script after any token outside it, and the end of the reply after the last.
func (m Model) recite(data []byte, t gguf.Tensor) {
	const endToken = 2
	steps := len(m.script())
	set := func(token, column int) {
		at := token*int(t.Dims[0]) + column
		if t.Type == gguf.F16 {
			binary.LittleEndian.PutUint16(data[2*at:], 0x3c00) // 1
		} else {
			binary.LittleEndian.PutUint32(data[4*at:], 0x41200000) // 10
		}
	}
	switch {
	case t.Name == "token_embd.weight":
		clear(data)
		for token := range plainTokens + steps {
			set(token, max(token-plainTokens+1, 0))
		}
	case t.Name == "output.weight":
		clear(data)
		for step := range steps {
			set(plainTokens+step, step)
		}
		set(endToken, steps)
	case slices.ContainsFunc([]string{"attn_output", "ssm_out", "ffn_down"}, func(s string) bool { return strings.Contains(t.Name, s) }):
		clear(data)
	}
}
