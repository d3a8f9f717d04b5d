// Package exchange moves slices between this node and its neighbours. Package
// schedule makes every decision; this one carries them out on connections and
// the store, and verifies all that arrives.
//
// One lock guards the scheduler. No weights are read, written or verified under it:
// each connection has a goroutine that reads, verifies and stores, and while there
// is something to send, one that reads the disk and writes. The only disk work
// under it is to give up an unfinished slice.
package exchange

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Trackers finds peers. Nothing that it says is trusted.
type Trackers interface {
	// Lookup returns the sources of each slice.
	Lookup(ctx context.Context, refs []manifest.Ref, class wire.Class) ([][]wire.Source, error)
	// Neighbours returns up to n peers with uplink to spare for a model.
	Neighbours(ctx context.Context, model manifest.ModelID, n int) ([]wire.Source, error)
	// Model adds the manifest of a listed model to the metadata.
	Model(ctx context.Context, name string) (*manifest.Manifest, error)
}

// Config describes an Exchange.
type Config struct {
	Host     *network.Host
	Trackers Trackers
	Metadata *metadata.Store
	Reader   store.Reader // what is served
	Store    *store.Store // where fetched slices go; nil for a seed

	// Web fetches the models that were published from a web server. If it is nil, only peers supply them.
	Web *httprange.Client

	// Up caps the bytes of weights that are sent a second. Nil or rate.Inf is no cap, and the limit may change.
	Up *rate.Limiter
	// Down caps what is received. Nil is no cap.
	Down *DownloadCap
	// Rates says how fast the link is. If it is nil, Host.Rates does.
	Rates func() network.Rates
	// Patience replaces DefaultPatience.
	Patience time.Duration
	// Private keeps the node from telling or serving what it holds.
	Private bool
	// SeedOnly is as in schedule.Config.
	SeedOnly bool
	// NoRelay keeps the node from fetching slices for others.
	NoRelay bool
	Log     *slog.Logger
}

// Exchange is one node's side of the swarm's traffic in slices.
type Exchange struct {
	cfg     Config
	role    wire.Role
	up      *network.Cap
	ctx     context.Context // ends when Run does
	stop    context.CancelFunc
	work    sync.WaitGroup
	buffers sync.Pool // of *[]byte

	sentBytes, receivedBytes, webBytes atomic.Int64
	overhead                           overheadMeter

	mu       sync.Mutex
	sched    *schedule.Scheduler
	links    map[wire.PeerID]*link
	models   map[manifest.ModelID]*manifest.Manifest // kept, so that a withdrawal cannot pull one from under a chat
	likely   map[manifest.ModelID][]wire.Demand      // as last given to Prefetch
	incoming map[manifest.Ref]*incoming
	waiting  map[manifest.Ref][]*fetch
	queued   map[*fetch]bool // the fetches that no chat awaits
	grace    time.Duration   // what the scheduler allows for a shortage of CPU
	alarm    *time.Timer
	alarmAt  time.Time // zero if the alarm is not set

	web        map[manifest.ModelID]*webServer
	assemblies map[manifest.Ref]*assembly

	guestBudget *rate.Limiter // slices that a chatter may yet store for others
	diskFullAt  time.Time     // when the store last refused a slice
	learning    bool          // a manifest is being fetched for a neighbour
}

// New returns an Exchange, which answers peers from then on.
func New(cfg Config) *Exchange {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.Rates == nil {
		cfg.Rates = cfg.Host.Rates
	}
	if cfg.Patience == 0 {
		cfg.Patience = DefaultPatience
	}
	if cfg.Down == nil {
		cfg.Down = new(DownloadCap)
	}
	x := &Exchange{
		cfg:      cfg,
		role:     cfg.Host.Self().Role,
		up:       network.NewCap(cfg.Up),
		buffers:  sync.Pool{New: func() any { return new([]byte) }},
		links:    map[wire.PeerID]*link{},
		models:   map[manifest.ModelID]*manifest.Manifest{},
		likely:   map[manifest.ModelID][]wire.Demand{},
		incoming: map[manifest.Ref]*incoming{},
		waiting:  map[manifest.Ref][]*fetch{},
		queued:   map[*fetch]bool{},

		web:        map[manifest.ModelID]*webServer{},
		assemblies: map[manifest.Ref]*assembly{},

		guestBudget: newGuestBudget(),
	}
	x.ctx, x.stop = context.WithCancel(context.Background())
	x.sched = schedule.New(schedule.Config{
		Effects: effects{x}, Facts: facts{x}, Web: webServers{x}, SeedOnly: cfg.SeedOnly, NoHelp: !x.helps(),
		Tuning: schedule.DefaultTuning(),
		Rand:   rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}, time.Now())
	x.alarm = time.AfterFunc(time.Hour, x.ring)
	if !cfg.Private {
		cfg.Host.Handle(network.Exchange, func(conn network.Conn) { x.join(conn, false) })
	}
	return x
}

