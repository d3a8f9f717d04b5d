package network

import (
	"context"
	"errors"
	"sync"
)

// ErrPaused reports a dial by a Host that is paused.
var ErrPaused = errors.New("this node is paused")

// SetPaused takes the Host off the network, or puts it back. While it is paused it keeps its port, but has no
// connection, makes none and accepts none. It answers no UDP packet.
func (h *Host) SetPaused(paused bool) {
	h.admission.paused.Store(paused)
	select {
	case h.pauseChanged <- struct{}{}:
	default:
	}
	if paused {
		h.sockets.Disconnect()
	}
}

// Paused reports whether the Host is paused, and so makes and accepts no connections.
func (h *Host) Paused() bool { return h.admission.paused.Load() }

// whileUnpaused runs a task until the Host closes, but ends it for each pause and starts it again afterwards.
// A Host can have only one such task.
func (h *Host) whileUnpaused(task func(context.Context)) {
	for h.ctx.Err() == nil {
		paused := h.Paused()
		ctx, cancel := context.WithCancel(h.ctx)
		var running sync.WaitGroup
		if !paused {
			running.Go(func() { task(ctx) })
		}
		for h.Paused() == paused && ctx.Err() == nil {
			select {
			case <-h.pauseChanged:
			case <-ctx.Done():
			}
		}
		cancel()
		running.Wait()
	}
}
