//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"runtime/debug"
	"slices"

	"github.com/ebitengine/purego"
)

const (
	// maxLayeredTokens limits the tokens that are computed together, since a cancelled chat loses the work on all of them.
	// Computing this many takes far longer than reading the model once more.
	maxLayeredTokens = 16384
	// minCarriedBytes is how much memory the waiting batches may take, however little the experts have.
	minCarriedBytes = 128 << 20
)

// errNotLayerable means that computing a model's batches layer by layer might change the result.
var errNotLayerable = errors.New("this model's batches cannot be computed layer by layer")

// A layering computes several batches of a prompt layer by layer, so that each expert is read once for all of them.
//
// llama.cpp is given the batches in the ordinary way, but the gate only records their graphs. When the last one comes, it
// computes the first stage of each, then the second of each, and so on. Every node gets the same inputs as if the batches
// had been computed one after another, provided that only one stage uses each tensor that a batch leaves for the next.
// That is checked on the graphs themselves. See journal/long-prompts.md.
type layering struct {
	gate *cpuGate
	// unsafe means that the model has failed that check, so its batches are computed one after another.
	unsafe bool
	// next describes the graph that the gate will get next. It is nil if that graph is to be computed in the ordinary way.
	next    *waitingBatch
	waiting []*waitingBatch

	// While batches wait, the context is behind what llama.cpp believes. So its buffers get the methods trap and
	// postponeRead, and guarded holds their own.
	guarded            map[*bufferMethods]bufferMethods
	trap, postponeRead uintptr
	// trapped means that llama.cpp has tried to change the context while batches waited.
	trapped bool
}

// A waitingBatch is a batch that llama.cpp has been given, and that has not been computed yet.
type waitingBatch struct {
	*evaluatedBatch
	*recording
	// last means that the prompt ends with this batch.
	last bool
	// reads lists what llama.cpp wanted to copy into the batch's checkpoint.
	reads []stateRead
}

// A stateRead is a copy from a tensor of the context to an address.
type stateRead struct {
	from         *tensor
	to           uintptr
	offset, size int64
}

func newLayering(gate *cpuGate) *layering {
	l := &layering{gate: gate, guarded: make(map[*bufferMethods]bufferMethods)}
	l.trap = purego.NewCallback(func() uintptr {
		l.trapped = true
		return 1
	})
	l.postponeRead = purego.NewCallback(func(_ uintptr, from *tensor, to uintptr, offset, size int64) uintptr {
		latest := l.waiting[len(l.waiting)-1]
		latest.reads = append(latest.reads, stateRead{from, to, offset, size})
		return 0
	})
	return l
}

// active reports whether the gate must pass its next graph to take. It returns false for a nil layering.
func (l *layering) active() bool { return l != nil && (l.next != nil || l.waiting != nil) }

// take records the next batch's graph. If no more batches are to wait, it computes them all.
func (l *layering) take(b *backend, whole *graph) (err error) {
	next := l.next
	l.next = nil
	if next == nil {
		// llama.cpp has split the batch's graph between backends.
		return errNotLayerable
	}
	if next.last && l.waiting == nil {
		return l.gate.pass(b, whole)
	}
	l.waiting = append(l.waiting, next)
	next.recording, err = newRecording(l.gate.experts, whole)
	if err != nil {
		return err
	}
	arena := l.gate.arena
	arena.lentBytes += int64(len(next.carried))
	var carriedBytes, tokens int
	for _, w := range l.waiting {
		carriedBytes += len(w.carried)
		tokens += len(w.tokens)
	}
	full := tokens >= maxLayeredTokens || int64(carriedBytes) >= max(arena.budgetBytes/4, minCarriedBytes)
	if !next.last && !full {
		l.guard(next.recording)
		return nil
	}
	batches, trapped := l.detach()
	defer l.free(batches)
	if trapped || !independent(batches) {
		return errNotLayerable
	}
	return l.compute(b, batches)
}

