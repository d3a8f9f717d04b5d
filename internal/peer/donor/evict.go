package donor

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// lateProof is how long a witness (another donor that must prove its copy before this one deletes a slice) may take over its
	// proof. After that, other evictions may go ahead, and another witness is asked.
	lateProof = 2 * time.Second
	// silenceMemory is how long another donor is not asked to prove its copies, after it was late and never gave a proof.
	silenceMemory = time.Minute
)

// An evictor is what one series of evictions shares. Those of the trackers that the donor does not follow have their own, so that
// false witnesses in them cannot hold up the leader's.
type evictor struct {
	// examine is a lock that is held while other donors prove their copies of a slice that this donor is to delete, so that
	// deletions take turns.
	examine sync.Mutex
	silent  silentWitnesses
	paces   paces[wire.PeerID]
}

// evict is evictWith for an order of the leader's.
func (d *Donor) evict(ctx context.Context, e wire.Eviction) bool {
	return d.evictWith(ctx, &d.leaders, e)
}

// clear carries out the evictions of the trackers that the donor does not follow, until ctx ends. It has only a few in hand.
func (d *Donor) clear(ctx context.Context) {
	const atOnce = 4
	var others evictor
	var running errgroup.Group
	running.SetLimit(atOnce)
	for {
		select {
		case <-ctx.Done():
			_ = running.Wait() // No goroutine of the group returns an error.
			return
		case evictions := <-d.cfg.Trackers.Clearances():
			for _, e := range evictions {
				running.Go(func() error {
					if d.claimEviction(e.Ref) {
						d.finish(e.Ref, d.evictWith(ctx, &others, e), &d.evicted)
					}
					return nil
				})
			}
		}
	}
}

// claimEviction is like claim, but declines while the donor is halted, since the room would be for a copy that it will not take.
func (d *Donor) claimEviction(ref manifest.Ref) bool {
	if d.halted.Load() {
		d.cfg.Trackers.Done(ref, false)
		return false
	}
	return d.claim(ref)
}

// evictWith deletes a slice if its witnesses have just proved their copies, and reports whether the slice is gone. The tracker is not
// trusted: it only says whom to ask.
func (d *Donor) evictWith(ctx context.Context, series *evictor, e wire.Eviction) bool {
	series.examine.Lock() // Evictions take turns, because a home router has few connections to spare.
	yield := sync.OnceFunc(series.examine.Unlock)
	defer yield()
	slice, ok := d.cfg.Metadata.Slice(e.Ref)
	if !ok || !d.cfg.Store.Has(slice.Hash) {
		return ok
	}

	step := d.judgeEviction(slice.Hash)
	if !step.NeedsProof() {
		return false
	}
	sample := audit.Sample{Ref: e.Ref, Slice: slice}
	var claims []audit.Claim
	needsQuorum := step.Reason() == retain.OnQuorum
	if needsQuorum {
		if claims = d.quorumClaims(ctx, step, sample, e.Witnesses, &series.silent); len(claims) < wire.Floor {
			return false
		}
	}
	defer d.cfg.Trackers.Deleting(slice.Hash)()
	var proofs []retain.Proof
	if needsQuorum {
		if proofs = d.gatherProofs(ctx, step, claims, series, yield); len(proofs) < wire.Floor {
			return false
		}
	}
	// The slice is staged, or the catalogue is from a program that is too old to say whom to trust.
	if !retain.Anchored(d.cfg.Metadata.Catalog(), proofs...) {
		yield()
		proofs = append(proofs, d.findAnchorsProof(ctx, sample)...)
	}
	return d.delete(step, proofs...)
}

