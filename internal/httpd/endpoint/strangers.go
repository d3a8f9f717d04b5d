package endpoint

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

// A parsed header can take twenty times the memory of its bytes, and anybody who reaches the port may send one.
const (
	maxHeaderBytes = 32 << 10
	// maxStrangers bounds the connections on which no request has yet passed the guard.
	maxStrangers = 512
	// strangerGrace is how long such a connection is kept before it must make way for a new one.
	strangerGrace = time.Second
)

// strangers bounds the connections that have not yet shown a right to the endpoint. It closes the oldest, and does not
// refuse the newest, so that idle connections cannot shut the owner out. It is safe for concurrent use.
type strangers struct {
	mu sync.Mutex
	// conns lists the connections, the oldest first.
	conns []stranger
}

type stranger struct {
	conn       net.Conn
	acceptedAt time.Time
}

type connKey struct{}

// accept is the server's ConnContext. The server accepts nobody else while it waits for room.
func (s *strangers) accept(ctx context.Context, conn net.Conn) context.Context {
	for !s.tryAdd(conn) {
		time.Sleep(strangerGrace / 100)
	}
	return context.WithValue(ctx, connKey{}, conn)
}

func (s *strangers) tryAdd(conn net.Conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.conns) == maxStrangers {
		if time.Since(s.conns[0].acceptedAt) < strangerGrace {
			return false
		}
		_ = s.conns[0].conn.Close() // An error means that it is closed already.
		s.conns = slices.Delete(s.conns, 0, 1)
	}
	s.conns = append(s.conns, stranger{conn, time.Now()})
	return true
}

// noteState is the server's ConnState.
func (s *strangers) noteState(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		s.forget(conn)
	}
}

// welcome wraps the handler behind the guard. A connection that brings a request so far is no longer a stranger's.
func (s *strangers) welcome(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, _ := r.Context().Value(connKey{}).(net.Conn)
		s.forget(conn)
		next.ServeHTTP(w, r)
	})
}

func (s *strangers) forget(conn net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conns = slices.DeleteFunc(s.conns, func(other stranger) bool { return other.conn == conn })
}
