//go:build linux

package main

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// maxHugeBytes bounds how much of the heap gets huge pages. That costs only addresses until it is used.
const maxHugeBytes = 16 << 30

// useHugePages asks Linux to back the heap with huge pages, which many systems give only on request. A simulation visits
// hundreds of nodes in turn, so it spends much of its time on translating addresses: see journal/simulation-speed.md.
//
// Go has no call for this. But the advice stays with a range of addresses, and the heap reuses a range that has been freed.
func useHugePages() {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return
	}
	size := min(maxHugeBytes, uint64(machine.Totalram)*uint64(machine.Unit)/4) //nolint:unconvert // Totalram has 32 bits on some machines.
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE)                   // Without huge pages, the simulation is only slower.
	runtime.GC()
}
