package pager

// Turn reports that a chat has started on a reply, and the function that it returns reports that the reply is over. From the turn's
// first missing slice until its end, the model is prefetched, so that the downlink is not idle while the engine computes.
func (p *Pager) Turn() (end func()) {
	p.cfg.Exchange.BeginTurn()
	p.cfg.Filler.beginTurn(p.cfg.Manifest)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.turns++
	return func() {
		p.cfg.Exchange.EndTurn()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.turns--
		if p.turns == 0 && p.stopPrefetch != nil {
			p.stopPrefetch()
			p.stopPrefetch = nil
		}
	}
}

// Token reports that a chat has written a token of its reply.
func (p *Pager) Token() { p.cfg.Filler.token(p.cfg.Manifest) }

func (p *Pager) startPrefetch() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.turns > 0 && p.stopPrefetch == nil {
		p.stopPrefetch = p.cfg.Prefetcher.Start(p.cfg.Manifest.ID())
	}
}
