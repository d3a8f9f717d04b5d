package pager

import (
	"context"
	"maps"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// Admit waits until the disk has room for a turn beside those of other models, however long they take. It returns an error if the
// store's cap is too small for the model. The caller must call leave when the turn is over.
func (p *Pager) Admit(ctx context.Context) (leave func(), err error) {
	if err := p.measure(); err != nil {
		return nil, err
	}
	if err := p.checkRoomBeside(SparedBy(ctx)); err != nil {
		return nil, err
	}
	return p.cfg.Room.admit(ctx, p)
}

// claimForTurn has slices evicted last for as long as a turn is running. So the slices that were only guessed at make way first, and
// a turn that fits on the disk is all there at its end.
func (p *Pager) claimForTurn(indexes []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var first []int
	for _, i := range indexes {
		if p.turns > 0 && !p.claimed[i] {
			p.claimed[i] = true
			first = append(first, i)
		}
	}
	if len(first) > 0 {
		p.unclaim = append(p.unclaim, p.cfg.Store.Cache.Hold(retain.Turn, p.cfg.Manifest.HashesOf(first)...))
	}
}

// Turn reports that a chat has started on a reply, and the function that it returns reports that the reply is over. From the turn's
// first missing slice until its end, the model is prefetched, so that the downlink is not idle while the engine computes.
func (p *Pager) Turn() (end func()) {
	p.cfg.Exchange.BeginTurn()
	p.cfg.Filler.turnChanged(p.cfg.Manifest)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.turns++
	return func() {
		p.cfg.Filler.turnChanged(p.cfg.Manifest)
		p.cfg.Exchange.EndTurn()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.turns--
		if p.turns > 0 {
			return
		}
		for _, release := range p.unclaim {
			release()
		}
		p.unclaim = nil
		clear(p.claimed)
		if p.stopPrefetch != nil {
			p.stopPrefetch()
			p.stopPrefetch = nil
		}
	}
}

// Claimed returns the slices that the running turns have used.
func (p *Pager) Claimed() []int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Collect(maps.Keys(p.claimed))
}

// Prompt reports about how many tokens the prompt has, of the turn that has just begun.
func (p *Pager) Prompt(tokens int) { p.cfg.Exchange.Prompt(p.cfg.Manifest.ID(), tokens) }

// Token reports that a chat has written a token of its reply.
func (p *Pager) Token() {
	p.cfg.Exchange.Token(p.cfg.Manifest.ID())
	p.cfg.Filler.token(p.cfg.Manifest)
}

func (p *Pager) startPrefetch() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.turns > 0 && p.stopPrefetch == nil {
		p.stopPrefetch = p.cfg.Prefetcher.Start(p.cfg.Manifest.ID())
	}
}
