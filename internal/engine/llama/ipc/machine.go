package ipc

import (
	"cmp"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Generating is bound by memory, so more threads than these only wait for each other.
const (
	maxThreads      = 16
	bytesForAThread = 4 << 20 // of dense weights
)

// ThreadsFor returns how many threads compute a model, on a machine with so many CPUs.
func (s Settings) ThreadsFor(denseBytes int64, cpus int) int {
	return cmp.Or(s.Threads, max(min(cpus/2, maxThreads, int(denseBytes/bytesForAThread)), 1))
}

// UsableRAM returns how much of a machine's RAM this process may have, which is less in some containers.
func UsableRAM(totalBytes int64) int64 {
	if limit, err := memlimit.FromCgroup(); err == nil {
		return int64(min(limit, uint64(totalBytes)))
	}
	return totalBytes
}
