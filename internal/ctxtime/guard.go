package ctxtime

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"
)

// ErrStalled means that a call given to Within, or an earlier one with the same Guard, has not returned in time.
var ErrStalled = errors.New("the drive does not answer")

// A Guard bounds the wait for calls that nothing can cancel, such as reads of a network drive whose server is off. While one call is
// overdue, later ones fail at once, so a dead drive costs one wait and few threads. The zero value is ready for concurrent use.
type Guard struct {
	overdue atomic.Int32
	// Buffers, unless it is nil, keeps those of ReadAt for its later calls.
	Buffers chan []byte
	// Crowded means that many reads share the drive, so a call's time starts again whenever one of them returns. That suits only a
	// finite job, since reads from memory could otherwise keep a hung call waiting for ever.
	Crowded bool
	// reads counts the reads that have returned, if the drive is crowded.
	reads atomic.Int64
}

// Stalled reports whether a call is overdue.
func (g *Guard) Stalled() bool { return g.overdue.Load() > 0 }

// Within returns the result of call, or ErrStalled after the limit. The call may then go on running, so it must write to nothing that
// the caller uses. A result that comes too late is closed, if it is an io.Closer.
func Within[T any](g *Guard, limit time.Duration, call func() (T, error)) (none T, _ error) {
	if g.Stalled() {
		return none, ErrStalled
	}
	var result T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = call()
	}()
	// The wait is in several parts, so that a process which is suspended loses only one of them.
	const parts = 4
	for silent := 0; silent < parts; silent++ {
		reads := g.reads.Load()
		select {
		case <-done:
			return result, err
		case <-time.After(limit / parts):
		}
		if g.reads.Load() != reads {
			silent = -1
		}
	}
	g.overdue.Add(1)
	go func() {
		defer g.overdue.Add(-1)
		<-done
		if closer, ok := any(result).(io.Closer); ok && err == nil {
			closer.Close()
		}
	}()
	return none, ErrStalled
}

// ReadAt is like r.ReadAt, with a limit for each piece, so that a drive which is only slow does not run out of time.
func (g *Guard) ReadAt(limit time.Duration, r io.ReaderAt, p []byte, offset int64) (n int, _ error) {
	pieceBytes := 1 << 20
	if g.Crowded {
		pieceBytes = 128 << 10
	}
	for piece := range slices.Chunk(p, pieceBytes) {
		at := offset + int64(n)
		// A read that ends too late must not write into p.
		var buffer []byte
		select {
		case buffer = <-g.Buffers:
		default:
		}
		buffer = slices.Grow(buffer[:0], len(piece))[:len(piece)]
		read, err := Within(g, limit, func() (int, error) { return r.ReadAt(buffer, at) })
		n += copy(piece, buffer[:read])
		if err != nil {
			return n, err
		}
		if g.Crowded {
			g.reads.Add(1)
		}
		select {
		case g.Buffers <- buffer:
		default:
		}
	}
	return n, nil
}

// Close closes a file that was only read. That has a limit too, since it may ask the file's server.
func (g *Guard) Close(limit time.Duration, file io.Closer) {
	if _, err := Within(g, limit, func() (any, error) { return nil, file.Close() }); err != nil {
		go file.Close()
	}
}
