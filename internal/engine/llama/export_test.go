package llama

import "github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"

// NewStock is like NewFile, but loads the model with all of llama.cpp's defaults, including the
// repacking of weights.
func NewStock(cfg Config, path string) *Engine {
	return newEngine(cfg, ipc.Load{File: path, Stock: true}, feeder{})
}

// PlanFor makes the engine plan as if the machine had ramBytes of RAM.
func (e *Engine) PlanFor(ramBytes int64) { e.load.RAMBytes = ramBytes }

// StallAfter makes the child process end itself after that many heartbeats with no progress.
func (e *Engine) StallAfter(heartbeats int64) { e.load.StallHeartbeats = heartbeats }
