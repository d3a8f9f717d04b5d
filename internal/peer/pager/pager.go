// Package pager gives an engine the slices of one model, fetching each from the
// swarm the first time that it is needed. A chat whose slices are all on disk
// waits for nothing outside this machine.
package pager

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// crowdedPause is the time between two tries to acquire slices while other chats have pinned all the disk space.
	crowdedPause = 200 * time.Millisecond
	// crowdedPatience is how long a chat keeps trying to get disk space that other chats have pinned, before it fails.
	crowdedPatience = 20 * time.Second
	// crowdedTries is the fewest times that a chat tries to get disk space that other chats have pinned, even if its time is up,
	// since the machine may have been asleep.
	crowdedTries = 4
	// rereads is how many times one Read fetches a damaged slice again before it gives up on the disk.
	rereads = 3
)

// Exchange fetches slices into the store.
type Exchange interface {
	Fetch(ctx context.Context, class wire.Class, refs ...manifest.Ref) error
	Counted(model manifest.ModelID, demand []wire.Demand)
	Prefetch(model manifest.ModelID, likely []wire.Demand)
	Fill(model manifest.ModelID, groups [][]uint32)
	Used(refs ...manifest.Ref)
	BeginTurn()
	EndTurn()
}

// Trackers keeps the swarm's counts of which slices chats use.
type Trackers interface {
	Demand(ctx context.Context, model manifest.ModelID) ([]wire.Demand, error)
	Used(refs ...manifest.Ref)
}

// Config describes a Pager.
type Config struct {
	Manifest   *manifest.Manifest
	Store      *store.Store
	Exchange   Exchange
	Trackers   Trackers
	Prefetcher *Prefetcher
	Filler     *Filler
}

// Pager implements engine.Cache.
type Pager struct {
	cfg Config
	// expertBytes is the size of the model's largest expert.
	expertBytes int64
	maxAsk      int
	// crowded is a semaphore that lets only one call of Acquire at a time retry for disk space.
	crowded chan struct{}

	expected expectations

	mu sync.Mutex
	// used says for each slice whether an engine has asked for it.
	used []bool
	// turns counts the replies that are being written.
	turns int
	// stopPrefetch ends the prefetching of the model. It is nil while the model is not being prefetched.
	stopPrefetch func()
}

// New returns a Pager, or an error if the store's cap cannot hold the dense
// weights and one expert.
func New(cfg Config) (*Pager, error) {
	m := cfg.Manifest
	p := &Pager{cfg: cfg, expertBytes: 1, crowded: make(chan struct{}, 1), used: make([]bool, m.Len())}
	for i := m.Dense(); i < m.Len(); i++ {
		p.expertBytes = max(p.expertBytes, int64(m.SliceBytes(i)))
	}
	_, capBytes := cfg.Store.Usage()
	if minBytes := m.DenseBytes() + p.expertBytes; capBytes < minBytes {
		return nil, fmt.Errorf("a disk cap of %v is too small for model %q, which needs at least %v; raise it",
			units.Bytes(capBytes), m.Name(), units.Bytes(minBytes))
	}
	p.maxAsk = int(min((capBytes-m.DenseBytes())/p.expertBytes, int64(m.Len())))
	return p, nil
}

// MaxAsk implements engine.Weights.
func (p *Pager) MaxAsk() int { return p.maxAsk }

// Ready implements engine.Weights.
func (p *Pager) Ready(indexes []int) bool {
	return !slices.ContainsFunc(indexes, func(i int) bool { return !p.cfg.Store.Has(p.cfg.Manifest.Slice(i).Hash) })
}

// Acquire implements engine.Weights.
func (p *Pager) Acquire(ctx context.Context, indexes []int) (release func(), err error) {
	p.noteUse(indexes)
	release, err = p.acquire(ctx, indexes)
	if !errors.Is(err, store.ErrFull) {
		return release, err
	}

	// Other chats have pinned all the disk space. Calls that each held a part of it could
	// deadlock, so each releases what it holds, and they retry one at a time.
	select {
	case p.crowded <- struct{}{}:
		defer func() { <-p.crowded }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	for waited := time.Duration(0); waited < crowdedPatience; {
		began := time.Now()
		release, err = p.acquire(ctx, indexes)
		if !errors.Is(err, store.ErrFull) {
			return release, err
		}
		if !ctxtime.Sleep(ctx, crowdedPause) {
			return nil, context.Cause(ctx)
		}
		waited += min(time.Since(began), crowdedPatience/crowdedTries)
	}
	return nil, err
}

func (p *Pager) acquire(ctx context.Context, indexes []int) (release func(), err error) {
	release = p.Pin(indexes)
	if missing := p.cfg.Manifest.RefsOf(p.absent(indexes)); len(missing) > 0 {
		p.startPrefetch()
		if err := p.cfg.Exchange.Fetch(ctx, wire.ClassDemand, missing...); err != nil {
			release()
			return nil, err
		}
	}
	return release, nil
}

// noteUse tells the exchange and the trackers of the slices that the engine uses for the first time, whether or not they had to be fetched.
// Other chatters prefetch by the trackers' counts of those.
func (p *Pager) noteUse(indexes []int) {
	var first []manifest.Ref
	p.mu.Lock()
	for _, i := range indexes {
		if !p.used[i] {
			p.used[i] = true
			first = append(first, p.cfg.Manifest.Ref(i))
		}
	}
	p.mu.Unlock()
	if len(first) > 0 {
		p.cfg.Exchange.Used(first...)
		p.cfg.Trackers.Used(first...)
		p.cfg.Filler.used(p.cfg.Manifest, first)
	}
}

// Read implements engine.Weights.
func (p *Pager) Read(ctx context.Context, index int, buf []byte) (data []byte, err error) {
	err = p.refetching(ctx, index, func(slice manifest.Slice) (err error) {
		data, err = p.cfg.Store.Read(slice, buf)
		return err
	})
	return data, err
}

// Locate implements engine.Cache.
func (p *Pager) Locate(ctx context.Context, index int) (location manifest.Location, err error) {
	err = p.refetching(ctx, index, func(slice manifest.Slice) (err error) {
		location, err = p.cfg.Store.Locate(slice)
		return err
	})
	return location, err
}

// refetching calls read on a slice. If the slice turns out to be damaged or missing, it fetches the slice and calls read again.
func (p *Pager) refetching(ctx context.Context, index int, read func(manifest.Slice) error) error {
	m := p.cfg.Manifest
	for try := 0; ; try++ {
		err := read(m.Slice(index))
		if err == nil {
			return nil
		}
		lost := errors.Is(err, store.ErrRotten) || errors.Is(err, store.ErrMissing)
		if try == rereads || !lost {
			return fmt.Errorf("reading %s of model %q: %w", m.Describe(index), m.Name(), err)
		}
		if err := p.cfg.Exchange.Fetch(ctx, wire.ClassDemand, m.Ref(index)); err != nil {
			return err
		}
	}
}
