package donor

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A proofSearch has the holders that a survey has found prove a forced donor's slices, and deletes those that they do.
type proofSearch struct {
	found *survey
	// refused holds the slices that an origin has turned out to lack, and flawed their versions.
	refused map[manifest.Hash]bool
	flawed  map[manifest.ModelID]bool
	// failures counts, for each witness, the errands that it has broken off before any slice could go.
	failures map[retain.AnchorID]int
}

// A witnessesFunc returns those who are to be asked for the survey's slice i.
type witnessesFunc func(i int, version manifest.ModelID) []retain.Anchor

func newProofSearch(found *survey) *proofSearch {
	return &proofSearch{
		found: found, refused: make(map[manifest.Hash]bool), flawed: make(map[manifest.ModelID]bool), failures: make(map[retain.AnchorID]int),
	}
}

// adjust takes the origins' refusals out of a slice's sources.
func (p *proofSearch) adjust(hash manifest.Hash, version manifest.ModelID, sources retain.Sources) retain.Sources {
	sources.Probable = sources.Probable && !p.flawed[version]
	sources.Presumed = sources.Presumed && !p.refused[hash]
	return sources
}

// origin returns the origin that probably has a slice, if there is one.
func (p *proofSearch) origin(i int, version manifest.ModelID) []retain.Anchor {
	if origin, found := p.found.originOf(i, version); found && !p.refused[p.found.hashes[i]] {
		return []retain.Anchor{origin}
	}
	return nil
}

// anchors is a witnessesFunc for a slice's origin. For a retired slice it names the trusted donors too, so that its spare copies go
// before the listed slices that only an origin has.
func (p *proofSearch) anchors(i int, version manifest.ModelID) []retain.Anchor {
	d := p.found.donor
	anchors := p.origin(i, version)
	if d.cfg.Metadata.Catalog().Evicts() && len(d.cfg.Metadata.Refs(p.found.hashes[i])) == 0 {
		anchors = append(anchors, p.found.witnessesIn(i, p.found.kept)...)
	}
	return anchors
}

// anyHolders is a witnessesFunc for a slice's origin, and every donor whose latest inventory has it.
func (p *proofSearch) anyHolders(i int, version manifest.ModelID) []retain.Anchor {
	return append(p.origin(i, version), p.found.witnessesIn(i, p.found.kept, p.found.uncounted, p.found.undecided)...)
}

// delete goes through some slices in order, until the donor is within its cap, and deletes those that are proved or discarded.
func (p *proofSearch) delete(ctx context.Context, candidates []retain.Candidate, witnesses witnessesFunc) {
	d := p.found.donor
	for batch := range slices.Chunk(candidates, witnessesAtOnce*wire.MaxHashedSpots) {
		if d.forcedBytes() <= 0 || ctx.Err() != nil {
			return
		}
		var left []retain.Deletion
		for _, c := range batch {
			if step := d.judge(c.Slice.Hash, retain.Force); step.NeedsProof() {
				i, _ := p.found.position(c.Slice.Hash)
				ref := p.found.sample(i).Ref
				left = append(left, retain.Deletion{Ref: ref, Slice: c.Slice, Anchors: witnesses(i, ref.Model)})
			} else if ctx.Err() == nil && d.forcedBytes() > 0 {
				d.delete(step)
			}
		}
		p.deleteInTurn(ctx, left)
	}
}

// deleteInTurn asks one witness after another for the first of some slices, for as long as the donor is over its cap.
func (p *proofSearch) deleteInTurn(ctx context.Context, left []retain.Deletion) {
	d := p.found.donor
	const maxDoublings = 8
	for fruitless := 0; ctx.Err() == nil; fruitless++ {
		excessBytes := d.forcedBytes()
		left = slices.DeleteFunc(left, func(x retain.Deletion) bool { return !hasFileOf(d.cfg.Store, x.Slice.Hash) })
		plan := retain.Plan(slices.Values(left), excessBytes<<min(fruitless, maxDoublings), p.failures)
		if len(plan) == 0 {
			return
		}
		answered := p.ask(ctx, plan)
		for i, x := range left {
			left[i].Anchors = slices.DeleteFunc(x.Anchors, func(a retain.Anchor) bool { return answered[refusal{a.ID(), x.Slice.Hash}] })
		}
		if d.forcedBytes() < excessBytes {
			fruitless = -1
		}
	}
}

// ask runs a plan's errands, and returns the questions that are not worth asking again.
func (p *proofSearch) ask(ctx context.Context, plan []retain.Deletion) (answered map[refusal]bool) {
	d := p.found.donor
	answered = make(map[refusal]bool)
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(witnessesAtOnce)
	for _, e := range errandsOf(plan) {
		asking.Go(func() error {
			refused := make(map[manifest.Hash]bool)
			e.refuses = func(hash manifest.Hash) { refused[hash] = true }
			mu.Lock()
			patience := witnessTimeout
			if p.failures[e.ID()] > 0 {
				patience = challengeTimeout
			}
			mu.Unlock()
			_, err := d.deleteProved(ctx, e, retain.Force, patience)

			mu.Lock()
			defer mu.Unlock()
			anyWent := false
			for _, s := range e.samples {
				hash := s.Slice.Hash
				anyWent = anyWent || !hasFileOf(d.cfg.Store, hash)
				answered[refusal{e.ID(), hash}] = err == nil || refused[hash]
				if refused[hash] && (e.OnWeb() || d.isSeed(e.Peer.ID)) {
					p.refused[hash] = true
					p.flawed[s.Ref.Model] = true
				}
			}
			if err != nil && !anyWent {
				p.failures[e.ID()]++
			}
			return nil
		})
	}
	_ = asking.Wait() // No goroutine of the group returns an error.
	return answered
}
