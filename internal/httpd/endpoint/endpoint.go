// Package endpoint opens the HTTP port on which a node answers its owner, behind
// the checks that keep other sites and other machines out.
package endpoint

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"
)

// ErrNeedsKey reports an address that other machines can reach, with no key.
var ErrNeedsKey = errors.New("other machines can reach it, so it needs a key")

// Server is an HTTP endpoint for a node's owner.
type Server struct {
	http http.Server
	url  string
}

// Listen serves handler at addr, a host and port, until Close. Requests made by
// other sites' pages are refused. If key is not empty every request must carry
// it; without one, addr must be on loopback.
func Listen(addr, key string, handler http.Handler) (*Server, error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	bound := *listener.Addr().(*net.TCPAddr)
	if key == "" && !bound.IP.IsLoopback() {
		listener.Close()
		return nil, fmt.Errorf("cannot serve on %s: %w", addr, ErrNeedsKey)
	}
	if bound.IP.IsUnspecified() {
		bound.IP = net.IPv4(127, 0, 0, 1)
	}
	s := &Server{
		url: "http://" + bound.String(),
		// There is no limit on a whole request: a chat can take hours.
		http: http.Server{Handler: guard{key, handler}, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute},
	}
	go s.http.Serve(listener) //nolint:errcheck // It retries what is temporary, and so ends only on Close.
	return s, nil
}

// URL returns where this machine finds the server, without a final slash.
func (s *Server) URL() string { return s.url }

// Close stops the server, and cancels the requests in progress.
func (s *Server) Close() error { return s.http.Close() }
