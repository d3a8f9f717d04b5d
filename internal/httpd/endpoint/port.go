package endpoint

import (
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// A Port is a TCP port that one server after another can use. No other program can take it in between, and clients that connect
// meanwhile wait for the next server.
type Port struct{ listener *net.TCPListener }

// OpenPort listens at addr. Like Resolve, it fails if addr is beyond loopback and there is no key.
func OpenPort(addr string, access Access) (*Port, error) {
	resolved, err := Resolve(addr, access)
	if err != nil {
		return nil, err
	}
	listener, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return nil, err
	}
	return &Port{listener}, nil
}

// Close gives the port up.
func (p *Port) Close() error { return p.listener.Close() }

// Serve is like Listen, but the port stays open when the server is closed. Any earlier server must have been closed.
func (p *Port) Serve(access Access, handler http.Handler) (*Server, error) {
	if addr := p.listener.Addr().(*net.TCPAddr); access.Key == "" && !addr.IP.IsLoopback() {
		return nil, fmt.Errorf("cannot serve HTTP on %s: %w", addr, ErrNeedsKey)
	}
	if err := p.listener.SetDeadline(time.Time{}); err != nil {
		return nil, err
	}
	return p.serve(access, handler, func() error { return p.listener.SetDeadline(time.Unix(1, 0)) }), nil
}

// serve starts a server, whose Close calls stopAccepting once.
func (p *Port) serve(access Access, handler http.Handler, stopAccepting func() error) *Server {
	// The server sets no timeout on a whole request, because a chat can take hours.
	cutting := new(atomic.Bool)
	unproven := new(strangers)
	server := serve(resettingListener{p.listener, cutting, sync.OnceValue(stopAccepting)}, &http.Server{
		Handler: newGuard(access, unproven.welcome(handler)), ConnContext: unproven.accept, ConnState: unproven.noteState,
		ReadHeaderTimeout: readTimeout, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: maxHeaderBytes,
	})
	server.grace = closeGrace
	server.cutting = cutting
	return server
}
