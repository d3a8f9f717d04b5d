//go:build linux

package main

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// hugeHeapBytes is how much of the heap gets huge pages. It costs only addresses until it is used.
const hugeHeapBytes = 4 << 30

// useHugePages asks Linux to back the heap with huge pages, which many systems give only on request. A simulation visits
// hundreds of nodes in turn, so it spends much of its time on translating addresses: see journal/simulation-speed.md.
//
// Go has no call for this. But the advice stays with a range of addresses, and the heap reuses a range that has been freed.
func useHugePages() {
	_ = unix.Madvise(make([]byte, hugeHeapBytes), unix.MADV_HUGEPAGE) // Without huge pages, the simulation is only slower.
	runtime.GC()
}
