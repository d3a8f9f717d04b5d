package llama

import "github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"

// NewStock is like NewFile, but leaves llama.cpp all of its defaults for loading.
func NewStock(cfg Config, path string) *Engine {
	return newEngine(cfg, ipc.Load{File: path, Stock: true}, feeder{})
}
