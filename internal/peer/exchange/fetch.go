package exchange

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// ErrStopped is returned by a Fetch that is still waiting when the Exchange stops.
var ErrStopped = errors.New("the node is shutting down")

// ErrNoHolder is wrapped by every error that means that a slice cannot be had from anybody.
var ErrNoHolder = errors.New("no reachable holder")

// NoHolderError reports that no reachable peer supplied a slice in time.
type NoHolderError struct {
	// Slice names the slice and its model, in words for the user.
	Slice  string
	Waited time.Duration
}

func (e *NoHolderError) Error() string {
	return fmt.Sprintf("no reachable holder of %s after %v; check the connection, or try again later", e.Slice, e.Waited)
}

func (e *NoHolderError) Unwrap() error { return ErrNoHolder }

func describe(m *manifest.Manifest, ref manifest.Ref) string {
	return fmt.Sprintf("%s of model %q", m.Describe(int(ref.Index)), m.Name())
}

// fetch is one call of Fetch.
type fetch struct {
	class wire.Class
	// evicts means that other slices may be deleted to make room for these.
	evicts   bool
	missing  []manifest.Ref
	patience patience
	// cutOff means that at some time since bytes last came, no tracker has answered.
	cutOff bool
	// unheld means that a user waits for the fetch, and that at its last tick no source was known for any of its slices, which are
	// those of model.
	unheld bool
	model  manifest.ModelID
	// done receives the outcome. Only the first outcome counts.
	done chan error
}

// userWaits reports whether the fetch is for a chat, a pull or an export.
func (f *fetch) userWaits() bool { return f.class == wire.ClassDemand || f.class == wire.ClassPrefetch }

// Fetch returns when the slices are in the store, verified. Calls that want the same slice share
// its download. After Patience without a verified chunk of any of them, it returns a *NoHolderError.
// A seed that answers "busy" can make that up to five times as long.
func (x *Exchange) Fetch(ctx context.Context, class wire.Class, refs ...manifest.Ref) error {
	return x.await(ctx, &fetch{class: class, evicts: class != wire.ClassExtra}, refs)
}

// FetchWithoutEvicting is like Fetch, but returns store.ErrFull instead of deleting another slice. So does Fetch in ClassExtra.
func (x *Exchange) FetchWithoutEvicting(ctx context.Context, class wire.Class, refs ...manifest.Ref) error {
	return x.await(ctx, &fetch{class: class}, refs)
}

func (x *Exchange) await(ctx context.Context, f *fetch, refs []manifest.Ref) error {
	f.done = make(chan error, 1)
	waited, _ := ctx.Value(waitedKey{}).(time.Duration)
	f.patience.earlierTicks = int(waited * patienceTicks / x.cfg.Patience)
	x.do(func() { x.start(f, refs) })
	defer x.do(func() { x.release(f) })

	ticker := time.NewTicker(x.cfg.Patience / patienceTicks)
	defer ticker.Stop()
	for {
		select {
		case err := <-f.done:
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-x.ctx.Done():
			return ErrStopped
		case <-ticker.C:
			cutOff := x.cfg.Trackers.Trouble() != nil
			x.do(func() {
				f.cutOff = cutOff || (f.cutOff && f.patience.sinceBytes > 0)
				x.tick(f)
			})
		}
	}
}

func (x *Exchange) start(f *fetch, refs []manifest.Ref) {
	for _, ref := range refs {
		if int(ref.Index) >= (facts{x}).Slices(ref.Model) || x.outOfReach(f, ref) {
			f.end(withdrawn(ref))
			return
		}
		if x.sched.Want(ref, f.class) {
			f.missing = append(f.missing, ref)
			x.waiting[ref] = append(x.waiting[ref], f)
		}
	}
	if len(f.missing) == 0 {
		f.end(nil)
	} else if queues(f.class) {
		x.queued[f] = true
	}
}

