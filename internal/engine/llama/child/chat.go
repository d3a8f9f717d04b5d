//go:build (linux || darwin) && (amd64 || arm64)

package child

import (
	"math"
	"slices"
	"unsafe"

	"lukechampine.com/blake3"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A prompt is evaluated in batches of these sizes. Each batch is a pass through
// the layers with an ask at each, so they should be few.
const (
	minBatchTokens = 32
	maxBatchTokens = 512
)

func (m *model) chat(req engine.Request, p *parent) (done ipc.Done, err error) {
	prompt, err := m.words.prompt(req.Messages)
	if err != nil {
		return done, err
	}
	limit := m.contextTokens - len(prompt)
	if len(prompt) == 0 {
		return done, engine.Refuse("the prompt is empty")
	}
	if limit <= 0 {
		return done, &engine.TooLongError{PromptTokens: len(prompt), ContextTokens: m.contextTokens}
	}
	if req.MaxTokens > 0 {
		limit = min(limit, req.MaxTokens)
	}
	done.Result.PromptTokens = len(prompt)
	for _, tokens := range m.resume(cut(prompt, m.words.isControl)) {
		if p.cancelled() {
			return done, errCancelled
		}
		if err := m.evaluate(tokens); err != nil {
			return done, err
		}
		m.evaluated = append(m.evaluated, tokens)
	}
	err = m.reply(req, limit, p, &done)
	return done, err
}

// cut divides a prompt into batches, by preference after control tokens, which
// is where messages end.
//
// The last bits of a logit depend on how the tokens before it were batched. Each
// cut depends only on the tokens before it, and only whole batches are ever
// reused, so a reply depends on its conversation and not on earlier chats.
func cut(prompt []token, isControl func(token) bool) (batches [][]token) {
	start := 0
	for i, t := range prompt {
		if n := i + 1 - start; i == len(prompt)-1 || n == maxBatchTokens || (n >= minBatchTokens && isControl(t)) {
			batches, start = append(batches, prompt[start:i+1]), i+1
		}
	}
	return batches
}

// resume keeps the batches that a prompt shares with the last one, and returns
// the others. The final batch is never kept, since its logits are needed.
func (m *model) resume(batches [][]token) [][]token {
	var kept, keptTokens int
	for kept < min(len(m.evaluated), len(batches)-1) && slices.Equal(m.evaluated[kept], batches[kept]) {
		kept, keptTokens = kept+1, keptTokens+len(batches[kept])
	}
	// A recurrent layer cannot go back.
	if kept == 0 || !m.removeTokens(m.memory(m.context), 0, int32(keptTokens), -1) {
		m.forget()
		return batches
	}
	m.evaluated = m.evaluated[:kept]
	return batches[kept:]
}

// reply generates up to limit tokens after an evaluated prompt.
func (m *model) reply(req engine.Request, limit int, p *parent, done *ipc.Done) error {
	sampler := m.newSampler(req)
	defer m.freeSampler(sampler)
	var (
		stopper     = engine.NewStopper(req.Stop)
		digest      = blake3.New(manifest.HashBytes, nil)
		logitsBytes = int(m.vocabSize(m.words.handle)) * 4
		unfinished  string // the first bytes of a character
	)
	defer func() { digest.Sum(done.Logits[:0]) }()
	for {
		_, _ = digest.Write(unsafe.Slice((*byte)(unsafe.Pointer(m.logits(m.context, -1))), logitsBytes))
		next := m.sample(sampler, m.context, -1)
		if m.endsReply(m.words.handle, next) {
			break
		}
		done.Result.ReplyTokens++
		var whole string
		whole, unfinished = engine.WholeRunes(unfinished + string(m.words.text(next, false)))
		text, stopped := stopper.Feed(whole)
		if p.emit(text); stopped {
			return nil
		}
		if done.Result.ReplyTokens == limit {
			done.Result.Finish = engine.FinishLength
			break
		}
		if p.cancelled() {
			return errCancelled
		}
		if err := m.evaluate([]token{next}); err != nil {
			return err
		}
	}
	p.emit(stopper.Rest())
	return nil
}

func (m *model) newSampler(req engine.Request) samplerHandle {
	if req.Sampling.Temperature.Value <= 0 {
		return m.newGreedy()
	}
	chain := m.newChain(true)
	if req.Sampling.TopP.Value > 0 {
		m.addToChain(chain, m.newTopP(float32(req.Sampling.TopP.Value), 1))
	}
	m.addToChain(chain, m.newTemperature(float32(req.Sampling.Temperature.Value)))
	// The largest seed would ask llama.cpp for a random one.
	m.addToChain(chain, m.newDraw(uint32(uint64(req.Sampling.Seed)%math.MaxUint32)))
	return chain
}
