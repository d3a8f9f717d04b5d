package exchange

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/webseed"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A slice can take minutes to come from a web server. So that stopping loses none of it, the chunks of an assembly are also
// saved in the store, as unverified. They are read back only into an assembly, or to be checked against a peer's chunk hashes.

// saveDelay is how long a chunk waits before it is saved, unless the download stops. On a fast link its slice is whole by then.
const saveDelay = time.Second

// saveSoon has a chunk that has just joined an assembly saved. It runs under the lock.
func (x *Exchange) saveSoon(ref manifest.Ref, a *assembly, number int, data []byte) {
	if x.sched.InTransit(ref) {
		return
	}
	a.evicts = x.mayEvictFor(ref)
	if a.unsaved != nil {
		a.unsaved[number] = data
		return
	}
	a.unsaved = map[int][]byte{number: data}
	ctx, cancel := context.WithCancel(x.ctx)
	a.endSaveDelay = cancel
	slice := x.models[ref.Model].Slice(int(ref.Index))
	x.work.Go(func() {
		defer cancel()
		ctxtime.Sleep(ctx, saveDelay)
		x.mu.Lock()
		chunks := a.unsaved
		evicts := a.evicts
		needless := a.sealed || a.spoilt
		a.unsaved = nil
		x.mu.Unlock()
		if needless {
			return
		}
		if err := x.cfg.Store.Unverified.Keep(slice, chunks, evicts); err != nil {
			x.cfg.Log.Debug("could not save part of a slice from a web server, so stopping now would lose it", "err", err)
		}
	})
}

// endAssembly forgets a slice's assembly, if it has one, and saves any chunks that are waiting for that. It runs under the lock.
func (x *Exchange) endAssembly(ref manifest.Ref) {
	if a := x.assemblies[ref]; a != nil && a.endSaveDelay != nil {
		a.endSaveDelay()
	}
	delete(x.assemblies, ref)
}

// request passes the scheduler's asks on to the web server. An ask for a slice that has saved chunks waits until those
// have been read, and then leaves them out. It runs under the lock.
func (l *webLink) request(r *wire.Request) {
	x := l.x
	now := *r
	now.Asks = slices.DeleteFunc(slices.Clone(r.Asks), func(ask wire.Ask) bool {
		slice := l.model.Slice(int(ask.Ref.Index))
		a := x.assemblies[ask.Ref]
		if a == nil && x.cfg.Store.Unverified.Has(slice.Hash) {
			a = l.newAssembly(ask.Ref)
			a.restored = true
			a.heldAsks = []wire.Ask{}
			x.work.Go(func() { l.restore(ask.Ref, a) })
		}
		isBeingRead := a != nil && a.heldAsks != nil
		if isBeingRead {
			a.heldAsks = append(a.heldAsks, ask)
		}
		return isBeingRead
	})
	l.session.Request(&now)
}

// restore fills a new assembly with a slice's saved chunks, and then asks for the others.
func (l *webLink) restore(ref manifest.Ref, a *assembly) {
	x := l.x
	slice := l.model.Slice(int(ref.Index))
	saved := x.cfg.Store.Unverified.Read(slice)
	sums := make(map[int]manifest.Hash)
	for number, data := range saved {
		sums[number] = manifest.Sum(data)
	}
	x.do(func() {
		asks := a.heldAsks
		a.heldAsks = nil
		if x.assemblies[ref] == a && !a.sealed {
			for number, data := range saved {
				// One chunk is always left to arrive, since an arrival is what finishes an assembly.
				if have := a.have.Union(manifest.ChunkRange(number, 1)); have.Len() < slice.Chunks() {
					a.Add(webseed.Chunk{Number: number, Data: data}, sums[number])
					a.have = have
				}
			}
			x.sched.Recovered(ref, a.have)
		}
		for i := range asks {
			asks[i].Chunks = asks[i].Chunks.Minus(a.have)
		}
		if l.server.link == l {
			l.session.Request(&wire.Request{Asks: asks})
		}
	})
}

// salvage verifies and stores the saved chunks of a slice whose hashes have come from a peer.
func (x *Exchange) salvage(ref manifest.Ref, saved map[int][]byte) {
	for number, data := range saved {
		m := &wire.Chunks{Ref: ref, First: number, Count: 1, Data: data}
		// A chunk that fails verification is fetched again.
		_ = x.keepChunks(m, func(kept bool) {
			if kept {
				x.sched.Recovered(ref, m.Set())
			}
		})
	}
}
