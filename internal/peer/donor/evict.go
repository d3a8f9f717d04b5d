package donor

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// lateProof is how long a witness (another donor that must prove its copy before this one deletes a slice) may take over its
	// proof. After that, other evictions may go ahead, and another witness is asked.
	lateProof = 2 * time.Second
	// silenceMemory is how long another donor is not asked to prove its copies, after it was late and never gave a proof.
	silenceMemory = time.Minute
)

// evict deletes a slice if wire.Floor different donors have just proved their copies, and reports whether the slice is gone.
// Those witnesses must outrank this donor for the slice, so two donors can never each rely on the other's copy. The tracker is not
// trusted: it only says whom to ask. Where donors are enrolled, this donor checks each witness's invite against the signed catalogue.
func (d *Donor) evict(ctx context.Context, e wire.Eviction) bool {
	d.examine.Lock() // Evictions take turns, because a home router has few connections to spare.
	yield := sync.OnceFunc(d.examine.Unlock)
	defer yield()
	slice, ok := d.cfg.Metadata.Slice(e.Ref)
	if !ok || !d.cfg.Store.Has(slice.Hash) {
		return ok
	}

	self := d.cfg.Host.Self().ID
	signed := d.cfg.Metadata.Catalog()
	if d.ofOtherSwarm(slice.Hash) {
		return false
	}
	belowAll := !signed.MayWitness(d.cfg.Metadata.Ticket())
	var claims []audit.Claim
	for _, w := range e.Witnesses {
		repeated := slices.ContainsFunc(claims, func(c audit.Claim) bool { return c.Peer.ID == w.ID })
		above := belowAll || wire.Outranks(slice.Hash, w.ID, self)
		worthAsking := above && !repeated && !d.silent.has(w.ID)
		if worthAsking {
			claims = append(claims, audit.Claim{Peer: w, Samples: []audit.Sample{{Ref: e.Ref, Slice: slice}}, Keeper: true})
		}
	}
	if len(claims) < wire.Floor {
		return false
	}
	defer d.cfg.Trackers.Deleting(slice.Hash)()
	proofs := d.gatherProofs(ctx, signed.Access, claims, yield)
	if len(proofs) < wire.Floor {
		return false
	}
	if d.cfg.Metadata.Catalog().Version != signed.Version {
		// Keep the slice, because the catalogue has changed meanwhile. This donor may now be enrolled, and another may have deleted
		// its own copy on the strength of this one.
		return false
	}
	return d.removeOn(slice.Hash, proofs...)
}

// gatherProofs returns the testimony of up to three (wire.Floor) of the given donors that they have a slice. It examines only that
// many witnesses at once. If some are late, it calls yield, so that other evictions can go on, and examines further witnesses in
// their place.
func (d *Donor) gatherProofs(ctx context.Context, access catalog.Access, claims []audit.Claim, yield func()) (proofs []audit.Testimony) {
	// All the donors that are asked to prove their copies share one deadline, so that the first proof is still recent when the last
	// one arrives.
	ctx, cancel := context.WithTimeout(ctx, audit.Timeout)
	defer cancel()
	type verdict struct {
		audit.Testimony
		witness wire.PeerID
		err     error
	}
	verdicts := make(chan verdict, len(claims))
	late := time.After(lateProof)
	pending := make(map[wire.PeerID]bool)
	// Remember the invites of the donors whose proofs were accepted. Where donors are enrolled, each must have an invite of its own
	// to count.
	invites := make(map[catalog.Key]bool)
	wanted := wire.Floor
	for len(proofs) < wire.Floor && len(proofs)+len(pending)+len(claims) >= wire.Floor {
		for ; len(proofs)+len(pending) < wanted && len(claims) > 0; claims = claims[1:] {
			claim := claims[0]
			pending[claim.Peer.ID] = true
			go func() {
				testimony, err := d.examineWitness(ctx, claim)
				verdicts <- verdict{testimony, claim.Peer.ID, err}
			}()
		}
		select {
		case <-late:
			for witness := range pending {
				d.silent.add(witness)
			}
			wanted += len(pending)
			yield()
		case v := <-verdicts:
			delete(pending, v.witness)
			if v.err == nil {
				d.silent.remove(v.witness)
			}
			if len(v.Proved) == 0 {
				d.cfg.Log.Debug("another donor did not prove that it has a slice that this donor wants to delete", "witness", v.witness, "error", v.err)
				continue
			}
			hasOwnInvite := access.IsEnrolled(v.Invite) && !invites[v.Invite]
			if access.Enrols() && !hasOwnInvite {
				d.cfg.Log.Debug("another donor's copy cannot justify deleting this donor's, because it has no enrolled invite of its own", "witness", v.witness)
				continue
			}
			invites[v.Invite] = true
			proofs = append(proofs, v.Testimony)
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
