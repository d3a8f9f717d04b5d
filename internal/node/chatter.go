package node

import (
	"context"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Chatter is a node that runs models. It keeps the slices that its chats have used, and serves them to others.
type Chatter struct {
	*Volunteer
	*chatter.Chatter
}

// StartChatter starts a chatter.
func StartChatter(ctx context.Context, cfg Config) (*Chatter, error) {
	return start(ctx, wire.Chatter, cfg, func(n *Node) (*Chatter, error) {
		v, err := startVolunteer(n)
		if err != nil {
			return nil, err
		}
		c := chatter.New(n.ctx, chatter.Config{
			DataDir: cfg.DataDir, SwarmDir: n.swarmDir, Metadata: n.metadata, SiblingMetadata: cfg.siblingMetadata(),
			Store: v.store, Inventory: v.inventory, Trackers: v.trackers, Exchange: v.exchange, DownloadCap: v.down,
			Paused: v.Paused, Patience: cfg.Patience, Private: n.cfg.Private, TokenTime: cfg.TokenTime, Llama: cfg.Llama, Log: n.log,
			EndedPrivacy: lastEndedMark(cfg.DataDir), Preload: cfg.Preload,
			OwnedByService: cfg.OwnedByService, PublishedFrom: cfg.publishedFrom, BeforeChat: func() { v.chatted.Store(true) },
		})
		n.own(closerFunc(c.CloseEngines))
		n.tasks.Go(c.RunHousekeeping)
		return &Chatter{v, c}, nil
	})
}

// SetLimits is like Volunteer.SetLimits, and also applies the limits on fetching in the background.
func (c *Chatter) SetLimits(l Limits) {
	c.Volunteer.SetLimits(l)
	c.LimitIdleFetching(l.IdleHalted, l.NoFill)
}

// closerFunc makes a function an io.Closer.
type closerFunc func() error

func (f closerFunc) Close() error { return f() }

// LazyChatter is a chatter that starts only when it is first needed. A donor's process has one, since its owner may
// never chat.
type LazyChatter struct {
	start func() (*Chatter, error)

	mu      sync.Mutex
	chatter *Chatter
	closed  bool
}

// NewLazyChatter returns a LazyChatter that will call start when a chatter is first needed.
func NewLazyChatter(start func() (*Chatter, error)) *LazyChatter { return &LazyChatter{start: start} }

// Get returns the chatter, starting it if need be.
func (l *LazyChatter) Get() (_ *Chatter, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil, errClosed
	}
	if l.chatter == nil {
		l.chatter, err = l.start()
	}
	return l.chatter, err
}

// Started returns the chatter, or nil if it has not started.
func (l *LazyChatter) Started() *Chatter {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.chatter
}

// Close closes the chatter if it has started, and keeps it from starting later.
func (l *LazyChatter) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	if l.chatter == nil {
		return nil
	}
	return l.chatter.Close()
}
