//go:build (linux || darwin) && (amd64 || arm64)

package child

import (
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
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
		deviceCount:  func() uint64 { return uint64(len(devices)) },
		deviceAt:     func(i uint64) *device { return &devices[i].device },
		deviceType:   func(d *device) int32 { return fake(d).kind },
		deviceName:   func(d *device) string { return fake(d).name },
		deviceMemory: func(d *device, _, total *uint64) { *total = fake(d).memoryGiB << 30 },
	}
}

func TestChooseGPU(t *testing.T) {
	var (
		cpu        = &fakeDevice{name: "cpu", kind: deviceCPU, memoryGiB: 64}
		integrated = &fakeDevice{name: "integrated", kind: deviceIntegratedGPU, memoryGiB: 32}
		tiny       = &fakeDevice{name: "tiny", kind: deviceGPU, memoryGiB: 1}
		small      = &fakeDevice{name: "small", kind: deviceGPU, memoryGiB: 8}
		large      = &fakeDevice{name: "large", kind: deviceGPU, memoryGiB: 24}
	)
	for _, test := range []struct {
		name     string
		devices  []*fakeDevice
		settings ipc.Settings
		want     string
		layers   int
		fails    bool
	}{
		{name: "the largest", devices: []*fakeDevice{small, large, cpu}, want: "large", layers: 62},
		{name: "as many as fit", devices: []*fakeDevice{integrated, small, cpu}, want: "small", layers: 31},
		{name: "none fit", devices: []*fakeDevice{tiny, cpu}},
		{name: "none wanted", devices: []*fakeDevice{large, cpu}, settings: ipc.Settings{CPUOnly: true}},
		{name: "not an integrated one unasked", devices: []*fakeDevice{integrated, cpu}},
		{name: "an integrated one if asked", devices: []*fakeDevice{integrated, cpu}, settings: ipc.Settings{GPULayers: 99}, want: "integrated", layers: 62},
		{name: "a discrete one first", devices: []*fakeDevice{integrated, small, cpu}, settings: ipc.Settings{GPULayers: 40}, want: "small", layers: 40},
		{name: "asked for in vain", devices: []*fakeDevice{cpu}, settings: ipc.Settings{GPULayers: 1}, fails: true},
	} {
		m := &model{library: libraryWith(test.devices), settings: test.settings}
		gpu, layers, err := m.chooseGPU(62, 10<<30)
		if m.device != test.want || layers != test.layers || (gpu != nil) != (layers > 0) || (err != nil) != test.fails {
			t.Errorf("%s: %d layers on %q, %v; want %d on %q", test.name, layers, m.device, err, test.layers, test.want)
		}
	}
}
