//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"os"
	"regexp"
	"runtime"

	"github.com/shirou/gopsutil/v4/mem"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
)

// softwareDevice matches the names of the Vulkan devices that compute on the CPU.
var softwareDevice = regexp.MustCompile(`(?i)llvmpipe|lavapipe|swiftshader`)

// chooseGPU returns the GPU to use, or nil.
func (l *library) chooseGPU(settings ipc.Settings) (*device, error) {
	if settings.CPUOnly {
		return nil, nil
	}
	gpu := l.best(deviceGPU, settings)
	if gpu != nil || settings.GPULayers == 0 {
		return gpu, nil
	}
	// An integrated GPU is used only if the user asks for GPU layers, because it is seldom faster
	// than the CPU. See ipc.Settings.GPULayers.
	gpu = l.best(deviceIntegratedGPU, settings)
	if gpu == nil {
		return nil, errors.New("--gpu-layers asks for a GPU, but llama.cpp finds none; is its Vulkan driver installed?")
	}
	return gpu, nil
}

// best returns the device of a given kind that has the most memory, or nil if there is none. It
// prefers CUDA devices: Vulkan lists NVIDIA's cards too, but a user who has installed CUDA wants it
// to be used.
func (l *library) best(kind int32, settings ipc.Settings) (best *device) {
	rank := func(d *device) int64 {
		if l.registryName(l.deviceRegistry(d)) == "CUDA" {
			return 1<<60 + l.totalMemory(d)
		}
		return l.totalMemory(d)
	}
	for i := range l.deviceCount() {
		d := l.deviceAt(i)
		// llama.cpp calls a software device a GPU, if GGML_VK_VISIBLE_DEVICES names it.
		isSoftware := softwareDevice.MatchString(l.deviceName(d))
		if l.deviceType(d) != kind || (isSoftware && !settings.SoftwareGPU) {
			continue
		}
		if best == nil || rank(d) > rank(best) {
			best = d
		}
	}
	return best
}

func (l *library) totalMemory(d *device) int64 {
	var free, total uint64
	l.deviceMemory(d, &free, &total)
	return int64(total)
}

// machineWith returns the CPUs and memory that this process may use, together with those of a GPU,
// which may be nil.
func (l *library) machineWith(gpu *device) machine {
	m := machine{cpus: runtime.GOMAXPROCS(0), ramBytes: ipc.UsableRAM(l.totalMemory(l.deviceOfType(deviceCPU)))}
	if gpu != nil {
		m.gpuBytes = l.totalMemory(gpu)
		m.unified = l.deviceType(gpu) == deviceIntegratedGPU || runtime.GOOS == "darwin"
	}
	return m
}

// spareRAMBytes returns how much more RAM this process can take while leaving 5% of the machine's, and of its container's,
// free. It is negative if less than that is free already.
func spareRAMBytes() int64 {
	ram, err := mem.VirtualMemory()
	if err != nil {
		return 1 << 60
	}
	return min(int64(ram.Available)-int64(ram.Total)/20, spareInControlGroups(os.DirFS("/")))
}
