package pager

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A tracker is polled for its usage counts every quickPoll while they are changing.
// The pause doubles each time that they have not changed, up to slowPoll.
const (
	quickPoll = 500 * time.Millisecond
	slowPoll  = 8 * time.Second
)

// A Prefetcher polls a tracker for the counts of which slices the swarm's chats use, and passes them to the exchange. The exchange
// fetches the slices that this node is likely to need when it has nothing more urgent to do. All of a node's Pagers share one Prefetcher.
type Prefetcher struct {
	exchange Exchange
	trackers Trackers

	mu    sync.Mutex
	polls map[manifest.ModelID]*poll
}

// poll is the goroutine that reads one model's counts.
type poll struct {
	users int
	stop  func()
}

// NewPrefetcher returns a Prefetcher that is doing nothing yet.
func NewPrefetcher(exchange Exchange, trackers Trackers) *Prefetcher {
	return &Prefetcher{exchange: exchange, trackers: trackers, polls: map[manifest.ModelID]*poll{}}
}

// Start has a model prefetched until every caller of Start has called stop.
func (p *Prefetcher) Start(model manifest.ModelID) (stop func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	running := p.polls[model]
	if running == nil {
		ctx, cancel := context.WithCancel(context.Background())
		var done sync.WaitGroup
		running = &poll{stop: func() { cancel(); done.Wait() }}
		done.Go(func() { p.poll(ctx, model) })
		p.polls[model] = running
	}
	running.users++
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		running.users--
		if running.users == 0 {
			running.stop()
			delete(p.polls, model)
		}
	}
}

// poll keeps the exchange's list of likely slices current until ctx ends.
func (p *Prefetcher) poll(ctx context.Context, model manifest.ModelID) {
	defer p.exchange.Prefetch(model, nil)

	var listed []wire.Demand
	for pause := quickPoll; ; pause = min(2*pause, slowPoll) {
		if demand, err := p.trackers.Demand(ctx, model); err == nil {
			p.exchange.Counted(model, demand)
			if likely := schedule.Likely(demand); !slices.Equal(likely, listed) {
				p.exchange.Prefetch(model, likely)
				listed = likely
				pause = quickPoll
			}
		}
		if !ctxtime.Sleep(ctx, pause) {
			return
		}
	}
}
