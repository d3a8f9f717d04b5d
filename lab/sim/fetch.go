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
	hopeAt  time.Duration // of the last chunk, or "busy" that counted
	done    func(ok bool) // nil once it is over
}

func (f *fetch) chunkCame(now time.Duration) { f.chunkAt, f.hopeAt = now, now }

func (f *fetch) seedBusy(now time.Duration) {
	if now-f.chunkAt < busyTime {
		f.hopeAt = now
	}
}

// fetch calls done when the slices are on the disk, or cannot be had.
func (n *node) fetch(class wire.Class, refs []manifest.Ref, done func(ok bool)) *fetch {
	f := &fetch{class: class, chunkAt: n.w.now, hopeAt: n.w.now, done: done}
	for _, ref := range refs {
		if !n.disk.has(ref) {
			n.want(ref, class)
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

// hearten passes good news of a slice to the fetches that await it, and to the copies that queue behind those.
func (n *node) hearten(ref manifest.Ref, news func(*fetch, time.Duration)) {
	for _, f := range n.fetches[ref] {
		news(f, n.w.now)
		for _, behind := range n.queued {
			if behind.class >= f.class {
				news(behind, n.w.now)
			}
		}
	}
}

// watch fails a fetch whose patience has run out.
func (n *node) watch(f *fetch) {
	n.after(f.hopeAt+patience-n.w.now, func() {
		switch {
		case f.done == nil:
		case n.w.now-f.hopeAt >= patience:
			n.endFetch(f, false)
		default:
			n.watch(f)
		}
	})
}

func (n *node) endFetch(f *fetch, ok bool) {
	done, missing := f.done, f.missing
	f.done, f.missing = nil, nil
	isThis := func(g *fetch) bool { return g == f }
	n.queued = slices.DeleteFunc(n.queued, isThis)
	for _, ref := range missing {
		n.unwant(ref, f.class)
		n.fetches[ref] = slices.DeleteFunc(n.fetches[ref], isThis)
	}
	if done != nil {
		done(ok)
	}
}
