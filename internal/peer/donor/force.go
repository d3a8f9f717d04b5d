package donor

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// forceLookupTimeout is how long a forced deletion waits for each of a tracker's answers, and for other donors' word.
	forceLookupTimeout = 3 * time.Second
	// forcePatience takes its place in a second try, if the first has left too few spare copies.
	forcePatience = 20 * time.Second
	// forceSearchTimeout is how long it looks for an anchor's proofs of retired slices.
	forceSearchTimeout = 5 * time.Second
)

// Force deletes slices until the donor is within its disk cap, even if they are the swarm's last copies. Those go last, as far as
// other holders' word can tell, and a retired version's before a listed one's.
func (d *Donor) Force(ctx context.Context) {
	d.makeWayBriefly(ctx)
	if !d.overCap() && ctx.Err() == nil {
		d.cfg.Store.Cache.Trim()
		return
	}
	spare, rest := d.forceOrder(ctx, forceLookupTimeout)
	d.forceOut(ctx, spare)
	// The rest may only seem to be last copies, because a tracker or a donor was slow to answer.
	if d.overCap() && d.cfg.Trackers.Led() {
		spare, later := d.forceOrder(ctx, forcePatience)
		d.forceOut(ctx, spare)
		rest = later
	}
	d.forceOut(ctx, rest)
	if ctx.Err() == nil {
		d.cfg.Store.Cache.Trim()
	}
}

// forceOut deletes some slices in turn, for as long as the donor is over its cap. It deletes none once the owner has interrupted the
// command, since the search that ordered them may have been cut short.
func (d *Donor) forceOut(ctx context.Context, hashes []manifest.Hash) {
	d.removing.Lock()
	defer d.removing.Unlock()
	for _, hash := range hashes {
		if ctx.Err() == nil && d.overCap() {
			d.delete(d.judge(hash, retain.Force))
		}
	}
}

// forceOrder returns the donor's slices in the order in which they are to go. Each answer may take as long as patience.
func (d *Donor) forceOrder(ctx context.Context, patience time.Duration) (spare, rest []manifest.Hash) {
	retired := slices.DeleteFunc(d.cfg.Store.List(), func(h manifest.Hash) bool {
		slice := d.about(h)
		return !slice.Retired() || slice.OfOtherSwarm
	})
	spare = mostKeptFirst(retired, d.retiredKeepers(ctx, retired, patience))
	listed := d.bestSuppliedFirst(ctx, func(ctx context.Context, refs []manifest.Ref) ([][]wire.Source, error) {
		return d.holdersBriefly(ctx, refs, patience)
	})
	var scarce []manifest.Hash
	for _, h := range listed {
		if d.countDonors(h.holders) >= wire.Floor-1 {
			spare = append(spare, h.Slice.Hash)
		} else if len(h.holders) > 0 {
			scarce = append(scarce, h.Slice.Hash)
		}
	}
	unused := slices.Concat(d.cfg.Store.Quarantine.List(), d.cfg.Store.Room.Obsolete())
	return spare, slices.Concat(unused, retired, scarce, d.cfg.Store.List())
}

// makeWayBriefly is like makeWay, but returns after forceSearchTimeout, even if another search is holding it up.
func (d *Donor) makeWayBriefly(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, forceSearchTimeout)
	go func() {
		defer cancel()
		d.makeWay(ctx)
	}()
	<-ctx.Done()
}

// holdersBriefly is like trackerclient.Client.Holders, but goes on only for as long as the trackers answer promptly, and returns
// the lists that it has by then.
func (d *Donor) holdersBriefly(ctx context.Context, refs []manifest.Ref, patience time.Duration) (lists [][]wire.Source, _ error) {
	for batch := range slices.Chunk(refs, wire.MaxLookupRefs) {
		lookup, cancel := context.WithTimeout(ctx, patience)
		found, err := d.cfg.Trackers.Holders(lookup, batch)
		cancel()
		if err != nil {
			return lists, err
		}
		lists = append(lists, found...)
	}
	return lists, nil
}