// Run follows the store and the metadata until ctx ends, and then closes every connection.
func (x *Exchange) Run(ctx context.Context) error {
	unwatch := x.cfg.Reader.Watch(func(e store.Event) { x.do(func() { x.recheck(e.Hash) }) })
	for ctx.Err() == nil {
		changed := x.cfg.Metadata.Changed()
		x.do(x.replayFollows)
		x.do(webServers{x}.dropMoved)
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	unwatch()

	x.mu.Lock()
	x.stop()
	x.alarm.Stop()
	for _, l := range x.links {
		l.close()
	}
	x.mu.Unlock()
	x.work.Wait()
	return nil
}

// do reports events to the scheduler, and lets it act on them. Once the
// Exchange has stopped it does nothing, so no goroutine can be started late.
func (x *Exchange) do(events func()) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.ctx.Err() != nil {
		return
	}
	x.sched.At(time.Now())
	x.grace = x.sched.Grace()
	x.cfg.Host.SetGrace(x.grace)
	x.sched.DownloadCap = x.cfg.Down.state(x.cfg.Patience / 3)
	events()
	x.setAlarm(x.sched.Act())
}

// setAlarm has the scheduler woken at a time, and no sooner. It runs under the lock.
func (x *Exchange) setAlarm(at time.Time) {
	switch {
	case x.alarmAt.IsZero() || at.Before(x.alarmAt):
		x.alarm.Reset(time.Until(at))
	case at.After(x.alarmAt):
		// A timer that is merely reset to later still wakes the runtime at its old time. Making a new one clears the old one away.
		x.alarm.Stop()
		x.alarm = time.AfterFunc(time.Until(at), x.ring)
	}
	x.alarmAt = at
}

func (x *Exchange) ring() { x.do(func() { x.alarmAt = time.Time{} }) }

// recheck tells the scheduler, and those who wait, whether a slice is here.
// It asks the store, because the store's events trail its changes.
func (x *Exchange) recheck(h manifest.Hash) {
	has := x.cfg.Reader.Has(h)
	for _, m := range x.models {
		for _, ref := range m.Refs(h) {
			switch {
			case has:
				x.sched.Gained(ref)
				x.finish(ref, nil)
			case x.sched.InTransit(ref): // the store has no part in it
			case x.cfg.Store == nil:
				x.sched.Lost(ref, manifest.ChunkSet{})
			default:
				x.sched.Lost(ref, x.cfg.Store.Have(h).Union(x.assembled(ref)))
			}
		}
	}
}

// BeginTurn reports that a chat has started on a reply. The longer the swarm
// then keeps it waiting, the sooner other peers serve it.
func (x *Exchange) BeginTurn() { x.do(x.sched.BeginTurn) }

// EndTurn reports that the reply is over.
func (x *Exchange) EndTurn() { x.do(x.sched.EndTurn) }

// Used reports slices that an engine has asked for, whether they were here or not.
// From them the scheduler judges how many of the swarm's popular slices this chat will need.
func (x *Exchange) Used(refs ...manifest.Ref) { x.do(func() { x.sched.Used(refs...) }) }

// Prefetch replaces the list of a model's slices to fetch when the downlink has
// nothing better to do. They never displace a stored slice.
func (x *Exchange) Prefetch(model manifest.ModelID, likely []wire.Demand) {
	likely = x.fitting(model, likely)
	x.do(func() {
		x.likely[model] = likely
		x.sched.Prefetch(model, likely)
	})
}

// Fill replaces the rest of a model that is fetched when there is nothing else to fetch, and only
// from sources with uplink to spare. An earlier group of slices goes first. They never displace a stored slice.
func (x *Exchange) Fill(model manifest.ModelID, groups [][]uint32) {
	x.do(func() { x.sched.Fill(model, groups) })
}

// Discover connects to some peers that have a model's popular slices, unless there are enough
// neighbours already. Between turns, slices are prefetched only from neighbours.
func (x *Exchange) Discover(model manifest.ModelID) {
	const enough = 8
	x.do(func() {
		if len(x.links) < enough && !x.cfg.SeedOnly {
			effects{x}.Discover(model, enough)
		}
	})
}

// fitting cuts a list of slices short where the missing ones would take more
// than half the free room. The rest is kept for slices that are surely needed.
func (x *Exchange) fitting(model manifest.ModelID, likely []wire.Demand) []wire.Demand {
	m, ok := x.cfg.Metadata.Model(model)
	if !ok {
		return nil
	}
	roomBytes := x.cfg.Store.SpareBytes() / 2
	for k, use := range likely {
		if int64(use.Index) >= int64(m.Len()) {
			return likely[:k]
		}
		if s := m.Slice(int(use.Index)); !x.cfg.Store.Has(s.Hash) {
			roomBytes -= int64(s.Bytes)
		}
		if roomBytes < 0 {
			return likely[:k]
		}
	}
	return likely
}

// Load returns the uplink's capacity as measured so far, and the share in use.
func (x *Exchange) Load() (upBytesPerS int64, load float64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.sched.At(time.Now())
	return x.sched.Load()
}

// Stats describes an Exchange's work.
type Stats struct {
	schedule.Stats
	SentBytes     int64 // of weights
	ReceivedBytes int64
	WebBytes      int64                    // of those, from web servers
	Paths         [network.Relayed + 1]int // neighbours by how they are reached
}

// Stats returns the current figures.
func (x *Exchange) Stats() Stats {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.sched.At(time.Now())
	stats := Stats{Stats: x.sched.Stats(), SentBytes: x.sentBytes.Load(), ReceivedBytes: x.receivedBytes.Load(), WebBytes: x.webBytes.Load()}
	for _, l := range x.links {
		stats.Paths[l.conn.Path()]++
	}
	return stats
}
