package exchange

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// ErrStopped reports a Fetch that outlived its Exchange.
var ErrStopped = errors.New("the node is shutting down")

// NoHolderError reports a slice that nobody within reach would supply.
type NoHolderError struct {
	Ref    manifest.Ref
	Slice  string // the slice and its model, in words
	Waited time.Duration
}

func (e *NoHolderError) Error() string {
	return fmt.Sprintf("no reachable holder of %s after %v; check the connection, or try again later", e.Slice, e.Waited)
}

func describe(m *manifest.Manifest, ref manifest.Ref) string {
	return fmt.Sprintf("%s of model %q", m.Describe(int(ref.Index)), m.Name())
}

// fetch is one call of Fetch.
type fetch struct {
	class    wire.Class
	missing  []manifest.Ref
	finished time.Time  // when one of its slices last came
	done     chan error // takes one value
}

// Fetch returns when the slices are in the store, verified. Calls that want
// the same slice share its download. After Patience without a verified chunk of
// any of them, it returns a *NoHolderError.
func (x *Exchange) Fetch(ctx context.Context, class wire.Class, refs ...manifest.Ref) error {
	f := &fetch{class: class, done: make(chan error, 1)}
	x.do(func() { x.start(f, refs) })
	defer x.do(func() { x.release(f) })

	// Patience is counted in ticks, of which a machine that was asleep or
	// paused misses all but one: it must not give up the moment it wakes.
	const ticks = 30
	ticker := time.NewTicker(x.cfg.Patience / ticks)
	defer ticker.Stop()
	last, idle := time.Now(), 0
	for {
		select {
		case err := <-f.done:
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-x.ctx.Done():
			return ErrStopped
		case <-ticker.C:
			x.do(func() {
				if i := slices.IndexFunc(f.missing, x.unlisted); i >= 0 {
					f.end(withdrawn(f.missing[i]))
				} else if progress := x.progress(f); progress.After(last) {
					last, idle = progress, 0
				} else if idle++; idle >= ticks && len(f.missing) > 0 {
					ref := f.missing[0]
					f.end(&NoHolderError{ref, describe(x.models[ref.Model], ref), x.cfg.Patience})
				}
			})
		}
	}
}

func (x *Exchange) start(f *fetch, refs []manifest.Ref) {
	for _, ref := range refs {
		if int(ref.Index) >= (facts{x}).Slices(ref.Model) {
			f.end(withdrawn(ref))
			return
		}
		if x.sched.Want(ref, f.class) {
			f.missing = append(f.missing, ref)
			x.fetches[ref] = append(x.fetches[ref], f)
		}
	}
	if len(f.missing) == 0 {
		f.end(nil)
	}
}

// unlisted reports whether a slice's model has left the catalogue, after which
// nobody will serve it.
func (x *Exchange) unlisted(ref manifest.Ref) bool {
	_, listed := x.cfg.Library.Model(ref.Model)
	return !listed
}

func withdrawn(ref manifest.Ref) error {
	return fmt.Errorf("no reachable holder of slice %v: the operator has replaced or withdrawn its model", ref)
}

func (x *Exchange) progress(f *fetch) time.Time {
	latest := f.finished
	for _, ref := range f.missing {
		if t := x.sched.Progress(ref); t.After(latest) {
			latest = t
		}
	}
	return latest
}

// finish tells those who wait for a slice that it is here, or cannot be.
func (x *Exchange) finish(ref manifest.Ref, err error) {
	for _, f := range x.fetches[ref] {
		x.sched.Unwant(ref, f.class)
		f.missing = slices.DeleteFunc(f.missing, func(r manifest.Ref) bool { return r == ref })
		if f.finished = time.Now(); err != nil || len(f.missing) == 0 {
			f.end(err)
		}
	}
	delete(x.fetches, ref)
}

// release takes back the claims of a fetch that is over.
func (x *Exchange) release(f *fetch) {
	for _, ref := range f.missing {
		x.sched.Unwant(ref, f.class)
		if x.fetches[ref] = slices.DeleteFunc(x.fetches[ref], func(g *fetch) bool { return g == f }); len(x.fetches[ref]) == 0 {
			delete(x.fetches, ref)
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
