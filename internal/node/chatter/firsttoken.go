package chatter

import (
	"context"
	"slices"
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

type waitKey struct{}

// watchWait follows a chat that runs in the context returned, until end is first called.
func (c *Chatter) watchWait(ctx context.Context, m *manifest.Manifest, req engine.Request) (_ context.Context, end func()) {
	w := estimate.NewWait(m.Layout, func(i int) int64 {
		slice := m.Slice(i)
		if c.cfg.Store.SiblingHas(slice.Hash) {
			return 0
		}
		return int64(max(slice.Bytes-c.cfg.Store.Have(slice.Hash).Len()*slice.ChunkBytes, 0))
	}, expertShare(m, promptTokens(req)))

	c.waits.mu.Lock()
	defer c.waits.mu.Unlock()
	c.waits.list = append(c.waits.list, w)
	return context.WithValue(ctx, waitKey{}, w), sync.OnceFunc(func() {
		c.waits.mu.Lock()
		defer c.waits.mu.Unlock()
		c.waits.list = slices.DeleteFunc(c.waits.list, func(other *estimate.Wait) bool { return other == w })
	})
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
	return estimate.ExpertShare(tokens)
}

// promptTokens guesses how many tokens a prompt has. They cannot be counted, because the tokenizer is part of the
// weights, which may not have been downloaded yet.
func promptTokens(req engine.Request) int {
	const bytesPerToken, tokensPerMessage = 4, 8
	tokens := len(req.Prompt) / bytesPerToken
	for _, message := range req.Messages {
		tokens += tokensPerMessage + len(message.Content)/bytesPerToken
	}
	return tokens
}

// watched tells each chat's Wait what the engine asks for on its behalf.
type watched struct{ engine.Cache }

func (w watched) Acquire(ctx context.Context, indexes []int) (release func(), err error) {
	if wait, ok := ctx.Value(waitKey{}).(*estimate.Wait); ok {
		wait.Ask(indexes, time.Now())
	}
	return w.Cache.Acquire(ctx, indexes)
}
