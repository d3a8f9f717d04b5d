//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// stallHeartbeats is how many heartbeats may pass with no step of progress while the process is
	// idle, or one of its threads is stuck. They are counted, and no clock is read, so that time
	// during which the machine is suspended does not count.
	stallHeartbeats = 60
	// spinHeartbeats is how many may pass with no step even though the process is busy, as it is when
	// it polls a GPU that has hung. One layer of a long prompt can take minutes on a slow machine.
	spinHeartbeats = 30 * 60
	// idleCPU is the most processor time that an idle process takes for each heartbeat.
	idleCPU = 3 * time.Millisecond
)

var errStalled = errors.New("llama.cpp's process ended itself, because it had stopped making progress; a disk or a GPU's driver may have hung")

// progress tells the goroutine that sends heartbeats what the computing thread is doing.
type progress struct {
	// steps counts the parts of graphs that have been computed, and the slices that have been read.
	steps atomic.Int64
	// busy means that a command is being served, and is not waiting for the parent process.
	busy atomic.Bool
	// byLayer means that every layer of a pass is a step, and not only the whole pass.
	byLayer atomic.Bool
	// patience replaces stallHeartbeats if it is not zero.
	patience atomic.Int64
}

// whileWaiting calls wait, and does not count the time that it takes against the computing thread.
func (p *progress) whileWaiting(wait func()) {
	was := p.busy.Swap(false)
	wait()
	p.steps.Add(1)
	p.busy.Store(was)
}

// counting returns a computer that counts each graph of compute as a step.
func (p *progress) counting(compute computer) computer {
	return func(b *backend, g *graph) int32 {
		defer p.steps.Add(1)
		return compute(b, g)
	}
}

// activity is what the operating system says of this process at one moment.
type activity struct {
	cpu time.Duration
	// pagesRead counts the pages that have been read from a disk as they were touched.
	pagesRead int64
	// blocked has an entry for each thread that cannot run, because it is stopped or is waiting for a
	// device. The entry changes whenever the thread does any work.
	blocked []string
}

// A stallWatch notices that the computing thread has stopped while its process lives.
type stallWatch struct {
	*progress
	observe func() activity

	lastSteps int64
	// still counts the heartbeats since the last step.
	still int64
	// earlier is the activity at the start of the current stretch of heartbeats with no step.
	earlier activity
}

// stalled must be called at each heartbeat. It reports whether the command will never end.
func (w *stallWatch) stalled() bool {
	if steps := w.steps.Load(); steps != w.lastSteps || !w.busy.Load() {
		w.lastSteps = steps
		w.still = 0
		return false
	}
	patience := cmp.Or(w.patience.Load(), stallHeartbeats)
	w.still++
	if w.still >= spinHeartbeats && w.byLayer.Load() {
		return true
	}
	if (w.still-1)%patience != 0 {
		return false
	}
	before := w.earlier
	now := w.observe()
	w.earlier = now
	isIdle := now.cpu-before.cpu < time.Duration(patience)*idleCPU && now.pagesRead == before.pagesRead
	hasStuckThread := slices.ContainsFunc(now.blocked, func(thread string) bool { return slices.Contains(before.blocked, thread) })
	return w.still > 1 && (isIdle || (hasStuckThread && now.pagesRead == before.pagesRead))
}

// blockedThreads lists this process's threads as activity.blocked describes. Only Linux tells that.
func blockedThreads() (blocked []string) {
	// The pattern is valid, so there is no error.
	paths, _ := filepath.Glob("/proc/self/task/*/stat")
	for _, path := range paths {
		stat, _ := os.ReadFile(path)
		// These are the positions of the thread's state, and of its counts from page faults to
		// processor time, among the fields after its name.
		const state, firstCount, lastCount = 0, 7, 12
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		if len(fields) > lastCount && strings.Contains("DTt", fields[state]) {
			blocked = append(blocked, fmt.Sprint(path, fields[firstCount:lastCount+1]))
		}
	}
	return blocked
}
