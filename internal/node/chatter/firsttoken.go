package chatter

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/estimate"
)

// waits lists the chats that have not yet produced their first token, oldest first.
type waits struct {
	mu   sync.Mutex
	list []*estimate.Wait
}

// add lists a chat's wait until remove is first called.
func (w *waits) add(wait *estimate.Wait) (remove func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.list = append(w.list, wait)
	return sync.OnceFunc(func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.list = slices.DeleteFunc(w.list, func(other *estimate.Wait) bool { return other == wait })
	})
}

// newWait starts an estimate of how long a request will wait for its first token.
func (d disk) newWait(m *manifest.Manifest, req engine.Request) *estimate.Wait {
	lackingBytes := func(i int) int64 {
		slice := m.Slice(i)
		if d.store.Sibling.Has(slice.Hash) {
			return 0
		}
		return int64(max(slice.Bytes-d.store.Have(slice.Hash).Len()*slice.ChunkBytes, 0))
	}
	return estimate.NewWait(m.Layout, lackingBytes, expertShare(m, PromptTokens(m, req)))
}

// FirstToken estimates the remaining wait of the oldest chat that is waiting for weights before its first token. It
// returns nil if no chat is.
func (c *Chatter) FirstToken() *estimate.FirstToken {
	c.waits.mu.Lock()
	list := slices.Clone(c.waits.list)
	c.waits.mu.Unlock()
	for _, w := range list {
		if f := w.Estimate(time.Now()); f != nil {
			return f
		}
	}
	return nil
}

// expertShare guesses what fraction of a model's experts the given number of tokens will use. A synthetic model can
// route in any way, so the guess for one is a single expert in each layer.
func expertShare(m *manifest.Manifest, tokens int) float64 {
	if m.Engine() == manifest.EngineSynth {
		return 1 / float64(m.Experts())
	}
	return estimate.ExpertShare(tokens, estimate.PicksOf(m.Layout))
}

// PromptTokens guesses how many tokens a prompt has. They cannot be counted, because the tokenizer is part of the
// weights, which may not have been downloaded yet. A synthetic model takes each word for a token.
func PromptTokens(m *manifest.Manifest, req engine.Request) int {
	const bytesPerToken = 4
	tokensPerMessage := 8
	tokensOf := func(text string) int { return len(text) / bytesPerToken }
	if m.Engine() == manifest.EngineSynth {
		tokensPerMessage = 0
		tokensOf = func(text string) int { return strings.Count(text, " ") + 1 }
	}
	tokens := tokensOf(req.Prompt)
	if req.Gap != nil {
		tokens += tokensOf(req.Gap.Suffix)
		for _, file := range req.Gap.Others {
			tokens += tokensOf(file.Text)
		}
	}
	for _, message := range req.Messages {
		tokens += tokensPerMessage + tokensOf(message.Content)
	}
	return tokens
}
