package pager

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The swarm's counts are read this often while they are changing, and half as
// often each time that they are not, down to the slower rate.
const (
	quickPoll = 500 * time.Millisecond
	slowPoll  = 8 * time.Second
)

// Turn reports that a chat has started on a reply; end reports that it is over.
// From a turn's first miss until then, slices that nearly every chat has needed
// are fetched too, so that the downlink is not idle between one layer's ask and
// the next.
func (p *Pager) Turn() (end func()) {
	p.cfg.Exchange.BeginTurn()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.turns++
	return func() {
		p.cfg.Exchange.EndTurn()
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.turns--; p.turns == 0 && p.stopPoll != nil {
			p.stopPoll()
			p.stopPoll = nil
		}
	}
}

func (p *Pager) startPrefetch() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.turns == 0 || p.stopPoll != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	p.stopPoll = func() { cancel(); <-done }
	go func() {
		defer close(done)
		p.prefetch(ctx)
	}()
}

// prefetch keeps the exchange's list of likely slices current until ctx ends.
func (p *Pager) prefetch(ctx context.Context) {
	model := p.cfg.Manifest.ID()
	defer p.cfg.Exchange.Prefetch(model, nil)

	var listed []wire.Demand
	for pause := quickPoll; ; pause = min(2*pause, slowPoll) {
		if demand, err := p.cfg.Directory.Demand(ctx, model); err == nil {
			if likely := schedule.Likely(demand); !slices.Equal(likely, listed) {
				p.cfg.Exchange.Prefetch(model, likely)
				listed, pause = likely, quickPoll
			}
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
}
