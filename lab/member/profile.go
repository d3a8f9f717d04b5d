//go:build linux

package member

import (
	"errors"
	"os"
	"runtime"
	"runtime/pprof"
)

// profile writes PREFIX.cpu.prof and PREFIX.heap.prof when stop is called. An
// empty prefix asks for none.
func profile(prefix string) (stop func() error, err error) {
	if prefix == "" {
		runtime.MemProfileRate = 0 // The heap profiler's table would cost each process memory.
		return func() error { return nil }, nil
	}
	runtime.MemProfileRate = 16 << 10 // Sample often, since a node's whole heap is only a few MB.
	cpu, err := os.Create(prefix + ".cpu.prof")
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(cpu); err != nil {
		return nil, errors.Join(err, cpu.Close())
	}
	return func() error {
		pprof.StopCPUProfile()
		heap, err := os.Create(prefix + ".heap.prof")
		if err != nil {
			return errors.Join(err, cpu.Close())
		}
		runtime.GC()
		return errors.Join(pprof.WriteHeapProfile(heap), heap.Close(), cpu.Close())
	}, nil
}
