package specimen

import (
	"encoding/binary"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

var (
	controlToken = regexp.MustCompile(`^<[|｜][^<>]*>$`)
	specialToken = regexp.MustCompile(`^(<[^<>]*>|\[/?[A-Z_]+\]|｜DSML｜)$`)
)

// script returns the tokens of the fixed reply in m.Says.
func (m Model) script() []string {
	if m.Says == "" {
		return nil
	}
	return strings.Split(m.Says, "¦")
}

// extraTokens returns the tokens that must be added to the vocabulary for m.Says and m.Tags.
func (m Model) extraTokens() (extra []string) {
	all := slices.Concat(m.script(), m.Tags)
	if slices.Contains(all, "<|end|>") {
		// Add gpt-oss's real end tokens. Without them, llama.cpp would treat <|end|> as the end of
		// the whole reply.
		all = append(all, "<|return|>", "<|call|>")
	}
	for _, text := range all {
		if !slices.Contains(extra, text) {
			extra = append(extra, text)
		}
	}
	return extra
}

// These are the columns of a reciting model's hidden state. The first ones say which token is the current one, and column 0 stands
// for any that is not in the reply. Those from placeColumns on say which of the reply's ordinary tokens came last.
const (
	constantColumn = 127
	placeColumns   = 128
)

// recite changes a tensor so that the model always gives the reply in m.Says. Each token of the reply leads to the next, the last
// leads to the end of the reply, and any other token leads to the first. A tag may come several times, so the first layer attends
// to the latest ordinary token, which says what follows the tag this time. No other layer has any output.
func (m Model) recite(data []byte, t gguf.Tensor) {
	const (
		// RoPE hardly turns these two dimensions of a key.
		rankRow, lengthRow = headWidth/2 - 1, headWidth/2 - 2
		// sharpness makes the attention go to one token alone.
		sharpness = 20
	)
	set := func(row, column int, weight float64) {
		at := row*int(t.Dims[0]) + column
		if t.Type == gguf.F16 {
			binary.LittleEndian.PutUint16(data[2*at:], half(weight))
		} else {
			binary.LittleEndian.PutUint32(data[4*at:], math.Float32bits(float32(weight)))
		}
	}
	setAll := func(weight float64) {
		for column := range int(t.Dims[0]) {
			set(0, column, weight)
		}
	}
	extra := m.extraTokens()
	places := slices.DeleteFunc(m.script(), specialToken.MatchString)
	switch t.Name {
	case "token_embd.weight":
		clear(data)
		for token := range plainTokens + len(extra) {
			set(token, constantColumn, 1)
			if token >= plainTokens && slices.Contains(m.script(), extra[token-plainTokens]) {
				set(token, token-plainTokens+1, 1)
			} else {
				set(token, 0, 1)
			}
		}
	case "blk.0.attn_norm.weight":
		setAll(math.Sqrt(2 / float64(m.Width)))
	case "blk.0.attn_q_norm.weight", "blk.0.attn_k_norm.weight":
		setAll(sharpness)
	case "blk.0.attn_q.weight":
		clear(data)
		set(rankRow, constantColumn, 1)
	case "blk.0.attn_k.weight":
		clear(data)
		for place, text := range places {
			set(rankRow, slices.Index(extra, text)+1, float64(place+1))
			set(lengthRow, slices.Index(extra, text)+1, float64(len(places)))
		}
	case "blk.0.attn_v.weight":
		clear(data)
		for place, text := range places {
			set(place, slices.Index(extra, text)+1, 1)
		}
	case "blk.0.attn_output.weight":
		clear(data)
		for place := range places {
			set(placeColumns+place, place, 1)
		}
	case "output_norm.weight":
		setAll(10)
	case "output.weight":
		clear(data)
		for at, weight := range m.transitions() {
			set(at.token, at.column, weight)
		}
	default:
		if slices.ContainsFunc([]string{"attn_output", "ssm_out", "ffn_down"}, func(s string) bool { return strings.Contains(t.Name, s) }) {
			clear(data)
		}
	}
}

type cell struct{ token, column int }

// transitions returns what each column of the hidden state adds to the logit of each token.
func (m Model) transitions() map[cell]float64 {
	const (
		endToken = 2
		// A token that comes only once settles what follows. Otherwise the current token and the latest ordinary one must agree.
		certain, possible = 4, 1
	)
	script := m.script()
	extra := m.extraTokens()
	tokenAt := func(step int) int {
		if step == len(script) {
			return endToken
		}
		return plainTokens + slices.Index(extra, script[step])
	}
	weights := map[cell]float64{{tokenAt(0), 0}: certain}
	// opening lists the tokens up to the first ordinary one. They are the ones to choose from until there is a place.
	opening := []int{tokenAt(0)}
	place := -1
	for step, text := range script {
		next := tokenAt(step + 1)
		column := slices.Index(extra, text) + 1
		weights[cell{next, column}] = certain
		if slices.Contains(script[:step], text) || slices.Contains(script[step+1:], text) {
			weights[cell{next, column}] = possible
			// The prompt may end with this tag too.
			weights[cell{tokenAt(0), column}] = max(weights[cell{tokenAt(0), column}], possible/2.0)
		}
		if !specialToken.MatchString(text) {
			place++
		}
		if place < 0 {
			opening = append(opening, next)
		} else {
			weights[cell{next, placeColumns + place}] = possible
		}
	}
	for _, token := range opening {
		weights[cell{token, constantColumn}] = possible
		for column := range place + 1 {
			weights[cell{token, placeColumns + column}] -= possible
		}
	}
	return weights
}
