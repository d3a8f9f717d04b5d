package network

import "errors"

// ErrPaused reports a dial by a Host that is paused.
var ErrPaused = errors.New("this node is paused")

// SetPaused takes the Host off the network, or puts it back. While it is paused it keeps its port, but has no
// connection, makes none and accepts none.
func (h *Host) SetPaused(paused bool) {
	h.admission.paused.Store(paused)
	if !paused {
		return
	}
	for _, p := range h.sockets.Streams() {
		p.Abort()
	}
}

// Paused reports whether the Host is paused, and so makes and accepts no connections.
func (h *Host) Paused() bool { return h.admission.paused.Load() }
