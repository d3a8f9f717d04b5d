package synth

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// naturalTokens is the length of a reply whose request sets no limit.
const naturalTokens = 48

// A turn is the state of one chat request.
type turn struct {
	*Engine
	// onAcquire is the request's callback, which is told of the slices that the engine acquires. It
	// may be nil.
	onAcquire func(slices []int)

	script Script
	pacer  pacer
	// routers holds the router for each layer.
	routers []router
	// passed counts the tokens that have been through all the layers.
	passed int
	// outcome is a hash of the final hidden states of all tokens so far. The next word is derived
	// from it.
	outcome state
	// alreadyRead says, for each slice, whether this turn has read it.
	alreadyRead []bool
	buf         []byte
}

func (t *turn) reply(ctx context.Context, req engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
	m := t.model.Load()
	for layer := range m.layers {
		t.routers = append(t.routers, m.law.router(t.script.Topic%m.law.topics, layer))
	}
	t.outcome = draw(req.Sampling)
	text := transcript{seen: m.dense}
	prompt := text.read(conversation(req))
	result := engine.Result{PromptTokens: len(prompt)}
	limit, err := req.ReplyLimit(len(prompt), math.MaxInt)
	if err != nil {
		return result, err
	}
	endsByItself := req.MaxTokens <= 0 && limit >= naturalTokens
	if endsByItself {
		limit = naturalTokens
	}
	if err := t.pass(ctx, prompt); err != nil {
		return result, err
	}

	stopper := engine.NewStopper(req.Stop)
	for space := ""; ; space = " " {
		if err := t.pass(ctx, []token{text.next()}); err != nil {
			return result, err
		}
		if err := t.pacer.wait(ctx); err != nil {
			return result, err
		}
		w := word(t.outcome)
		text.absorb(w)
		result.ReplyTokens++

		piece, ended := stopper.Feed(space + w)
		if !ended && result.ReplyTokens == limit {
			piece += stopper.Rest()
			ended = true
			if !endsByItself {
				result.Finish = engine.FinishLength
			}
		}
		if piece != "" {
			if err := emit(engine.Piece{Content: piece}); err != nil {
				return result, err
			}
		}
		if ended {
			result.Stop = stopper.Found()
			return result, nil
		}
	}
}

// pass takes tokens through the model together, one layer at a time.
func (t *turn) pass(ctx context.Context, tokens []token) error {
	// picks holds, for each token, the slices of the experts that it picked in the current layer.
	picks := make([][]int, len(tokens))
	var ask []int
	for layer := range t.routers {
		ask = ask[:0]
		for i := range tokens {
			picks[i] = picks[i][:0]
			for _, expert := range t.route(layer, t.passed+i, tokens[i]) {
				slice, ok := t.layout.Expert(layer, expert)
				if !ok {
					return fmt.Errorf("the model has no expert %d in layer %d", expert, layer)
				}
				picks[i] = append(picks[i], slice)
			}
			ask = append(ask, picks[i]...)
		}
		slices.Sort(ask)
		for left := slices.Compact(ask); len(left) > 0; {
			hashed, err := t.hashSlices(ctx, left)
			if err != nil {
				return err
			}
			left = left[hashed:]
		}
		for i := range tokens {
			for _, slice := range picks[i] {
				tokens[i].hidden = tokens[i].hidden.mix(state(t.digests[slice].Load()))
			}
		}
		layers := time.Duration(len(t.routers))
		done := time.Duration(layer)
		// Compute each layer's simulated time as the difference of two running totals, so that
		// despite rounding the layers add up to exactly TokenTime.
		t.pacer.addTime(t.opts.TokenTime*(done+1)/layers - t.opts.TokenTime*done/layers)
	}
	for _, tok := range tokens {
		t.outcome = t.outcome.mix(tok.hidden)
	}
	t.passed += len(tokens)
	return nil
}

func (t *turn) route(layer, position int, tok token) (experts []int) {
	if t.script.Trace != nil {
		return t.script.Trace(position, layer)
	}
	return t.routers[layer].route(tok)
}

// hashSlices acquires the first slices of a list, and makes sure that their hashes are in t.digests.
// It reads each slice only once in a turn.
func (t *turn) hashSlices(ctx context.Context, all []int) (hashed int, err error) {
	group, release, err := engine.AcquireFirst(t.weights, all, func(group []int) (func(), error) { return t.acquire(ctx, group) })
	if err != nil {
		return 0, err
	}
	defer release()
	for _, slice := range group {
		if t.alreadyRead[slice] {
			continue
		}
		t.alreadyRead[slice] = true
		if t.digests[slice].Load() != 0 {
			if err := t.reread(ctx, slice); err != nil {
				return 0, err
			}
			continue
		}
		data, err := t.read(ctx, slice)
		if err != nil {
			return 0, err
		}
		t.digests[slice].Store(uint64(digest(data)))
	}
	return len(group), nil
}

// acquire acquires a group of slices. If any must be fetched, it first waits out the simulated
// compute time, so that the swarm gets the request no sooner than it would from a real model.
func (t *turn) acquire(ctx context.Context, group []int) (release func(), err error) {
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	if !t.weights.Ready(group) {
		if err := t.pacer.wait(ctx); err != nil {
			return nil, err
		}
	}
	defer t.pacer.stalled(time.Now())
	if t.onAcquire != nil {
		t.onAcquire(group)
	}
	return t.weights.Acquire(ctx, group)
}

// read returns a slice's bytes, which are valid until the next call.
func (t *turn) read(ctx context.Context, slice int) (data []byte, err error) {
	defer t.pacer.stalled(time.Now())
	t.buf, err = t.weights.Read(ctx, slice, t.buf)
	return t.buf, err
}

// reread reads slices whose hashes the engine already has. That finds and fixes damage on the disk
// while peers are reachable, so that the same turn works offline after a restart. A real engine
// could do it while computing, so it delays the turn only if it takes longer than that.
func (t *turn) reread(ctx context.Context, indexes ...int) (err error) {
	defer t.pacer.overlapped(time.Now())
	for _, slice := range indexes {
		t.buf, err = t.weights.Read(ctx, slice, t.buf)
		if err != nil {
			return err
		}
	}
	return nil
}
