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
	// lateProof is how long a witness may take before it holds up only its own eviction.
	lateProof = 2 * time.Second
	// A witness that was late, and never gave its proof, is passed over for this long.
	silenceMemory = time.Minute
)

// evict deletes a slice if wire.Floor different donors that outrank this
// one have just proved their copies, and reports whether it is gone. The
// tracker's word counts for nothing: it only says whom to ask. Where donors are enrolled,
// this donor itself checks each witness's invite against the signed catalogue.
func (d *Donor) evict(ctx context.Context, e wire.Eviction) bool {
	d.examine.Lock() // a home router has few connections to spare
	yield := sync.OnceFunc(d.examine.Unlock)
	defer yield()
	slice, ok := d.cfg.Metadata.Slice(e.Ref)
	if !ok || !d.cfg.Store.Has(slice.Hash) {
		return ok
	}

	self := d.cfg.Host.Self().ID
	signed := d.cfg.Metadata.Catalog()
	belowAll := !signed.MayWitness(d.cfg.Metadata.Ticket())
	var claims []audit.Claim
	for _, w := range e.Witnesses {
		repeated := slices.ContainsFunc(claims, func(c audit.Claim) bool { return c.Peer.ID == w.ID })
		above := belowAll || wire.Outranks(slice.Hash, w.ID, self)
		if above && !repeated && !d.silent.has(w.ID) {
			claims = append(claims, audit.Claim{Peer: w, Samples: []audit.Sample{{Ref: e.Ref, Slice: slice}}, Keeper: true})
		}
	}
	if !d.vouchedFor(ctx, signed.Access, claims, yield) {
		return false
	}
	if d.cfg.Metadata.Catalog().Version != signed.Version {
		return false // it may have been enrolled meanwhile, and have been a witness itself
	}
	d.cfg.Store.Remove(slice.Hash)
	return true
}

// vouchedFor reports whether wire.Floor of the claims are proved. It examines no
// more than that at once, until one is late: then it calls yield, and turns to the rest.
func (d *Donor) vouchedFor(ctx context.Context, access catalog.Access, claims []audit.Claim, yield func()) bool {
	// One deadline for all, so that the first proof is still fresh at the last.
	ctx, cancel := context.WithTimeout(ctx, audit.Timeout)
	defer cancel()
	type verdict struct {
		witness wire.PeerID
		invite  catalog.Key
		err     error
	}
	verdicts, late := make(chan verdict, len(claims)), time.After(lateProof)
	pending := make(map[wire.PeerID]bool)
	invites := make(map[catalog.Key]bool) // of the witnesses that have proved their copies
	for proved, wanted := 0, wire.Floor; proved < wire.Floor; {
		if proved+len(pending)+len(claims) < wire.Floor {
			return false
		}
		for ; proved+len(pending) < wanted && len(claims) > 0; claims = claims[1:] {
			claim := claims[0]
			pending[claim.Peer.ID] = true
			go func() {
				invite, err := audit.ExamineWitness(ctx, d.cfg.Host, claim)
				verdicts <- verdict{claim.Peer.ID, invite, err}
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
			if v.err != nil {
				d.cfg.Log.Debug("a witness did not prove its copy", "witness", v.witness, "error", v.err)
				continue
			}
			d.silent.remove(v.witness)
			if access.Enrols() && (!access.IsEnrolled(v.invite) || invites[v.invite]) {
				d.cfg.Log.Debug("a witness has no enrolled invite of its own", "witness", v.witness)
				continue
			}
			invites[v.invite] = true
			proved++
		}
	}
	return ctx.Err() == nil // or the node was paused, say, and the proofs are old
}

// silences remembers the witnesses that have kept a donor waiting. It is safe for concurrent use.
type silences struct {
	mu    sync.Mutex
	since map[wire.PeerID]time.Time
}

func (s *silences) add(id wire.PeerID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.since == nil {
		s.since = make(map[wire.PeerID]time.Time)
	}
	maps.DeleteFunc(s.since, func(_ wire.PeerID, since time.Time) bool { return time.Since(since) >= silenceMemory })
	s.since[id] = time.Now()
}

func (s *silences) remove(id wire.PeerID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.since, id)
}

func (s *silences) has(id wire.PeerID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.since[id]) < silenceMemory
}
