// Package engine defines the interface between the swarm and whatever computes a reply. An engine
// gets verified slices through Weights, and knows nothing of peers. The swarm learns which experts
// a chat needs only from the engine's requests for them.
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
	// there until release is called. It takes at most MaxAsk slices, and returns a TooManyError if
	// several experts turn out not to fit at once. The caller may hold no other experts meanwhile.
	Acquire(ctx context.Context, slices []int) (release func(), err error)

	// MaxAsk returns the most slices that one call of Acquire may ask for, which is how many fit on
	// the disk beside the dense ones. An engine that needs more acquires them in groups.
	MaxAsk() int

	// Read returns an acquired slice, using buf if it is large enough. The bytes are verified as
	// they are read, and a slice that is damaged on disk is fetched again.
	Read(ctx context.Context, slice int, buf []byte) ([]byte, error)
}

// Cache extends Weights for an engine that keeps slices in its memory from one turn to the next.
// Such an engine must make sure that the disk has those slices too, so that the turn can be
// repeated offline after a restart.
type Cache interface {
	Weights

	// Locate is like Read, for an engine that computes in another process and reads the slice there.
	// If that read fails, the engine calls Verify and acquires the slice again.
	Locate(ctx context.Context, slice int) (manifest.Location, error)

	// Expect starts to prefetch slices: those that the engine is about to acquire, and others that
	// it guesses it will need, the soonest first. Each call replaces the lists of the call before,
	// and the fetching stops when ctx ends. Expect does not wait. It returns the slices in either
	// list that are not on the disk yet. It does nothing if storing them would evict other slices.
	Expect(ctx context.Context, needed, guessed []int) (absent []int)

	// Fits reports whether the disk could hold all the slices at once, beside the dense ones.
	Fits(slices []int) bool

	// FitsNow is like Fits, but also counts the disk's free space, and what other chats and pulls need.
	FitsNow(slices []int) bool

	// Pin marks slices as recently used, and has them evicted only after all others until release is
	// called. They need not be on the disk.
	Pin(slices []int) (release func())

	// Modified returns when a slice's file was last written, without reading it.
	Modified(slice int) (time.Time, error)

	// Verify reads a slice's file, and drops it if it is damaged. It fetches nothing.
	Verify(slice int) error

	// Restore verifies the bytes of a slice, and writes them to the disk.
	Restore(slice int, data []byte) error

	// Refetch fetches slices that no reply needs. It waits for as long as they are arriving,
	// but never for room on the disk.
	Refetch(ctx context.Context, slices []int) error

	// RefetchPromptly is like Refetch, but gives up after a few seconds in which nothing arrives, since it holds up a finished reply.
	RefetchPromptly(ctx context.Context, slices []int) error
}

// Engine computes replies with one model.
type Engine interface {
	// Chat computes one reply, and passes it to emit piece by piece. An error
	// from emit ends the chat, and is returned. A request that cannot be
	// answered unless it is changed gives a *RequestError or a *TooLongError.
	Chat(ctx context.Context, req Request, emit func(Piece) error) (Result, error)

	// Close releases what the engine holds.
	Close() error
}

// Tokenizer is an engine that can say how its model reads a request.
type Tokenizer interface {
	Engine

	// Tokenize returns the tokens of a request's prompt, and needs no experts. A bare Prompt gets no token to begin it. It
	// returns a *TooLongError, with an estimate, if they are far more than the context holds.
	Tokenize(ctx context.Context, req Request) ([]int32, error)
}
