package llama

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/specimen"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// wandering returns a request whose reply a model with random weights draws from many tokens, so that it keeps picking new experts.
func wandering(prompt string, tokens int) engine.Request {
	const firstByteToken = 3
	req := engine.Request{Prompt: prompt, MaxTokens: tokens, Sampling: engine.Sampling{Temperature: engine.Given(50.0), LogitBias: make(map[int]float64)}}
	for c := '!'; c <= '~'; c++ {
		req.Sampling.LogitBias[firstByteToken+int(c)] = 1e4
	}
	return req
}

// CheckGuard returns an error unless the GPU computes the same logits whether a model's experts are all there, or arrive as a reply
// picks them. A GPU reads an absent expert as zeros, so this fails if the guard against that does not work on it.
func CheckGuard(ctx context.Context, cfg Config) error {
	model, err := newTestModel(specimen.Model{Arch: specimen.Qwen3MoE, Layers: 2, Experts: 64})
	if err != nil {
		return err
	}
	defer model.remove()
	cfg.HashLogits = true
	cfg.ContextTokens = 1024
	logits := func(e *Engine) (manifest.Hash, error) {
		defer e.Close()
		done, err := e.chat(ctx, wandering("a", 60), func(engine.Piece) error { return nil })
		return done.Logits, err
	}
	for _, layers := range []int{2, 1} {
		cfg.GPUExperts = engine.Given(layers)
		want, err := logits(model.whole(cfg))
		if err != nil {
			return err
		}
		got, err := logits(model.paged(cfg))
		if err != nil {
			return err
		}
		if got != want {
			return fmt.Errorf("with the experts of %d of 2 layers on the GPU, a model that is loaded on demand computes other logits than its whole file", layers)
		}
	}
	return nil
}

// Speed is how many tokens a second an engine evaluates of a prompt, and writes of a reply.
type Speed struct{ Prompt, Reply float64 }

// MeasureSpeed times a model of 400 MB, which has four layers like those of Qwen3-30B-A3B, but with a quarter of the experts.
func MeasureSpeed(ctx context.Context, cfg Config) (s Speed, _ error) {
	const promptTokens, replyTokens = 500, 64
	model, err := newTestModel(specimen.Model{Arch: specimen.Qwen3MoE, Quantised: true, Layers: 4, Experts: 32, TopK: 8, Width: 2048, ExpertWidth: 768})
	if err != nil {
		return s, err
	}
	defer model.remove()
	cfg.ContextTokens = 1024
	e := model.paged(cfg)
	defer e.Close()
	// The first round loads the experts, and has the driver compile its kernels.
	for _, text := range []string{"0123456789", "9876543210"} {
		var first, last time.Time
		began := time.Now()
		_, err := e.Chat(ctx, wandering(strings.Repeat(text, promptTokens/len(text)), replyTokens+1), func(engine.Piece) error {
			if last = time.Now(); first.IsZero() {
				first = last
			}
			return nil
		})
		if err != nil {
			return s, err
		}
		s = Speed{Prompt: promptTokens / first.Sub(began).Seconds(), Reply: replyTokens / last.Sub(first).Seconds()}
	}
	return s, nil
}
