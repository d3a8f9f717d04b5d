package network

import (
	"context"
	"errors"
	"sync"
)

// ErrPaused reports a dial by a Host that is paused.
var ErrPaused = errors.New("this node is paused")

// SetPaused takes the Host off the network, or puts it back. While it is paused it keeps its port, but has no
// connection, makes none and accepts none. It sends no UDP packet. Calls must not overlap.
func (h *Host) SetPaused(paused bool) {
	if !paused {
		h.sockets.Resume()
	}
	h.admission.paused.Store(paused)
	h.mu.Lock()
	h.pauseChanged.fire()
	h.mu.Unlock()
	if paused {
		h.sockets.Disconnect()
	}
}

// Paused reports whether the Host is paused, and so makes and accepts no connections.
func (h *Host) Paused() bool { return h.admission.paused.Load() }

// whileUnpaused runs a task until the Host closes, but ends it for each pause and starts it again afterwards.
func (h *Host) whileUnpaused(task func(context.Context)) {
	for h.ctx.Err() == nil {
		paused := h.Paused()
		ctx, cancel := context.WithCancel(h.ctx)
		var running sync.WaitGroup
		if !paused {
			running.Go(func() { task(ctx) })
		}
		for changed := h.nextPauseChange(); h.Paused() == paused && ctx.Err() == nil; changed = h.nextPauseChange() {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
		cancel()
		running.Wait()
	}
}

func (h *Host) nextPauseChange() <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.pauseChanged.next()
}
