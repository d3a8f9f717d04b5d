// Package relay gets a slice to a node that can reach none of its holders, as when
// both are behind symmetric NAT.
//
// The node's Seeker sends dialable volunteers on an errand. Each Volunteer fetches
// the slice as it would for itself: from many holders at once, verified, into its
// store. The trackers then name it as a source like any other, and it serves the
// chunks as they come, within its own upload cap. It keeps the slice, so the next
// such node needs no relay.
//
// Only when no volunteer will go, or none delivers, does the Seeker allow a circuit
// through a tracker.
package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	maxErrands = 16 // in hand at once

	// Strangers may put this many slices on a volunteer's disk, and then one more
	// each errandEvery.
	errandBudget = 256
	errandEvery  = time.Minute

	errandTimeout  = 2 * time.Minute
	askTimeout     = 4 * time.Second
	maxErrandBytes = 64 // of a message's fields
)

// Library describes the slices of the models that this node knows.
type Library interface {
	Slice(manifest.Ref) (manifest.Slice, bool)
}

// Store is the node's disk.
type Store interface {
	Has(manifest.Hash) bool
	Have(manifest.Hash) manifest.ChunkSet
	// Fits reports whether there is room without evicting anything.
	Fits(bytes int64) bool
}

// A Fetch returns when the slices are in the store.
type Fetch func(context.Context, wire.Class, ...manifest.Ref) error

// A Volunteer runs other nodes' errands. It takes only slices of the signed
// catalogue, and gives up nothing of its owner's to make room for them.
type Volunteer struct {
	library Library
	store   Store
	fetch   Fetch
	budget  *rate.Limiter
	fetched atomic.Int64

	mu      sync.Mutex
	errands map[manifest.Ref]bool
}

// NewVolunteer returns a Volunteer. Its Serve is to handle network.Errand.
func NewVolunteer(library Library, store Store, fetch Fetch) *Volunteer {
	return &Volunteer{
		library: library, store: store, fetch: fetch,
		budget:  rate.NewLimiter(rate.Every(errandEvery), errandBudget),
		errands: make(map[manifest.Ref]bool),
	}
}

// FetchedBytes returns how much the Volunteer has fetched for others.
func (v *Volunteer) FetchedBytes() int64 { return v.fetched.Load() }

// Serve answers one request, and returns when the errand is over.
func (v *Volunteer) Serve(c network.Conn) {
	defer c.Close()
	errand, err := readErrand(c)
	if err != nil {
		return
	}
	slice, known := v.library.Slice(errand.Ref)
	if !known {
		return
	}
	accepted, ours := v.accept(errand.Ref, slice)
	if accepted {
		_ = wire.Write(c, errand) // if the asker has gone, others may still want the slice
	}
	if ours {
		c.Close()
		v.run(errand, slice)
	}
}

// accept reports whether the slice will be here, and whether it falls to the caller to fetch it.
func (v *Volunteer) accept(ref manifest.Ref, slice manifest.Slice) (accepted, ours bool) {
	// There must be room for all errands at once, since none has reserved any yet.
	fits := v.store.Fits(maxErrands * int64(slice.Bytes))
	v.mu.Lock()
	defer v.mu.Unlock()
	switch {
	case v.errands[ref] || v.store.Has(slice.Hash):
		return true, false
	case !fits || len(v.errands) >= maxErrands || !v.budget.Allow():
		return false, false
	}
	v.errands[ref] = true
	return true, true
}

func (v *Volunteer) run(errand *wire.Errand, slice manifest.Slice) {
	ctx, cancel := context.WithTimeout(context.Background(), errandTimeout)
	defer cancel()
	if v.fetch(ctx, errand.Class, errand.Ref) == nil { // the asker notices a failure by itself
		v.fetched.Add(int64(slice.Bytes))
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	delete(v.errands, errand.Ref)
}

// readErrand also bounds the time for whatever else is done on c.
func readErrand(c network.Conn) (*wire.Errand, error) {
	if err := c.SetDeadline(time.Now().Add(askTimeout)); err != nil {
		return nil, err
	}
	return wire.ReadOne[*wire.Errand](c, maxErrandBytes)
}
