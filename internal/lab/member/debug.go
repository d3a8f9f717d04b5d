package member

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"runtime"
	"runtime/pprof"
	"time"
)

// maxLogBytes bounds the log of one process, since a run has thousands.
const maxLogBytes, maxDebugLogBytes = 256 << 10, 16 << 20

func newLog(w io.Writer, debug bool) *slog.Logger {
	level, capped := slog.LevelInfo, &cappedWriter{w: w, left: maxLogBytes}
	if debug {
		level, capped.left = slog.LevelDebug, maxDebugLogBytes
	}
	return slog.New(slog.NewTextHandler(capped, &slog.HandlerOptions{Level: level}))
}

// cappedWriter passes on so many bytes, and then one write a second.
type cappedWriter struct {
	w    io.Writer
	left int
	last time.Time
}

func (c *cappedWriter) Write(p []byte) (int, error) {
	if c.left -= len(p); c.left < 0 && time.Since(c.last) < time.Second {
		return len(p), nil
	}
	c.last = time.Now()
	return c.w.Write(p)
}

// profile writes PREFIX.cpu.prof and PREFIX.heap.prof when stop is called. An
// empty prefix asks for none.
func profile(prefix string) (stop func() error, err error) {
	if prefix == "" {
		runtime.MemProfileRate = 0 // its table costs each process memory
		return func() error { return nil }, nil
	}
	runtime.MemProfileRate = 16 << 10 // a node's whole heap is a few MB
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
