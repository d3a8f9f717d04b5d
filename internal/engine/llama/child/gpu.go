//go:build (linux || darwin) && (amd64 || arm64)

package child

import "errors"

// chooseGPU picks a GPU, if one is to be used, and how many layers to give it.
// It goes by total and not free memory, so as to choose alike on every run.
func (m *model) chooseGPU(layers int, denseBytes int64) (gpu *device, gpuLayers int, err error) {
	if m.settings.CPUOnly {
		return nil, 0, nil
	}
	asked := m.settings.GPULayers
	// An integrated GPU shares the CPU's memory, so it often has the most, but it
	// is seldom faster than the CPU.
	if gpu = m.largest(deviceGPU); gpu == nil && asked > 0 {
		gpu = m.largest(deviceIntegratedGPU)
	}
	switch {
	case asked > 0 && gpu == nil:
		return nil, 0, errors.New("layers were to go on a GPU, but llama.cpp finds none; is its Vulkan driver installed?")
	case asked > 0:
		gpuLayers = min(asked, layers)
	case gpu != nil:
		gpuLayers = layersThatFit(layers, denseBytes, m.totalMemory(gpu))
	}
	if gpuLayers <= 0 {
		return nil, 0, nil
	}
	m.device = m.deviceName(gpu)
	return gpu, gpuLayers, nil
}

// largest returns the device of a kind that has the most memory, or nil.
func (l *library) largest(kind int32) (best *device) {
	for i := range l.deviceCount() {
		if d := l.deviceAt(i); l.deviceType(d) == kind && (best == nil || l.totalMemory(d) > l.totalMemory(best)) {
			best = d
		}
	}
	return best
}

// layersThatFit leaves room for the context, scratch space and the desktop.
func layersThatFit(layers int, denseBytes, gpuBytes int64) int {
	room := max(gpuBytes*3/4-1<<30, 0)
	return int(int64(layers) * min(room, denseBytes) / denseBytes)
}
