package llamatest

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// script returns the tokens of the fixed reply in m.Says.
func (m Model) script() []string {
	if m.Says == "" {
		return nil
	}
	return strings.Split(m.Says, "¦")
}

// extraTokens returns the tokens that must be added to the vocabulary for the fixed reply in
// m.Says.
func (m Model) extraTokens() []string {
	if slices.Contains(m.script(), "<|end|>") {
		// Add gpt-oss's real end tokens. Without them, llama.cpp would treat <|end|> as the end of
		// the whole reply.
		return append(m.script(), "<|return|>", "<|call|>")
	}
	return m.script()
}

// recite changes a tensor so that the model always gives the reply in m.Says. It zeroes each
// layer's output, so a token's embedding alone decides the next token. Each token of the reply
// leads to the next, the last leads to the end of the reply, and any other token leads to the
// first.
func (m Model) recite(data []byte, t gguf.Tensor) {
	const endToken = 2
	steps := len(m.script())
	set := func(token, column int) {
		at := token*int(t.Dims[0]) + column
		if t.Type == gguf.F16 {
			// These bits are 1 as a 16-bit float.
			binary.LittleEndian.PutUint16(data[2*at:], 0x3c00)
		} else {
			// These bits are 10 as a 32-bit float.
			binary.LittleEndian.PutUint32(data[4*at:], 0x41200000)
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
