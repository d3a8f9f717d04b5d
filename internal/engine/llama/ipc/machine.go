package ipc

import (
	"cmp"
	"os"
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// maxThreads is the most threads that compute a model by default. Generating a token is limited
	// by memory bandwidth, so more threads would only wait for each other.
	maxThreads = 16
	// bytesForAThread is how many bytes of dense weights a model needs for each thread to be useful.
	bytesForAThread = 4 << 20
)

// ThreadsFor returns how many threads should compute a model with denseBytes of dense weights, on a machine with the given number of
// CPUs. That is one for each core, but one CPU is left to the node: threads spin while they wait for each other, so all of them stall
// whenever one shares its CPU. See journal/cheap-turns.md.
func (s Settings) ThreadsFor(denseBytes int64, cpus int) int {
	useful := cpus / 2
	if eachCPUIsACore() {
		useful = cpus - 1
	}
	return cmp.Or(s.Threads, max(min(useful, maxThreads, int(denseBytes/bytesForAThread)), 1))
}

// eachCPUIsACore reports whether Linux says that no two CPUs share a core, and that all are of one kind.
func eachCPUIsACore() bool {
	smt, _ := os.ReadFile("/sys/devices/system/cpu/smt/active")
	_, noSmallCores := os.Stat("/sys/devices/cpu_atom")
	return runtime.GOARCH == "amd64" && string(smt) == "0\n" && noSmallCores != nil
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
