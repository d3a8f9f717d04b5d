//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// This file limits the memory of some work, although all requests share one heap. See journal/a-request-fails-alone.md.

// errHeapGrew is an errRunaway for which another request may be to blame.
var errHeapGrew = fmt.Errorf("%w", errRunaway)

// These are the weights with which heapLedger.bulk is held.
const (
	sharedWeight    = 1
	exclusiveWeight = math.MaxInt32
)

// asideOnHeap is like aside, for work whose memory is watched and that can be repeated. isBulky means that it may rightly take
// much of the heap. If the heap grows too far, the work is stopped, and runs once more while no bulky work does. Only then does it fail.
func asideOnHeap[T any](p *parent, within bounds, isBulky bool, work func(interrupted func() error) (T, error)) (T, error) {
	heap := &p.model.heap
	command := p.command
	if isBulky {
		p.stepAside(func() { within.unlock = heap.lockBulk(command, sharedWeight) })
	}
	result, err := aside(p, within, work)
	if !errors.Is(err, errHeapGrew) {
		return result, err
	}
	p.stepAside(func() {
		within.unlock = heap.lockBulk(command, exclusiveWeight)
		runtime.GC() // Garbage would add to what the work may take.
	})
	return aside(p, within, work)
}

// A heapLedger knows how much of the heap's growth is due to contexts, so that a template is not blamed for it.
type heapLedger struct {
	// announcedBytes is the sum of all that chats have said they would allocate.
	announcedBytes atomic.Int64
	// pendingBytes is the part of that which may not have been allocated when another command's turn begins.
	pendingBytes atomic.Int64

	// bulk is shared by the work that may rightly take much of the heap. Work that runs again has all of it. Use lockBulk.
	bulk     *semaphore.Weighted
	makeBulk sync.Once
}

// expect announces some bytes that will be allocated outside a turn, before done is called.
func (h *heapLedger) expect(bytes int64) (done func()) {
	h.announcedBytes.Add(bytes)
	h.pendingBytes.Add(bytes)
	return func() { h.pendingBytes.Add(-bytes) }
}

// watch returns a function that reports whether the heap has grown by more than limitBytes from now on, beyond what was announced.
func (h *heapLedger) watch(limitBytes int64) (exceeded func() bool) {
	if limitBytes == 0 {
		return func() bool { return false }
	}
	unannounced := func() int64 {
		sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64()) - h.announcedBytes.Load()
	}
	maxBytes := unannounced() + h.pendingBytes.Load() + limitBytes
	return func() bool {
		if unannounced() < maxBytes {
			return false
		}
		runtime.GC() // It may be only garbage.
		return unannounced() >= maxBytes
	}
}

// lockBulk acquires some of h.bulk. If that takes too long, the caller goes on without, so work that never ends shuts nobody out.
func (h *heapLedger) lockBulk(ctx context.Context, weight int64) (unlock func()) {
	h.makeBulk.Do(func() { h.bulk = semaphore.NewWeighted(exclusiveWeight) })
	ctx, cancel := context.WithTimeout(ctx, prepareTime)
	defer cancel()
	if h.bulk.Acquire(ctx, weight) != nil {
		return func() {}
	}
	return func() { h.bulk.Release(weight) }
}
