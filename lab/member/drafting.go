//go:build linux

package member

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/lab/drafts"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// Drafts is what a chatter's engine must know to make the drafts that llama.cpp would (package drafts).
type Drafts struct {
	Layers, Experts int
	// Needs holds what each of the chatter's turns will be the first to ask for.
	Needs []plan.Need
}

// drafting is an engine's Weights that makes a draft whenever a reply must wait.
type drafting struct {
	engine.Cache
	model *scenario.Model
	// dense is the number of dense slices, which come before the experts.
	dense int

	drafter *drafts.Drafter
	// at has the pass and the layer of the engine's latest ask.
	at plan.Miss
	// later holds the turn's misses that the engine has not reached.
	later plan.Need
}

func newDrafting(cache engine.Cache, d *Drafts, dense int, tokenTime time.Duration) *drafting {
	return &drafting{Cache: cache, dense: dense, model: &scenario.Model{Layers: d.Layers, Experts: d.Experts, TokenMs: 1e3 * tokenTime.Seconds()}}
}

// beginTurn prepares for a turn, whose drafts' mistakes follow from a seed.
func (d *drafting) beginTurn(need plan.Need, seed uint64) {
	d.drafter = drafts.New(d.model, seed)
	d.at = plan.Miss{Layer: plan.DenseLayer}
	d.later = need
}

// Acquire implements engine.Weights.
func (d *drafting) Acquire(ctx context.Context, ask []int) (release func(), err error) {
	if ask[0] < d.dense {
		return d.Cache.Acquire(ctx, ask)
	}
	isNew := d.reach((ask[0] - d.dense) / d.model.Experts)
	if d.at.Pass == 0 || (!isNew && d.Ready(ask)) {
		return d.Cache.Acquire(ctx, ask)
	}
	var tokens []time.Duration
	if absent := d.expect(ctx, ask); slices.ContainsFunc(absent, func(slice int) bool { return slices.Contains(ask, slice) }) {
		tokens = d.drafter.Begin(d.at)
	}
	if len(tokens) == 0 {
		return d.Cache.Acquire(ctx, ask)
	}

	waiting, arrived := context.WithCancel(context.WithoutCancel(ctx))
	began := time.Now()
	go func() {
		defer arrived()
		release, err = d.Cache.Acquire(ctx, ask)
	}()
	for ahead, after := range tokens {
		if ctxtime.Sleep(waiting, time.Until(began.Add(after))); waiting.Err() != nil {
			break
		}
		d.drafter.Compute(ahead, d.later, func(e drafts.Expert) bool { return d.Ready([]int{d.slice(e)}) })
		d.expect(ctx, ask)
	}
	<-waiting.Done()
	// The layers before the miss are computed again.
	ctxtime.Sleep(ctx, time.Duration(d.model.TokenMs*float64(time.Millisecond))*time.Duration(d.at.Layer)/time.Duration(d.model.Layers))
	return release, err
}

// reach notes that the engine asks for experts of a layer, and reports whether any of them is new to the chat.
func (d *drafting) reach(layer int) (isNew bool) {
	if layer <= d.at.Layer {
		d.at.Pass++
	}
	d.at.Layer = layer
	d.drafter.Reach(d.at)
	for len(d.later) > 0 && (d.later[0].Pass < d.at.Pass || (d.later[0].Pass == d.at.Pass && d.later[0].Layer <= layer)) {
		d.later = d.later[1:]
		isNew = true
	}
	return isNew
}

func (d *drafting) expect(ctx context.Context, needed []int) (absent []int) {
	var guessed []int
	for _, e := range d.drafter.Guessed() {
		guessed = append(guessed, d.slice(e))
	}
	return d.Expect(ctx, slices.Clone(needed), guessed)
}

func (d *drafting) slice(e drafts.Expert) int { return d.dense + e.Layer*d.model.Experts + e.Number }
