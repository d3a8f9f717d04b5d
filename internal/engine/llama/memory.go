package llama

import (
	"context"
	"fmt"

	"github.com/shirou/gopsutil/v4/mem"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// checkMemory returns an error if a dense model is larger than the RAM, and no GPU can take a part of it. Every token needs all of
// such a model, so none of it is left on the disk.
func (e *Engine) checkMemory(ctx context.Context) error {
	layout := e.feeder.layout
	if layout == nil || layout.HasExperts() || e.child.Load().alive() {
		return nil
	}
	ramBytes := e.load.RAMBytes
	if ramBytes == 0 {
		memory, err := durable.AwaitDescriptors(mem.VirtualMemory)
		if err != nil {
			return err
		}
		ramBytes = ipc.UsableRAM(int64(memory.Total))
	}
	if layout.DenseBytes() <= ramBytes {
		return nil
	}
	if device, _ := Probe(ctx, e.cfg); device != ipc.TheCPU {
		return nil
	}
	return fmt.Errorf("this model has no experts, so all of its %s must be in memory at once, and this machine has %s; choose a smaller model",
		units.Bytes(layout.DenseBytes()), units.Bytes(ramBytes))
}
