//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

type fakeDevice struct {
	device
	name      string
	kind      int32
	memoryGiB uint64
}

// libraryWith returns a library that can do nothing but describe some devices.
func libraryWith(devices []*fakeDevice) *library {
	fake := func(d *device) *fakeDevice {
		return devices[slices.IndexFunc(devices, func(f *fakeDevice) bool { return &f.device == d })]
	}
	return &library{
		deviceCount:    func() uint64 { return uint64(len(devices)) },
		deviceAt:       func(i uint64) *device { return &devices[i].device },
		deviceType:     func(d *device) int32 { return fake(d).kind },
		deviceName:     func(d *device) string { return fake(d).name },
		deviceRegistry: func(d *device) uintptr { return uintptr(slices.Index(devices, fake(d))) },
		registryName:   func(i uintptr) string { return devices[i].name },
		deviceMemory:   func(d *device, _, total *uint64) { *total = fake(d).memoryGiB << 30 },
	}
}

func TestChooseGPU(t *testing.T) {
	var (
		cpu        = &fakeDevice{name: "cpu", kind: deviceCPU, memoryGiB: 64}
		integrated = &fakeDevice{name: "integrated", kind: deviceIntegratedGPU, memoryGiB: 32}
		small      = &fakeDevice{name: "small", kind: deviceGPU, memoryGiB: 8}
		large      = &fakeDevice{name: "large", kind: deviceGPU, memoryGiB: 24}
		cuda       = &fakeDevice{name: "CUDA", kind: deviceGPU, memoryGiB: 23}
		asked      = ipc.Settings{GPULayers: 99}
	)
	for _, test := range []struct {
		name     string
		devices  []*fakeDevice
		settings ipc.Settings
		want     *fakeDevice
		fails    bool
	}{
		{name: "the largest", devices: []*fakeDevice{small, large, cpu}, want: large},
		{name: "CUDA before Vulkan", devices: []*fakeDevice{cuda, large, cpu}, want: cuda},
		{name: "none wanted", devices: []*fakeDevice{large, cpu}, settings: ipc.Settings{CPUOnly: true}},
		{name: "not an integrated one unasked", devices: []*fakeDevice{integrated, cpu}},
		{name: "an integrated one if asked", devices: []*fakeDevice{integrated, cpu}, settings: asked, want: integrated},
		{name: "a discrete one first", devices: []*fakeDevice{integrated, small, cpu}, settings: asked, want: small},
		{name: "asked for in vain", devices: []*fakeDevice{cpu}, settings: asked, fails: true},
	} {
		gpu, err := libraryWith(test.devices).chooseGPU(test.settings)
		if (gpu == nil) != (test.want == nil) || (gpu != nil && gpu != &test.want.device) || (err != nil) != test.fails {
			t.Errorf("%s: got %v, %v", test.name, gpu, err)
		}
	}
}

func TestPlan(t *testing.T) {
	const gb = 1 << 30
	// This shape is that of Qwen3-30B-A3B at four bits, which has 17.3 GiB.
	qwen := shape{trainedTokens: 262144, tokenBytes: 99 << 10, activationBytes: 192 << 10, denseBytes: gb, expertBytes: slices.Repeat([]int64{348 << 20}, 48)}
	for _, test := range []struct {
		name                           string
		machine                        machine
		settings                       ipc.Settings
		context, gpuLayers, gpuExperts int
		batch                          int
		// fits says whether all the experts that are not on the GPU should fit in the arena.
		fits bool
	}{
		{name: "plenty of RAM", machine: machine{ramBytes: 128 * gb}, context: 131072, batch: 4096, fits: true},
		{name: "80% of the RAM", machine: machine{ramBytes: 21.625 * gb}, context: 18432, batch: 512, fits: true},
		{name: "more than the RAM", machine: machine{ramBytes: 16 * gb}, context: 20480, batch: 4096},
		{name: "a small GPU", machine: machine{ramBytes: 32 * gb, gpuBytes: 8 * gb}, context: 16384, batch: 2048, gpuLayers: 49, gpuExperts: 10, fits: true},
		{name: "a GPU that it just fits", machine: machine{ramBytes: 8 * gb, gpuBytes: 24 * gb}, context: 32768, batch: 512, gpuLayers: 49, gpuExperts: 48, fits: true},
		{name: "a tiny GPU", machine: machine{ramBytes: 32 * gb, gpuBytes: 2 * gb}, context: 8192, batch: 512, gpuLayers: 33, fits: true},
		{name: "unified memory", machine: machine{ramBytes: 16 * gb, gpuBytes: 12 * gb, unified: true}, context: 25600, batch: 4096, gpuLayers: 49, gpuExperts: 15},
		{
			name: "as asked", machine: machine{ramBytes: 32 * gb, gpuBytes: 80 * gb},
			settings: ipc.Settings{ContextTokens: 100, GPULayers: 9, GPUExperts: engine.Given(3), MemoryBytes: 1}, context: 100, batch: 4096, gpuLayers: 9, gpuExperts: 3,
		},
	} {
		p := newPlan(qwen, test.machine, test.settings)
		fits := p.arenaBytes >= int64(p.firstGPUExperts)*qwen.expertBytes[0]
		if p.contextTokens != test.context || p.batchTokens != test.batch || p.gpuLayers != test.gpuLayers || 48-p.firstGPUExperts != test.gpuExperts || fits != test.fits {
			t.Errorf("%s: got %+v", test.name, p)
		}
	}

	deepSeek := shape{trainedTokens: 163840, tokenBytes: 72 << 10, activationBytes: 672 << 10, denseBytes: 9 * gb, expertBytes: slices.Repeat([]int64{6 * gb}, 61)}
	if p := newPlan(deepSeek, machine{ramBytes: 32 * gb}, ipc.Settings{}); p.batchTokens != largeBatchTokens {
		t.Errorf("a model of twelve times the RAM: got %+v", p)
	}
	// A GPU must not make such a model read its experts more often.
	for gpuGB, isUsed := range map[int64]bool{8: false, 12: true, 24: true} {
		p := newPlan(deepSeek, machine{ramBytes: 32 * gb, gpuBytes: gpuGB * gb}, ipc.Settings{})
		if (p.gpuLayers > 0) != isUsed || (isUsed && (p.batchTokens != sweepTokens || p.gpuBytes > gpuGB*gb*7/8)) {
			t.Errorf("on a GPU of %d GB: got %+v", gpuGB, p)
		}
	}
	if p := newPlan(deepSeek, machine{ramBytes: 32 * gb, gpuBytes: 8 * gb}, ipc.Settings{GPULayers: 5}); p.gpuLayers != 5 || p.batchTokens == sweepTokens {
		t.Errorf("with layers that were asked for: got %+v", p)
	}
}

func TestAContextEndsWithTheTableOfPositions(t *testing.T) {
	metadata := gguf.Metadata{{Key: gguf.KeyArchitecture, Value: "starcoder"}, {Key: "starcoder.context_length", Value: uint32(256)}}
	tensors := []gguf.Tensor{{Name: "position_embd.weight", Type: gguf.F32, Dims: []int64{64, 256}}}
	settings := ipc.Settings{ContextTokens: 65536}
	planned := newPlan(shapeOf(metadata, tensors, settings), machine{cpus: 1, ramBytes: 8 << 30}, settings).contextTokens
	if told := ExpectedContext(gguf.FactsOf(metadata, tensors), 1, 1, 8<<30, settings); planned != 256 || told != 256 {
		t.Errorf("the context has %d tokens, and is said to have %d", planned, told)
	}
}
