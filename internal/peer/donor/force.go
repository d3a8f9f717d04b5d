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
	retired := slices.DeleteFunc(d.cfg.Store.List(), func(h manifest.Hash) bool {
		slice := d.about(h)
		return !slice.Retired() || slice.OfOtherSwarm
	})
	spare := mostKeptFirst(retired, d.retiredKeepers(ctx, retired, forceLookupTimeout))
	listed := d.bestSuppliedFirst(ctx, d.holdersBriefly)
	if ctx.Err() != nil { // The owner has interrupted the command, so the search may have been cut short.
		return
	}
	var scarce []manifest.Hash
	for _, h := range listed {
		if d.countDonors(h.holders) >= wire.Floor-1 {
			spare = append(spare, h.Slice.Hash)
		} else if len(h.holders) > 0 {
			scarce = append(scarce, h.Slice.Hash)
		}
	}
	unused := slices.Concat(d.cfg.Store.Quarantine.List(), d.cfg.Store.Room.Obsolete())
	for _, hash := range slices.Concat(spare, unused, retired, scarce, d.cfg.Store.List()) {
		if d.overCap() {
			d.delete(d.judge(hash, retain.Force))
		}
	}
	d.cfg.Store.Cache.Trim()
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
func (d *Donor) holdersBriefly(ctx context.Context, refs []manifest.Ref) (lists [][]wire.Source, _ error) {
	for batch := range slices.Chunk(refs, wire.MaxLookupRefs) {
		lookup, cancel := context.WithTimeout(ctx, forceLookupTimeout)
		found, err := d.cfg.Trackers.Holders(lookup, batch)
		cancel()
		if err != nil {
			return lists, err
		}
		lists = append(lists, found...)
	}
	return lists, nil
}
