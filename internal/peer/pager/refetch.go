package pager

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// hurriedPatience is how long RefetchPromptly waits while nothing arrives. It leaves time to find
// a holder and dial it.
const hurriedPatience = 5 * time.Second

var errNothingArrives = errors.New("no holder is sending them")

// Refetch implements engine.Cache. It asks as a chat does, since only a chat may fetch a version that has been replaced.
func (p *Pager) Refetch(ctx context.Context, indexes []int) error {
	ctx = Sparing(ctx, p.lastSpared())
	release, _, err := p.cfg.Room.attempt(func() error { return p.fetch(ctx, wire.ClassDemand, indexes) })
	if err == nil {
		release()
	}
	return err
}

// RefetchPromptly implements engine.Cache.
func (p *Pager) RefetchPromptly(ctx context.Context, indexes []int) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel(nil)
	watching.Go(func() {
		p.awaitSilence(ctx, indexes)
		cancel(errNothingArrives)
	})
	return p.Refetch(ctx, indexes)
}

// awaitSilence returns when nothing of some slices has arrived for hurriedPatience, or ctx ends.
func (p *Pager) awaitSilence(ctx context.Context, indexes []int) {
	movedAt := time.Now()
	absent := p.absent(indexes)
	for range ctxtime.Tick(ctx, hurriedPatience/20) {
		before := len(absent)
		absent = p.absent(absent)
		// The exchange knows nothing more of a slice once it is whole.
		if len(absent) < before {
			movedAt = time.Now()
		} else if last := p.cfg.LastProgress(p.cfg.Manifest.RefsOf(absent)...); last.After(movedAt) {
			movedAt = last
		}
		if time.Since(movedAt) >= hurriedPatience {
			return
		}
	}
}