// quorumClaims returns a claim for each of some holders that can be one of a quorum. If too few outrank this donor, it asks the others
// whether their copies are pinned. Those answers permit nothing, so the donor stays a witness for the lower ranks meanwhile.
func (d *Donor) quorumClaims(ctx context.Context, step retain.Step, sample audit.Sample, holders []wire.Peer, silent *silentWitnesses) (claims []audit.Claim) {
	var lower []audit.Claim
	seen := map[wire.PeerID]bool{d.cfg.Host.Self().ID: true}
	for _, h := range holders {
		switch claim := (audit.Claim{Peer: h, Samples: []audit.Sample{sample}, Keeper: true}); {
		case seen[h.ID] || silent.has(h.ID):
		case step.MayAsk(h.ID):
			claims = append(claims, claim)
		default:
			lower = append(lower, claim)
		}
		seen[h.ID] = true
	}
	for ; len(claims) < wire.Floor && len(claims)+len(lower) >= wire.Floor; lower = lower[1:] {
		question := lower[0]
		question.Patience = lateProof
		testimony, _ := d.examineWitness(ctx, question) // A holder that does not answer is left out.
		if slices.ContainsFunc(testimony.Proofs(), func(p retain.Proof) bool { return p.Pinned }) {
			claims = append(claims, lower[0])
		}
	}
	return claims
}

// gatherProofs returns the testimony of up to three (wire.Floor) of the given donors that they have a slice. It examines only that
// many witnesses at once, and slow ones last. If some are late, it calls yield, so that other evictions can go on, and examines
// further witnesses in their place.
func (d *Donor) gatherProofs(ctx context.Context, step retain.Step, claims []audit.Claim, series *evictor, yield func()) (proofs []retain.Proof) {
	// All the donors that are asked to prove their copies share one deadline, so that the first proof is still recent when the last
	// one arrives.
	deadline := time.Now().Add(audit.Timeout)
	type verdict struct {
		audit.Testimony
		witness wire.PeerID
		err     error
	}
	slowLast(&series.paces, claims, func(c audit.Claim) wire.PeerID { return c.Peer.ID })
	verdicts := make(chan verdict, len(claims))
	late := time.After(lateProof)
	pending := make(map[wire.PeerID]bool)
	wanted := wire.Floor
	for len(proofs) < wire.Floor && len(proofs)+len(pending)+len(claims) >= wire.Floor {
		for ; len(proofs)+len(pending) < wanted && len(claims) > 0; claims = claims[1:] {
			claim := claims[0]
			pending[claim.Peer.ID] = true
			// A question outlasts the eviction, or a witness that was only late would be taken for silent.
			go func() {
				ctx, cancel := context.WithDeadline(ctx, deadline)
				defer cancel()
				testimony, err := d.examineWitness(ctx, claim)
				if err == nil {
					series.silent.remove(claim.Peer.ID)
				}
				if len(testimony.Proved) > 0 {
					series.paces.note(claim.Peer.ID, time.Since(testimony.At))
				}
				verdicts <- verdict{testimony, claim.Peer.ID, err}
			}()
		}
		select {
		case <-late:
			for witness := range pending {
				series.silent.add(witness)
			}
			wanted += len(pending)
			yield()
		case v := <-verdicts:
			delete(pending, v.witness)
			if v.err == nil {
				series.silent.remove(v.witness)
			}
			if len(v.Proved) == 0 {
				d.cfg.Log.Debug("another donor did not prove that it has a slice that this donor wants to delete", "witness", v.witness, "error", v.err)
				continue
			}
			if proof := v.Proofs()[0]; step.Adds(proofs, proof) {
				proofs = append(proofs, proof)
			} else {
				d.cfg.Log.Debug("another donor's copy cannot justify deleting this donor's, because it has no enrolled invite of its own", "witness", v.witness)
			}
		}
	}
	return proofs
}

// silentWitnesses remembers the donors that were asked to prove their copies, and kept this donor waiting. It is safe for
// concurrent use.
type silentWitnesses struct {
	mu    sync.Mutex
	since map[wire.PeerID]time.Time
}

func (s *silentWitnesses) add(id wire.PeerID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.since == nil {
		s.since = make(map[wire.PeerID]time.Time)
	}
	maps.DeleteFunc(s.since, func(_ wire.PeerID, since time.Time) bool { return time.Since(since) >= silenceMemory })
	s.since[id] = time.Now()
}

func (s *silentWitnesses) remove(id wire.PeerID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.since, id)
}

func (s *silentWitnesses) has(id wire.PeerID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.since[id]) < silenceMemory
}
