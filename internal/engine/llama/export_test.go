package llama

import (
	"context"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
)

// ChatInFull is like Chat, but returns the logits of this very chat too.
func (e *Engine) ChatInFull(ctx context.Context, req engine.Request, emit func(engine.Piece) error) (ipc.Done, error) {
	return e.chat(ctx, req, emit)
}

// NewStock is like NewFile, but loads the model with all of llama.cpp's defaults, including the
// repacking of weights.
func NewStock(cfg Config, path string) *Engine {
	return newEngine(cfg, ipc.Load{File: path, Stock: true}, feeder{})
}

// PlanFor makes the engine plan as if the machine had ramBytes of RAM.
func (e *Engine) PlanFor(ramBytes int64) { e.load.RAMBytes = ramBytes }

// StallAfter makes the child process end itself after that many heartbeats with no progress.
func (e *Engine) StallAfter(heartbeats int64) { e.load.StallHeartbeats = heartbeats }

// WantSpareOnGPU makes the engine take the GPU for full, unless it has that many bytes to spare.
func (e *Engine) WantSpareOnGPU(bytes int64) { e.load.GPUSpareBytes = engine.Given(bytes) }

// AwaitIdle waits until the work that follows a turn is over.
func (e *Engine) AwaitIdle() { e.afterTurn.Load().Wait() }

// TrustGPU says whether engines use a GPU without checking it first.
func (c *Config) TrustGPU(trusts bool) { c.trustsGPU = trusts }
