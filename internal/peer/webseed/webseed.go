// Package webseed fetches a model's chunks from the web server at which it was published.
//
// A Session takes the scheduler's asks for chunks, and turns them into HTTP range requests, as few as will keep the link full
// and its queue short. A server is trusted no more than a peer: the Session hands over bytes, and its caller verifies them.
//
// A web server has no chunk hashes to send. Until a peer supplies them, a slice's chunks wait in an Assembly.
// Once all the chunks are there, their hashes are computed and checked against the manifest.
package webseed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// failurePause is how long a failed request waits before it is reported, so that it is not retried at once.
const failurePause = 300 * time.Millisecond

var errOtherFile = errors.New("the file on the server has changed")

// Chunk is a chunk as the server sent it, unverified.
type Chunk struct {
	Slice, Number int
	// Data holds the chunk's bytes. The Receiver may keep it.
	Data []byte
	// Held is how long the chunk waited between the scheduler's ask and the request to the server.
	Held time.Duration
}

// Receiver is told of each chunk that arrives or fails. It is called from several goroutines at once, and while it blocks, that response is not read.
type Receiver interface {
	Arrived(Chunk)
	Failed(slice int, chunks manifest.ChunkSet, err error)
}

// Server is the web server that has one model's files. It remembers redirects and rate limiting from one Session to the next.
type Server struct {
	layout *manifest.Layout
	files  []*httprange.File
	// fileBytes has the size that each file had when it was published.
	fileBytes []int64
	// rateLimited means that the server has answered some request with "busy", so it probably limits the number of requests.
	rateLimited atomic.Bool
	// pinged is the index of the file that Ping asks for first.
	pinged atomic.Int32
}

// NewServer returns the Server of a model, given the URL of the model's first file.
func NewServer(client *httprange.Client, m *manifest.Manifest, address string) (*Server, error) {
	addresses, err := gguf.PartNames(address, 0, len(m.FileBytes()))
	if err != nil {
		return nil, err
	}
	s := &Server{layout: m.Layout, fileBytes: m.FileBytes(), files: make([]*httprange.File, len(addresses))}
	for i, address := range addresses {
		s.files[i], err = client.File(address)
		if err != nil {
			return nil, err
		}
	}
	return s, nil
}

// ForgetRedirects makes the next requests follow the redirects from the start, after the server has sent wrong bytes.
func (s *Server) ForgetRedirects() {
	for _, f := range s.files {
		f.SentWrongBytes()
	}
}

// Rationed reports whether the server is known to be up, and allows so few requests that none should be spent on a Ping.
func (s *Server) Rationed() bool { return slices.ContainsFunc(s.files, (*httprange.File).Rationed) }

// StatedWait returns the longest httprange.File.StatedWait of the model's files.
func (s *Server) StatedWait() (wait time.Duration) {
	for _, f := range s.files {
		wait = max(wait, f.StatedWait())
	}
	return wait
}

// Ping fetches one byte, which shows that the server is up and supports range requests. Any part of a split model will
// do, since one that has gone or changed says nothing of the others.
func (s *Server) Ping(ctx context.Context) (route httprange.Route, err error) {
	for range s.files {
		file := s.pinged.Load()
		var answer httprange.Range
		answer, err = s.firstByte(ctx, int(file))
		route = answer.Route
		if err != nil {
			s.pinged.Store((file + 1) % int32(len(s.files)))
		}
		if !errors.Is(err, errOtherFile) && !errors.Is(err, httprange.ErrRefused) {
			break
		}
	}
	return route, err
}

// firstByte fetches that of one file, and returns the answer, whose body is closed.
func (s *Server) firstByte(ctx context.Context, file int) (httprange.Range, error) {
	body, err := s.get(ctx, manifest.Extent{File: file, Length: 1})
	if err != nil {
		return httprange.Range{}, err
	}
	defer body.Close()
	_, err = io.Copy(io.Discard, body)
	return *body, err
}

