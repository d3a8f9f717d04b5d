// Package endpoint opens the HTTP port on which a node answers its owner, behind
// the checks that keep other sites and other machines out.
package endpoint

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"
)

const (
	readTimeout    = 10 * time.Second
	maxPublicConns = 256
	closeGrace     = 2 * time.Second
)

// ErrNeedsKey means that an address is reachable from other machines, but no API key was given.
var ErrNeedsKey = errors.New("other machines can reach that address, so it needs an API key")

var errStopping = errors.New("this kestrel is shutting down")

// Server is an HTTP endpoint.
type Server struct {
	http *http.Server
	url  string
	// listener is closed by Close itself, since the HTTP server may not have begun to use it yet.
	listener net.Listener
	// stop cancels the requests in progress.
	stop context.CancelCauseFunc
	// grace is how long Close lets them take to tell their clients.
	grace time.Duration
	// cutting, unless it is nil, makes connections end with a reset once it is set.
	cutting *atomic.Bool
}

// Resolve returns the address that addr, a host and port, names. Without a key, it must be on loopback.
func Resolve(addr string, access Access) (*net.TCPAddr, error) {
	resolved, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("cannot serve HTTP on %s: %w", addr, err)
	}
	if access.Key == "" && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("cannot serve HTTP on %s: %w", addr, ErrNeedsKey)
	}
	return resolved, nil
}

// Listen serves handler at addr until Close, to the clients that access allows. Like Resolve, it fails if addr is beyond
// loopback and there is no key.
func Listen(addr string, access Access, handler http.Handler) (*Server, error) {
	port, err := OpenPort(addr, access)
	if err != nil {
		return nil, err
	}
	return port.serve(access, handler, port.Close), nil
}

// ListenPublic serves handler at addr to anyone, until Close. It bounds the connections that
// strangers can hold, since the node needs its file descriptors for peers.
func ListenPublic(addr string, handler http.Handler) (*Server, error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	return servePublic(listener, handler), nil
}

func servePublic(listener net.Listener, handler http.Handler) *Server {
	return serve(netutil.LimitListener(listener, maxPublicConns), &http.Server{
		Handler: handler, ReadTimeout: readTimeout, WriteTimeout: readTimeout, MaxHeaderBytes: 16 << 10,
	})
}

func serve(listener net.Listener, server *http.Server) *Server {
	bound := *listener.Addr().(*net.TCPAddr)
	if bound.IP.IsUnspecified() {
		bound.IP = net.IPv4(127, 0, 0, 1)
	}
	ctx, stop := context.WithCancelCause(context.Background())
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	go server.Serve(listener) //nolint:errcheck // Serve retries temporary errors, so it returns only on Close.
	return &Server{http: server, listener: listener, url: "http://" + bound.String(), stop: stop}
}

// URL returns the address at which programs on this machine reach the server, without a final slash.
func (s *Server) URL() string { return s.url }

// Close stops the server. It cancels the requests in progress, and gives them a moment to send their errors.
func (s *Server) Close() error {
	s.stop(errStopping)
	ctx, cancel := context.WithTimeout(context.Background(), s.grace)
	defer cancel()
	defer s.listener.Close()
	if s.http.Shutdown(ctx) == nil {
		return nil
	}
	if s.cutting != nil {
		s.cutting.Store(true)
	}
	return s.http.Close()
}
