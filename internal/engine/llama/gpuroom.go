package llama

import (
	"context"
	"errors"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
)

// ShareGPU has the engine look at the GPU's free memory before it loads the model. If that is too little, it calls unloadOne, which
// reports whether it has unloaded another model. ShareGPU must be called before the first chat.
func (e *Engine) ShareGPU(unloadOne func() bool) {
	e.unloadOne = unloadOne
	e.load.GPUSpareBytes = engine.Given[int64](0)
}

// OnGPU reports whether the model is loaded, and has some of a GPU's memory.
func (e *Engine) OnGPU() bool {
	child := e.child.Load()
	return child.alive() && child.loaded.Device != ipc.TheCPU
}

// startWithRoom is like startChild, but first makes what room it can on the GPU. The plan never shrinks to what is free, since that
// would change the replies.
func (e *Engine) startWithRoom(ctx context.Context, f *feeder) (*process, error) {
	for {
		child, err := e.startChild(ctx, f)
		if !errors.Is(err, ipc.ErrGPUFull) {
			return child, err
		}
		if !e.unloadOne() {
			// Many drivers lend a GPU some of the RAM.
			e.cfg.Log.Warn("the model may be slow, or fail to load; end those, or lower --gpu-experts", "because", err)
			e.load.GPUSpareBytes.Given = false
			defer func() { e.load.GPUSpareBytes.Given = true }()
		}
	}
}
