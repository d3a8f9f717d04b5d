// Package webserver plays a scenario's web server, and carries the product's HTTP requests to it.
//
// The lab's links carry only the swarm's frames, and charge weights at the run's scale. So a request and the head of
// its answer travel as control frames, and the body as frames of weights. As with HTTP/1.1 over TLS, a connection
// pays for its handshakes, serves one request at a time, and is kept for the next.
package webserver

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"path"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// protocol identifies the web server's connections. It is a protocol number that the product does not use.
const protocol network.Protocol = 200

// framesPerBody keeps a frame small beside a link's queue, so that a body arrives gradually.
const framesPerBody = 16

// URL returns the address of a file on the server that listens at addr.
func URL(id wire.PeerID, addr netip.AddrPort, file string) string {
	return fmt.Sprintf("http://%v/%x/%s", addr, id[:], filepath.Base(file))
}

// Serve makes a host answer requests for the files in dir.
func Serve(host *network.Host, dir string) {
	host.Handle(protocol, func(conn network.Conn) {
		defer conn.Close()
		for frames := wire.NewReader(conn); answer(conn, frames, dir) == nil; {
		}
	})
}

func answer(conn network.Conn, frames *wire.Reader, dir string) error {
	head, err := readHead(frames)
	if err != nil {
		return err
	}
	req, err := http.ReadRequest(head)
	if err != nil {
		return err
	}
	recorder := httptest.NewRecorder()
	http.ServeFile(recorder, req, filepath.Join(dir, path.Base(req.URL.Path)))
	resp := recorder.Result()
	body := recorder.Body.Bytes()
	defer resp.Body.Close()
	resp.ContentLength = int64(len(body))
	dump, err := httputil.DumpResponse(resp, false)
	if err != nil {
		return err
	}
	out := wire.Append(nil, &wire.Hashes{Data: dump})
	for piece := range slices.Chunk(body, 1+len(body)/framesPerBody) {
		out = wire.Append(out, &wire.Chunks{Data: piece})
	}
	_, err = conn.Write(out)
	return err
}

func readHead(frames *wire.Reader) (*bufio.Reader, error) {
	m, err := frames.Read()
	head, ok := m.(*wire.Hashes)
	if !ok {
		return nil, errors.Join(wire.ErrMalformed, err)
	}
	return bufio.NewReader(bytes.NewReader(head.Data)), nil
}

// Transport implements http.RoundTripper for the addresses that URL makes, all of one server.
type Transport struct {
	host func() *network.Host
	idle chan *connection
}

// NewTransport takes a function because a node needs its Transport before it has a host.
func NewTransport(host func() *network.Host) *Transport {
	return &Transport{host, make(chan *connection, httprange.MaxRequests)}
}

type connection struct {
	network.Conn
	frames *wire.Reader
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(req *http.Request) (*http.Response, error) {
	conn, err := t.connect(req)
	if err != nil {
		return nil, err
	}
	b := &body{conn: conn, idle: t.idle, left: -1, unwatch: context.AfterFunc(req.Context(), func() { conn.Close() })}
	resp, err := conn.exchange(req)
	if err != nil {
		return nil, errors.Join(err, b.Close())
	}
	b.left = resp.ContentLength
	resp.Body = b
	return resp, nil
}

func (t *Transport) connect(req *http.Request) (*connection, error) {
	select {
	case conn := <-t.idle:
		return conn, nil
	default:
	}
	server := wire.Peer{Role: wire.Seed, Reach: wire.ReachDialable, Addrs: []string{req.URL.Host}}
	if err := server.ID.UnmarshalText([]byte(path.Base(path.Dir(req.URL.Path)))); err != nil {
		return nil, err
	}
	conn, err := t.host().Dial(req.Context(), server, protocol, network.DialOptions{})
	if err != nil {
		return nil, err
	}
	frames := wire.NewReader(conn)
	frames.Weights = func(_ *wire.Chunks, n int) ([]byte, error) { return make([]byte, n), nil }
	return &connection{conn, frames}, nil
}

func (c *connection) exchange(req *http.Request) (*http.Response, error) {
	dump, err := httputil.DumpRequest(req, false)
	if err != nil {
		return nil, err
	}
	if _, err := c.Write(wire.Append(nil, &wire.Hashes{Data: dump})); err != nil {
		return nil, err
	}
	head, err := readHead(c.frames)
	if err != nil {
		return nil, err
	}
	return http.ReadResponse(head, req)
}

type body struct {
	conn    *connection
	idle    chan *connection
	unwatch func() bool
	left    int64
	// rest is the part of the last frame that has not been read yet.
	rest []byte
}

func (b *body) Read(p []byte) (int, error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	if len(b.rest) == 0 {
		m, err := b.conn.frames.Read()
		piece, ok := m.(*wire.Chunks)
		if !ok {
			return 0, errors.Join(io.ErrUnexpectedEOF, err)
		}
		b.rest = piece.Data
	}
	n := copy(p, b.rest)
	b.rest = b.rest[n:]
	b.left -= int64(n)
	return n, nil
}

// Close keeps the connection if the whole body has been read.
func (b *body) Close() error {
	if b.unwatch() && b.left == 0 {
		select {
		case b.idle <- b.conn:
			return nil
		default:
		}
	}
	return b.conn.Close()
}
