package sim

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// As in package exchange, a fetch gives up after patience without a chunk. A seed's
// "busy" renews that, but only within busyTime of the last chunk.
const (
	patience = 60 * time.Second
	busyTime = 4 * patience
)

// fetch is a wait for some slices.
type fetch struct {
	class   wire.Class
	missing []manifest.Ref
	chunkAt time.Duration
	// progressAt is when the last chunk came, or the last "busy" from a seed that extended the deadline.
	progressAt time.Duration
	// done is called with the outcome. It is nil once the fetch is over.
	done func(ok bool)
}

func (f *fetch) chunkCame(now time.Duration) {
	f.chunkAt = now
	f.progressAt = now
}

func (f *fetch) seedBusy(now time.Duration) {
	if now-f.chunkAt < busyTime {
		f.progressAt = now
	}
}

// fetch calls done when the slices are on the disk, or cannot be had.
func (n *node) fetch(class wire.Class, refs []manifest.Ref, done func(ok bool)) *fetch {
	f := &fetch{class: class, chunkAt: n.now(), progressAt: n.now(), done: done}
	for _, ref := range refs {
		if !n.disk.has(ref) {
			n.sched.Want(ref, class)
			f.missing = append(f.missing, ref)
			n.fetches[ref] = append(n.fetches[ref], f)
		}
	}
	if len(f.missing) == 0 {
		n.endFetch(f, true)
		return f
	}
	if class != wire.ClassDemand {
		n.queued = append(n.queued, f)
	}
	n.watch(f)
	return f
}

// extendDeadlines reports progress on a slice to the fetches that wait for it, and to the copies that are queued behind those.
func (n *node) extendDeadlines(ref manifest.Ref, news func(*fetch, time.Duration)) {
	for _, f := range n.fetches[ref] {
		news(f, n.now())
		for _, behind := range n.queued {
			if behind.class >= f.class {
				news(behind, n.now())
			}
		}
	}
}

// watch fails a fetch whose patience has run out.
func (n *node) watch(f *fetch) {
	n.after(f.progressAt+patience-n.now(), func() {
		switch {
		case f.done == nil:
		case n.now()-f.progressAt >= patience:
			n.endFetch(f, false)
		default:
			n.watch(f)
		}
	})
}

func (n *node) endFetch(f *fetch, ok bool) {
	done := f.done
	missing := f.missing
	f.done = nil
	f.missing = nil
	isThis := func(g *fetch) bool { return g == f }
	n.queued = slices.DeleteFunc(n.queued, isThis)
	for _, ref := range missing {
		n.sched.Unwant(ref, f.class)
		n.fetches[ref] = slices.DeleteFunc(n.fetches[ref], isThis)
	}
	if done != nil {
		done(ok)
	}
}
