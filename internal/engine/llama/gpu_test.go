//go:build linux || darwin

package llama_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

// onAGPU uses a real GPU if there is one, and otherwise Vulkan's software device.
// It returns the device, and the models that are worth running there.
func onAGPU(t *testing.T) (cfg llama.Config, device string, variants []llamatest.Model) {
	cfg, variants = onCPU(t), llamatest.Variants()
	cfg.CPUOnly = false
	if device = must(llama.Probe(t.Context(), cfg)); device != theCPU {
		t.Log("chosen automatically:", device)
		return cfg, device, variants
	}
	cfg.GPULayers = 99 // which allows an integrated one
	if _, err := llama.Probe(t.Context(), cfg); err != nil {
		t.Setenv("GGML_VK_VISIBLE_DEVICES", "0")
		// Each model takes many seconds there, and plain llama.cpp stalls on deepseek2.
		variants = []llamatest.Model{{Arch: llamatest.Qwen3MoE, Quantised: true}, {Arch: llamatest.GPTOSS}}
	}
	return cfg, must(llama.Probe(t.Context(), cfg)), variants
}

func TestLogitsEqualTheWholeFilesOnAGPU(t *testing.T) {
	cfg, device, variants := onAGPU(t)
	checkIdentity(t, cfg, device, variants)
}

// A GPU that is too small for all the dense weights takes only the last layers.
func TestLogitsEqualTheWholeFilesPartlyOnAGPU(t *testing.T) {
	cfg, device, variants := onAGPU(t)
	cfg.GPULayers, cfg.MemoryBytes = 2, 1
	checkIdentity(t, cfg, device, variants)
}

func TestNothingGoesOnAGPUWhenToldNotTo(t *testing.T) {
	cfg, gpu, _ := onAGPU(t)
	cfg.CPUOnly, cfg.GPULayers = true, 0
	if device := must(llama.Probe(t.Context(), cfg)); device != theCPU || gpu == theCPU {
		t.Errorf("beside %s, it would use %s", gpu, device)
	}
}
