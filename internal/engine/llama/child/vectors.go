//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

// This file computes embeddings and the scores of a reranker. Each text has passes of its own, so its vector never depends on
// the others in its request. See journal/dense-models-and-embeddings.md.

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// spareTokens is how many of the last tokens of a text's beginning may differ from those of the whole text.
const spareTokens = 64

// planVectors adjusts the plan of a model that computes vectors. Only one that reads from left to right, and keeps its last
// token's state, can take a text in several batches.
func (m *model) planVectors() {
	arch, _ := m.metadata.String(gguf.KeyArchitecture)
	usesLast := m.pooling == gguf.LastPooling || m.pooling == gguf.RankPooling
	trained, _ := m.metadata.Int(arch + ".context_length")
	m.contextTokens = vectorsContext(m.contextTokens, int(trained), m.Settings)
	m.batchTokens = m.contextTokens
	if isCausal(m.metadata) && usesLast {
		m.batchTokens = min(smallBatchTokens, m.contextTokens)
	}
}

// vectorsContext returns the context of a model that embeds or reranks, given the one that a model for chats would get.
func vectorsContext(forChats, trained int, settings ipc.Settings) int {
	tokens := cmp.Or(settings.ContextTokens, min(forChats, minContextTokens))
	if trained > 0 {
		// Such a model may have a table of positions, and llama.cpp aborts beyond its end.
		return min(tokens, trained)
	}
	return tokens
}

// vectors sends the parent a vector for each of the texts.
func (m *model) vectors(texts engine.Texts, p *parent) (done ipc.Done, err error) {
	// All are tokenized first, so that one which is too long fails the request at once.
	inputs, err := aside(p, bounds{time: prepareTime}, func(interrupted func() error) ([][]token, error) { return m.inputsOf(texts, interrupted) })
	if err != nil {
		return done, err
	}
	s, err := m.takeSlot(p.command.Done())
	if err != nil {
		return done, err
	}
	defer s.release()
	for _, input := range inputs {
		values, err := s.vectorOf(input)
		if err != nil {
			return done, err
		}
		done.Result.PromptTokens += len(input)
		p.emit([]engine.Piece{{Vector: &engine.Vector{Values: values}}})
	}
	return done, nil
}

func (s *slot) vectorOf(input []token) ([]float32, error) {
	if len(input) > s.batchTokens && s.memory(s.context) == 0 {
		return nil, engine.Refuse("a text is too long: this model reads at most %d tokens at a time, counting any query; divide it", s.batchTokens)
	}
	s.kv.forget()
	for part := range slices.Chunk(input, s.batchTokens) {
		s.yield()
		if s.cancelled() {
			return nil, errCancelled
		}
		if err := s.evaluate(part); err != nil {
			return nil, err
		}
	}
	first := s.pooled(s.context, 0)
	if first == nil {
		return nil, s.failure("compute a text's vector")
	}
	width := s.outputWidth(s.handle)
	if s.pooling == gguf.RankPooling {
		width = 1
	}
	values := slices.Clone(unsafe.Slice(first, width))
	if slices.ContainsFunc(values, func(v float32) bool { return math.IsNaN(float64(v)) || math.IsInf(float64(v), 0) }) {
		return nil, ipc.ErrNotNumbers
	}
	return values, nil
}

// inputsOf returns the tokens that the model reads for each of the texts.
func (m *model) inputsOf(texts engine.Texts, interrupted func() error) (inputs [][]token, _ error) {
	for i, text := range texts.Inputs {
		before, body, after, err := m.frame(texts.Query, text, interrupted)
		if err != nil {
			return nil, err
		}
		room := m.contextTokens - len(before) - len(after)
		if len(body) > room && (!texts.Truncate || room <= 0) {
			return nil, engine.Refuse("the text at index %d is too long: this model reads at most %d tokens at a time, counting any query; divide it", i, m.contextTokens)
		}
		input := slices.Concat(before, body[:min(len(body), room)], after)
		if len(input) == 0 {
			return nil, engine.Refuse("the text at index %d is empty", i)
		}
		inputs = append(inputs, input)
	}
	return inputs, nil
}

// frame returns the tokens of a text, and those that the model wants around them, which include any query.
func (m *model) frame(query, text string, interrupted func() error) (before, body, after []token, err error) {
	v := m.words
	if template, ok := m.metadata.String("tokenizer.chat_template.rerank"); ok && query != "" {
		body, err = m.beginningOf(m.template.RankingPrompt(template, query, text), v.split, interrupted)
		return nil, body, nil, err
	}
	// Some clients end a text to embed with a control token on purpose. Neither a query nor a document may spell one.
	split := v.splitWhole
	if query != "" {
		split = v.splitPlain
	}
	if m.wantsBOS(v.handle) {
		before = []token{m.bos(v.handle)}
	}
	// llama.cpp says what ends a text only by tokenizing one.
	around := sized(2, func(out []token) int32 { return m.tokenize(v.handle, "", 0, &out[0], int32(len(out)), true, false) })
	after = around[min(len(before), len(around)):]
	if query != "" {
		asked, err := m.beginningOf(query, split, interrupted)
		if err != nil {
			return nil, nil, nil, err
		}
		before = slices.Concat(before, asked, m.separator())
	}
	body, err = m.beginningOf(text, split, interrupted)
	return before, body, after, err
}

// separator returns the tokens that a reranker wants between a query and a text.
func (m *model) separator() (tokens []token) {
	vocab := m.words.handle
	if end := m.eos(vocab); m.wantsEOS(vocab) {
		if end < 0 {
			end = m.sep(vocab)
		}
		tokens = append(tokens, end)
	}
	if m.wantsSEP(vocab) {
		tokens = append(tokens, m.sep(vocab))
	}
	return tokens
}

// A splitter is one of the ways in which a vocabulary tokenizes a text.
type splitter func(text string, interrupted func() error) ([]token, error)

// beginningOf returns the tokens of a text, or else more of its first ones than the context holds. It reads little more than it must.
func (m *model) beginningOf(text string, split splitter, interrupted func() error) ([]token, error) {
	for bytes := countedPartBytes; ; bytes *= 2 {
		part := text[:runeStart(text, bytes)]
		tokens, err := m.splitUnaccented(part, split, interrupted)
		if err != nil || len(part) == len(text) || len(tokens) > m.contextTokens+spareTokens {
			return tokens, err
		}
	}
}
