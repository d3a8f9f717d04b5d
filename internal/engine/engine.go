// Package engine is the seam between the swarm and whatever computes a reply.
// An engine is given verified slices through Weights, and knows nothing of
// peers. The swarm learns a model's routing only by being asked.
package engine

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Weights gives an engine the verified slices of one model, by their indexes
// in its manifest. It is safe for concurrent use.
type Weights interface {
	// Ready reports whether Acquire would return without waiting.
	Ready(slices []int) bool

	// Acquire waits until all the slices are on local disk, and keeps them
	// there until release is called. It takes at most MaxAsk slices.
	Acquire(ctx context.Context, slices []int) (release func(), err error)

	// MaxAsk returns how many slices fit on the disk at once, beside the
	// dense ones. An engine that needs more takes them in groups.
	MaxAsk() int

	// Read returns an acquired slice, in buf if it fits. The bytes are
	// verified as they are read; a slice that has rotted is fetched again.
	Read(ctx context.Context, slice int, buf []byte) ([]byte, error)
}

// Cache is Weights for an engine that keeps slices in its memory from one turn to the next.
// Such an engine must see to it that the disk has them too.
type Cache interface {
	Weights

	// Locate is like Read, for an engine that computes in another process and reads the slice there.
	// If that read fails, the engine calls Verify and acquires the slice again.
	Locate(ctx context.Context, slice int) (manifest.Location, error)

	// Expect starts to fetch slices that the engine is about to acquire, and others that it guesses it will, the
	// soonest first. They replace those of the last call, and are given up when ctx ends. It does not wait,
	// and returns those of both lists that have yet to come. On a disk that would have to evict for them, it does nothing.
	Expect(ctx context.Context, needed, guessed []int) (absent []int)

	// Fits reports whether the disk could hold all the slices at once, beside the dense ones.
	Fits(slices []int) bool

	// Pin counts as a use of the slices, and spares them from eviction until
	// release is called. They need not be on the disk.
	Pin(slices []int) (release func())

	// Modified returns when a slice's file was last written, without reading it.
	Modified(slice int) (time.Time, error)

	// Verify reads a slice's file, and drops it if it is damaged. It fetches nothing.
	Verify(slice int) error

	// Restore verifies the bytes of a slice, and writes them to the disk.
	Restore(slice int, data []byte) error
}

// Engine computes replies with one model.
type Engine interface {
	// Chat computes one reply, and passes it to emit piece by piece. An error
	// from emit ends the chat, and is returned. A request that cannot be
	// answered as it stands gives a *RequestError or a *TooLongError.
	Chat(ctx context.Context, req Request, emit func(Piece) error) (Result, error)

	// Close releases what the engine holds.
	Close() error
}