// tick ends a fetch whose model has been withdrawn, or whose patience has run out. If a chat's fetch may be stuck behind another
// chat's, it moves that fetch ahead.
func (x *Exchange) tick(f *fetch) {
	if len(f.missing) == 0 {
		return
	}
	webServers{x}.forgive(f)
	if !x.patienceGiven {
		webServers{x}.excuse(f)
	}
	f.model = f.missing[0].Model
	holders := schedule.Holders{Of: x.sched}
	f.unheld = f.userWaits() && !slices.ContainsFunc(f.missing, func(ref manifest.Ref) bool { return !holders.Unheld(ref) })
	chunkBytes := facts{x}.Slice(f.missing[0]).ChunkBytes
	excused := f.patience.waitsForCap(x.cfg.Patience/patienceTicks, x.sched.DownloadCap, chunkBytes)
	exhausted := !excused && f.patience.tick() && !x.tryRelay(f)
	exhausted = exhausted || (f.unheld && !f.patience.triedRelay && f.patience.ranOutEarlier())
	withdrawnAt := slices.IndexFunc(f.missing, func(ref manifest.Ref) bool {
		_, listed := x.cfg.Metadata.Model(ref.Model)
		return x.outOfReach(f, ref) || (exhausted && !listed && !f.cutOff)
	})
	f.outrunPauses(&x.cfg)
	waited := f.patience.sinceBytes
	switch {
	case withdrawnAt >= 0:
		f.end(withdrawn(f.missing[withdrawnAt]))
	case exhausted:
		ref := f.missing[0]
		f.end(webServers{x}.explain(ref.Model, &NoHolderError{describe(x.models[ref.Model], ref), x.cfg.Patience}))
	case waited >= hurryTicks && f.class == wire.ClassDemand:
		// Each of the chat's missing slices is moved to the front in turn, since some may have no source just now.
		x.sched.Hurry(f.missing[waited%len(f.missing)])
	}
}

// outrunPauses keeps a tracker's pause from failing a fetch. A pause spares the link of a busy seed. But that seed may have died
// since, or may lack the model, and then only a lookup can find a holder.
func (f *fetch) outrunPauses(cfg *Config) {
	model := f.missing[0].Model
	_, listed := cfg.Metadata.Model(model)
	if cfg.AllowLookup != nil && f.patience.needsLookup(listed) {
		cfg.AllowLookup(model)
	}
}

// outOfReach reports whether a fetch must end because a slice's model has left the catalogue. Donors keep a replaced version for a
// while, so a chat, a pull or an export goes on with one for as long as chunks come. No seed backs them up, so it soon gives up if none begins to,
// unless that may be the fault of its own connection.
func (x *Exchange) outOfReach(f *fetch, ref manifest.Ref) bool {
	if _, listed := x.cfg.Metadata.Model(ref.Model); listed {
		return false
	}
	_, replaced := x.cfg.Metadata.Replaced(ref.Model)
	deliveredLately := time.Since(x.unlistedChunkAt) < x.cfg.Patience
	unheld := !f.cutOff && f.patience.seemsUnheld(deliveredLately)
	return !replaced || !f.userWaits() || unheld
}

func withdrawn(ref manifest.Ref) error {
	return fmt.Errorf("%w of slice %v: the operator has replaced or withdrawn its model", ErrNoHolder, ref)
}

// finish tells the fetches that wait for a slice that it has arrived, or, if err is set, that it cannot be had.
func (x *Exchange) finish(ref manifest.Ref, err error) {
	if err == nil {
		x.extendDeadlines(ref, (*patience).chunkCame)
	}
	for _, f := range x.waiting[ref] {
		x.sched.Unwant(ref, f.class)
		f.missing = slices.DeleteFunc(f.missing, func(r manifest.Ref) bool { return r == ref })
		if err != nil || len(f.missing) == 0 {
			f.end(err)
		}
	}
	delete(x.waiting, ref)
}

// release tells the scheduler that a finished fetch no longer wants the slices that it still lacks.
func (x *Exchange) release(f *fetch) {
	delete(x.queued, f)
	for _, ref := range f.missing {
		x.sched.Unwant(ref, f.class)
		x.waiting[ref] = slices.DeleteFunc(x.waiting[ref], func(g *fetch) bool { return g == f })
		if len(x.waiting[ref]) == 0 {
			delete(x.waiting, ref)
		}
	}
}

// end sets the outcome, unless there is one already.
func (f *fetch) end(err error) {
	select {
	case f.done <- err:
	default:
	}
}
