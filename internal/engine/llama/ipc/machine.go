package ipc

import (
	"cmp"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// maxThreads is the most threads that compute a model by default. Generating a token is limited
	// by memory bandwidth, so more threads would only wait for each other.
	maxThreads = 16
	// bytesForAThread is how many bytes of dense weights a model needs for each thread to be useful.
	bytesForAThread = 4 << 20
)

// ThreadsFor returns how many threads should compute a model with denseBytes of dense weights, on a
// machine with the given number of CPUs.
func (s Settings) ThreadsFor(denseBytes int64, cpus int) int {
	return cmp.Or(s.Threads, max(min(cpus/2, maxThreads, int(denseBytes/bytesForAThread)), 1))
}

// TheCPU is the device of a child that uses no GPU.
const TheCPU = "the CPU"

// UsableRAM returns how much of a machine's RAM this process may have, which is less in some containers.
func UsableRAM(totalBytes int64) int64 {
	if limit, err := memlimit.FromCgroup(); err == nil {
		return int64(min(limit, uint64(totalBytes)))
	}
	return totalBytes
}
