package llama

// This file has the work that follows a turn: saving its slices, and preparing for the next.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
)

type background struct {
	sync.WaitGroup
	cancel context.CancelFunc
}

// nextTurn returns a request that begins as the conversation's next one is likely to. It returns nil if that will come at once, or never.
func nextTurn(req engine.Request, reply engine.Message) *engine.Request {
	if len(req.Messages) == 0 || len(reply.Calls) > 0 || req.Schema != nil {
		return nil
	}
	req.Messages = append(slices.Clip(req.Messages), reply, engine.Message{Role: "user", Content: "?"})
	return &req
}

// keep has the keeper finish a turn. Until the next turn begins or ends, the child then prepares for next, unless that is nil, and the
// keeper goes on.
func (e *Engine) keep(ctx context.Context, child *process, began time.Time, used []int, next *engine.Request) error {
	keeper := e.feeder.keeper
	if keeper == nil {
		return nil
	}
	e.keeping.Lock()
	defer e.keeping.Unlock()
	e.endScrub()
	left, err := keeper.finishTurn(ctx, began, used, child.recall)
	if keeper.kept == nil {
		return err // YieldDisk has been called meanwhile.
	}
	e.startScrub(child, left, next)
	return err
}

// resumeScrub has the keeper go on with the last turn that succeeded, after one that has interrupted it and failed.
func (e *Engine) resumeScrub(child *process) {
	keeper := e.feeder.keeper
	if keeper == nil {
		return
	}
	e.keeping.Lock()
	defer e.keeping.Unlock()
	e.endScrub()
	if keeper.kept != nil && child.alive() {
		e.startScrub(child, keeper.unsettled(), nil)
	}
}

// startScrub begins the work between turns. The caller must hold e.keeping.
func (e *Engine) startScrub(child *process, left []int, next *engine.Request) {
	keeper := e.feeder.keeper
	work := new(background)
	var ctx context.Context
	ctx, work.cancel = context.WithCancel(e.closed)
	work.Go(func() {
		if next != nil && child.loaded.Device == ipc.TheCPU && !child.wanted() {
			// If this fails, the next turn only has more to evaluate.
			f := e.feeder
			f.onlyLocal = true
			_, _ = child.do(ctx, ipc.Command{Chat: next, OnlyPrepare: true}, &f, nil)
		}
		keeper.scrub(ctx, left, child.recall)
		keeper.restoreDense(e.closed, child.recall)
	})
	e.afterTurn.Store(work)
}

// YieldDisk says that a turn of another model has begun, which now has the first claim on the disk. The engine stops
// writing back the slices of its own last turn, since that could evict the other's.
func (e *Engine) YieldDisk() {
	e.keeping.Lock()
	defer e.keeping.Unlock()
	e.endScrub()
	e.feeder.keeper.kept = nil
}

func (e *Engine) endScrub() {
	if work := e.afterTurn.Load(); work != nil {
		work.cancel()
		work.Wait()
	}
}
