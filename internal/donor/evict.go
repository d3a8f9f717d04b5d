package donor

import (
	"context"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/placement"
	"github.com/kestrel-commons/kestrel/internal/proof"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// evict deletes a slice if placement.Floor different donors that outrank this
// one have just proved their copies, and reports whether it is gone. The
// tracker's word counts for nothing: it only says whom to ask.
func (d *Donor) evict(ctx context.Context, e wire.Eviction) bool {
	d.examine.Lock() // a home router has few connections to spare
	defer d.examine.Unlock()
	slice, ok := d.cfg.Library.Slice(e.Ref)
	if !ok || !d.cfg.Store.Has(slice.Hash) {
		return ok
	}

	self := d.cfg.Host.Self().ID
	var witnesses []wire.Peer
	for _, w := range e.Witnesses {
		repeated := slices.ContainsFunc(witnesses, func(other wire.Peer) bool { return other.ID == w.ID })
		if !repeated && placement.Outranks(slice.Hash, w.ID, self) {
			witnesses = append(witnesses, w)
		}
	}

	// One deadline for all, so that the first proof is still fresh at the last.
	ctx, cancel := context.WithTimeout(ctx, proof.Timeout)
	defer cancel()
	verdicts := make(chan error, len(witnesses))
	for proved, pending := 0, 0; proved < placement.Floor; pending-- {
		for ; proved+pending < placement.Floor; pending++ {
			if len(witnesses) == 0 {
				return false
			}
			claim := proof.Claim{Peer: witnesses[0], Ref: e.Ref, Slice: slice, Keeper: true}
			witnesses = witnesses[1:]
			go func() { verdicts <- proof.Examine(ctx, d.cfg.Host, claim) }()
		}
		if err := <-verdicts; err != nil {
			d.cfg.Log.Debug("a witness did not prove its copy", "slice", e.Ref, "error", err)
		} else {
			proved++
		}
	}
	if ctx.Err() != nil { // the node was paused, say, and the proofs are old
		return false
	}
	d.cfg.Store.Remove(slice.Hash)
	return true
}
