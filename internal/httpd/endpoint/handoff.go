package endpoint

import (
	"net"
	"net/http"
	"sync"
	"time"
)

// A Handoff serves HTTP to anyone on connections that were accepted elsewhere, such as on a tracker's port.
type Handoff struct {
	conns     chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

// NewHandoff returns a Handoff that serves nothing yet.
func NewHandoff() *Handoff { return &Handoff{conns: make(chan net.Conn), closed: make(chan struct{})} }

// Serve serves handler as ListenPublic does, until the result is closed.
func (h *Handoff) Serve(handler http.Handler) *Server { return servePublic(h, handler) }

// Take passes connection c to the server. It closes c if the server has no room for it within readTimeout.
func (h *Handoff) Take(c net.Conn) {
	select {
	case h.conns <- c:
		return
	case <-h.closed:
	case <-time.After(readTimeout):
	}
	_ = c.Close() // The error is ignored, since the visitor is being turned away anyway.
}

// Accept implements net.Listener.
func (h *Handoff) Accept() (net.Conn, error) {
	select {
	case c := <-h.conns:
		return c, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (h *Handoff) Close() error {
	h.closeOnce.Do(func() { close(h.closed) })
	return nil
}

// Addr implements net.Listener. A Handoff has no address of its own.
func (*Handoff) Addr() net.Addr { return new(net.TCPAddr) }