// guard takes over the buffers to which a recorded graph writes.
func (l *layering) guard(r *recording) {
	for t, use := range r.state {
		methods := methodsOf(t.buffer)
		if _, done := l.guarded[methods]; done || !use.written {
			continue
		}
		l.guarded[methods] = *methods
		*methods = bufferMethods{earlier: methods.earlier, getTensor: l.postponeRead, fillTensor: l.trap, setTensor: l.trap, copyTensor: l.trap, clear: l.trap}
	}
}

// detach ends the waiting, and returns the batches that waited.
func (l *layering) detach() (batches []*waitingBatch, trapped bool) {
	for methods, own := range l.guarded {
		*methods = own
	}
	clear(l.guarded)
	batches = l.waiting
	trapped = l.trapped
	l.next = nil
	l.waiting = nil
	l.trapped = false
	return batches, trapped
}

// abandon discards the batches that wait.
func (l *layering) abandon() {
	batches, _ := l.detach()
	l.free(batches)
}

func (l *layering) free(batches []*waitingBatch) {
	for _, w := range batches {
		l.gate.arena.lentBytes -= int64(len(w.carried))
		w.free()
		w.recording = nil
	}
	debug.FreeOSMemory()
}

// independent reports whether batches can be computed layer by layer with the same result.
func independent(batches []*waitingBatch) bool {
	writtenIn := make(map[*tensor]int)
	for _, w := range batches {
		for t, use := range w.state {
			if use.written {
				writtenIn[t] = use.first
			}
		}
	}
	sameLayer := func(a, b stage) bool { return a.layer == b.layer }
	for _, w := range batches {
		for t, use := range w.state {
			if stage, written := writtenIn[t]; written && (use.first != stage || use.last != stage) {
				return false
			}
		}
		strayRead := slices.ContainsFunc(w.reads, func(r stateRead) bool { return w.checkpoint != nil && r.within(w.checkpoint) == nil })
		if strayRead || !slices.EqualFunc(w.stages, batches[0].stages, sameLayer) {
			return false
		}
	}
	return true
}

// within returns the part of a checkpoint that the read fills, or nil if it goes elsewhere.
func (r stateRead) within(checkpoint []byte) []byte {
	start := int64(r.to - addressOf(checkpoint))
	if start < 0 || start+r.size > int64(len(checkpoint)) {
		return nil
	}
	return checkpoint[start:][:r.size]
}

// compute computes batches that are independent. The last one ends in llama.cpp's scratch memory, where its logits are expected.
func (l *layering) compute(b *backend, batches []*waitingBatch) error {
	last := batches[len(batches)-1]
	// usedIn holds the stage that uses each tensor of the context.
	usedIn := make(map[*tensor]int)
	for _, w := range batches {
		w.moveTo(last.recording)
		for t, use := range w.state {
			usedIn[t] = use.first
		}
	}
	var picked []int
	for n := range last.stages {
		release, err := l.gate.holdLayer(picked)
		picked = nil
		for _, w := range batches {
			var next []int
			if err == nil {
				next, err = l.computeStage(b, w, n)
			}
			picked = append(picked, next...)
			for _, r := range w.reads {
				if w.checkpoint != nil && usedIn[r.from.owner()] == n {
					copy(r.within(w.checkpoint), bytesAt(r.from.data+uintptr(r.offset), r.size))
				}
			}
		}
		release()
		if err != nil {
			return err
		}
		slices.Sort(picked)
		picked = slices.Compact(picked)
	}
	return nil
}

// computeStage computes stage n of a batch, and returns the experts that the next stage needs.
func (l *layering) computeStage(b *backend, w *waitingBatch, n int) (picked []int, err error) {
	g := l.gate
	if g.cancelled() {
		return nil, errCancelled
	}
	defer g.used.alsoInto(&w.used)()
	w.resumeAt(n)
	err = g.pass(b, w.graph.part(w.stages[n].nodes))
	if err != nil || n+1 == len(w.stages) {
		return nil, err
	}
	w.suspendBefore(n + 1)
	return g.picked(w.stages[n+1].layer, w.stages[n+1].picks)
}