func (s *Server) get(ctx context.Context, e manifest.Extent) (*httprange.Range, error) {
	file := s.files[e.File]
	r, err := file.Get(ctx, e.Offset, e.Length)
	// A chunk may take several requests, and fails with any of them. Under a limit on the rate, few would ever be whole.
	for errors.Is(err, httprange.ErrBusy) {
		s.rateLimited.Store(true)
		if ctx.Err() != nil || !file.BusyBriefly() {
			break
		}
		r, err = file.Get(ctx, e.Offset, e.Length)
	}
	if err != nil {
		return nil, err
	}
	if want := s.fileBytes[e.File]; r.FileBytes != want {
		r.Close()
		file.SentWrongBytes()
		return nil, fmt.Errorf("%w: it has %d bytes, but the one that was published had %d", errOtherFile, r.FileBytes, want)
	}
	return r, nil
}

// Session fetches chunks from a Server. It is safe for concurrent use, and only Run blocks.
type Session struct {
	server   *Server
	receiver Receiver
	pacer    Pacer
	probing  atomic.Bool
	wake     chan struct{}

	mu    sync.Mutex
	queue queue
}

// NewSession returns a Session that queues asks at once, and sends requests for them while Run runs. The pacer may be nil.
func NewSession(server *Server, receiver Receiver, pacer Pacer) *Session {
	return &Session{server: server, receiver: receiver, pacer: pacer, wake: make(chan struct{}, 1), queue: newQueue(server.layout)}
}

// Request queues the chunks that the scheduler asks for, and removes those that it cancels. A chunk that is already on its way
// cannot be cancelled.
func (s *Session) Request(r *wire.Request) {
	s.change(func() {
		for _, a := range r.Cancels {
			s.queue.cancel(int(a.Ref.Index), a.Chunks)
		}
		for _, a := range r.Asks {
			s.queue.ask(int(a.Ref.Index), a.Chunks, a.Class, time.Now())
		}
	})
}

// change runs a function that changes the queue under the lock, and wakes Run to look at the result.
func (s *Session) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Run sends requests to the server until ctx ends. It returns once they have all finished.
func (s *Session) Run(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	alarm := time.NewTimer(time.Hour)
	defer alarm.Stop()
	for {
		rate := s.rate()
		s.mu.Lock()
		s.queue.pace.bytesPerS = rate
		s.queue.maxRequests = s.server.files[0].RequestLimit()
		due, wait := s.queue.takeDue(time.Now())
		s.mu.Unlock()
		needsProbe := rate > 0 && len(due) > 0 && s.pacer.ProbeIsDue()
		if needsProbe && !s.probing.Swap(true) {
			requests.Go(func() { s.probe(ctx) })
		}
		for _, r := range due {
			requests.Go(func() { s.fetch(ctx, r) })
		}
		alarm.Reset(wait)
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		case <-alarm.C:
		}
	}
}

// fetch makes one request, and reports each chunk that it completes or fails.
func (s *Session) fetch(ctx context.Context, r request) {
	rest, err := s.read(ctx, r)
	if err != nil {
		ctxtime.Sleep(ctx, failurePause)
	}
	var failed map[int]manifest.ChunkSet
	s.change(func() {
		failed = s.queue.end(rest)
		s.server.files[0].Waste(s.queue.wastedBytes)
		s.queue.wastedBytes = 0
	})
	for slice, chunks := range failed {
		s.receiver.Failed(slice, chunks, err)
	}
}

// read makes one request, and hands over each chunk that it completes. If it fails, it returns the pieces that did not arrive.
func (s *Session) read(ctx context.Context, r request) (rest request, err error) {
	body, err := s.server.get(ctx, r.extent())
	if err != nil {
		return r, err
	}
	defer body.Close()
	for i, p := range r {
		if n, err := io.ReadFull(body, p.buffer()); err != nil {
			s.server.files[p.File].Waste(n)
			return r[i:], fmt.Errorf("reading weights from the web server: %w", err)
		}
		if s.pacer != nil {
			s.pacer.Received(int(p.Length))
		}
		var whole bool
		s.change(func() { whole = s.queue.received(p) })
		if c := p.chunk; whole {
			s.receiver.Arrived(Chunk{Slice: c.slice, Number: c.number, Data: c.data, Held: c.held})
		}
	}
	return nil, nil
}
