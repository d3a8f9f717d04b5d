package llama

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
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

// errGuardFails means that a GPU has run the check, and has given a wrong result.
var errGuardFails = errors.New("a model that is loaded on demand computes other logits than its whole file")

// CheckGuard returns an error unless the GPU computes the same logits whether a model's experts are all there, or arrive as a reply
// picks them. A GPU reads an absent expert as zeros, so this fails if the guard against that does not work on it. Unless the check
// could not be run, its verdict is saved, and decides whether models use that GPU.
func CheckGuard(ctx context.Context, cfg Config) error {
	gpu, err := compareOnGPU(ctx, cfg)
	if cfg.GPUChecksFile == "" || (err != nil && !errors.Is(err, errGuardFails)) {
		return err
	}
	verdicts := readVerdicts(cfg.GPUChecksFile)
	verdicts[gpu] = err == nil
	raw, _ := json.Marshal(verdicts) // A map of strings always encodes.
	// If the verdict cannot be saved, the next load checks the GPU again.
	_ = durable.Mkdir(filepath.Dir(cfg.GPUChecksFile), 0o700)
	_ = durable.WriteFile(cfg.GPUChecksFile, raw, 0o600)
	return err
}

// readVerdicts returns the saved verdicts. A file that cannot be read has none.
func readVerdicts(path string) map[string]bool {
	var verdicts map[string]bool
	if raw, err := os.ReadFile(path); err != nil || json.Unmarshal(raw, &verdicts) != nil || verdicts == nil {
		return make(map[string]bool)
	}
	return verdicts
}

// checkGPU checks a GPU that has no verdict. Unless it passes, the engine uses the CPU, even if the check could not be run.
func (e *Engine) checkGPU(ctx context.Context, gpu string) error {
	e.cfg.Log.Info("checking the GPU before its first reply", "gpu", gpu)
	err := CheckGuard(ctx, e.cfg)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err != nil {
		e.cfg.Log.Warn("the model runs on the CPU, because the GPU has not passed its check", "gpu", gpu, "err", err)
	}
	e.hasCheckedGPU = true
	e.load.GPUVerdicts.Given = false
	e.load.Settings.CPUOnly = err != nil
	return nil
}

// compareOnGPU runs the check of CheckGuard, and returns the GPU that it ran on.
func compareOnGPU(ctx context.Context, cfg Config) (gpu string, _ error) {
	model, err := newTestModel(specimen.Model{Arch: specimen.Qwen3MoE, Layers: 2, Experts: 64})
	if err != nil {
		return "", err
	}
	defer model.remove()
	cfg.trustsGPU = true
	cfg.HashLogits = true
	cfg.ContextTokens = 1024
	logits := func(e *Engine) (manifest.Hash, error) {
		defer e.Close()
		done, err := e.chat(ctx, wandering("a", 60), func(engine.Piece) error { return nil })
		if err == nil && !e.OnGPU() {
			err = errors.New("even a small model does not fit on the GPU")
		} else if err == nil {
			gpu = e.child.Load().loaded.GPU
		}
		return done.Logits, err
	}
	for _, layers := range []int{2, 1} {
		cfg.GPUExperts = engine.Given(layers)
		want, err := logits(model.whole(cfg))
		if err != nil {
			return gpu, err
		}
		got, err := logits(model.paged(cfg))
		if err != nil {
			return gpu, err
		}
		if got != want {
			return gpu, fmt.Errorf("with the experts of %d of 2 layers on the GPU, %w", layers, errGuardFails)
		}
	}
	return gpu, nil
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
