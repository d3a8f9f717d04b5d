package exchange

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/webseed"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A web server sends no chunk hashes, so its chunks wait in memory until a peer sends the hashes, or the whole slice has arrived.
// The scheduler counts waiting chunks as received, so that it does not ask for them again. They reach an engine
// or a peer only once they have been verified. File unverified.go keeps them when a download stops.

// assembly holds the unverified chunks that a web server has sent of one slice. The Exchange's lock guards it until it is sealed.
type assembly struct {
	*webseed.Assembly
	from *webLink
	have manifest.ChunkSet
	// sealed means that the chunks that a web server has sent of this slice are being verified and stored, so no more may be
	// added.
	sealed bool
	// spoilt means that the server has sent wrong bytes, so these chunks are not worth saving.
	spoilt bool

	// restored means that some chunks are from an earlier attempt, so a mismatch says nothing of the server as it is now.
	restored bool
	// heldAsks are the asks that wait while those chunks are being read. It is nil at any other time.
	heldAsks []wire.Ask
	// unsaved has the chunks that are about to be saved, by number, and endSaveDelay makes that happen now.
	unsaved      map[int][]byte
	endSaveDelay context.CancelFunc
	// evicts means that other slices may be deleted to make room for the saved chunks.
	evicts bool
}

// newAssembly begins a slice's assembly. It runs under the lock.
func (l *webLink) newAssembly(ref manifest.Ref) *assembly {
	a := &assembly{Assembly: webseed.NewAssembly(l.model.Slice(int(ref.Index))), from: l}
	l.x.assemblies[ref] = a
	return a
}

// Arrived implements webseed.Receiver.
func (l *webLink) Arrived(c webseed.Chunk) {
	x := l.x
	x.webBytes.Add(int64(len(c.Data)))
	x.countReceived(len(c.Data))
	m := &wire.Chunks{Ref: l.model.Ref(c.Slice), First: c.Number, Count: 1, HeldMs: int(c.Held.Milliseconds()), Data: c.Data}
	l.resume(m.Ref)
	if l.assemble(m, c) {
		return
	}
	err := x.keepChunks(m, func(kept bool) {
		if l.server.link == l {
			x.sched.FromWeb.Arrived(m.Ref, m.Set(), m.HeldMs, kept)
		}
	})
	if err != nil {
		x.do(func() { l.sentWrongBytes(m.Ref, err) })
	}
}

// resume makes a slice ready to take chunks, if an earlier attempt left its chunk hashes in the store.
func (l *webLink) resume(ref manifest.Ref) {
	x := l.x
	slice := l.model.Slice(int(ref.Index))
	if x.cfg.Store.Have(slice.Hash).Empty() {
		return
	}
	if hashes, err := x.cfg.Store.Hashes(slice); err == nil {
		_ = x.receiveHashes(&wire.Hashes{Ref: ref, Data: hashes.Bytes()}) // This cannot fail, since the store has verified the hashes.
	}
}

// assemble keeps a web server's unverified chunk in memory with the others of its slice, and stores the slice if that makes it
// whole. It returns false, and leaves the chunk to its caller, if the slice's hashes are known or the slice is not wanted.
func (l *webLink) assemble(m *wire.Chunks, c webseed.Chunk) (taken bool) {
	x := l.x
	sum := manifest.Sum(c.Data)
	var hashes manifest.ChunkHashes
	whole := false
	l.report(func() {
		l.failingSince = time.Time{}
		wanted, _ := x.sched.Wanted(m.Ref)
		a := x.assemblies[m.Ref]
		hashesKnown := x.incoming[m.Ref] != nil || (a != nil && a.sealed)
		taken = wanted && !hashesKnown
		if !taken {
			return
		}
		if a == nil {
			a = l.newAssembly(m.Ref)
		}
		ticks := 0
		if l.server.mismatches == 0 {
			ticks = x.ticksForWebSlice(l.model.SliceBytes(c.Slice))
		}
		x.extendDeadlines(m.Ref, func(p *patience) { p.webSliceComing(ticks) })
		a.from = l
		a.have = a.have.Union(m.Set())
		x.sched.FromWeb.Arrived(m.Ref, m.Set(), m.HeldMs, true)
		if !a.Add(c, sum) {
			x.saveSoon(m.Ref, a, c.Number, c.Data)
			return
		}
		var err error
		hashes, err = a.Hashes()
		whole = err == nil
		switch {
		case whole:
			l.server.sliceVerified()
		case a.restored:
			x.discardAssembly(m.Ref)
		default:
			l.sentWrongBytes(m.Ref, err)
		}
	})
	if whole {
		x.begin(m.Ref, hashes)
	}
	return taken
}

// storeAssembly verifies and stores the chunks that were waiting in memory for a slice's hashes.
// The scheduler is told that any which fail verification are missing again.
func (x *Exchange) storeAssembly(ref manifest.Ref) {
	x.mu.Lock()
	a := x.assemblies[ref]
	if a == nil || a.sealed {
		x.mu.Unlock()
		return
	}
	a.sealed = true
	x.mu.Unlock()

	var mismatch error
	for number, data := range a.Chunks() {
		err := x.keepChunks(&wire.Chunks{Ref: ref, First: number, Count: 1, Data: data}, func(bool) {})
		if errors.Is(err, manifest.ErrMismatch) {
			mismatch = err
		}
	}
	x.do(func() {
		if x.assemblies[ref] == a {
			x.endAssembly(ref)
		}
		x.recheck(x.models[ref.Model].Slice(int(ref.Index)).Hash)
		if mismatch != nil && !a.restored {
			a.from.sentWrongBytes(ref, mismatch)
		}
	})
}

// discardAssemblies drops all of a model's unverified chunks, after its web server has sent wrong bytes. Any of them
// might be wrong too, and would spoil its slice long after the server had been fixed. It runs under the lock.
func (x *Exchange) discardAssemblies(model manifest.ModelID) {
	for ref, a := range x.assemblies {
		if ref.Model == model && !a.sealed {
			x.discardAssembly(ref)
		}
	}
}

// discardAssembly drops a slice's unverified chunks, from the disk too. It runs under the lock.
func (x *Exchange) discardAssembly(ref manifest.Ref) {
	x.assemblies[ref].spoilt = true
	x.endAssembly(ref)
	x.cfg.Store.Unverified.Drop(x.models[ref.Model].Slice(int(ref.Index)).Hash)
	x.sched.Lost(ref, manifest.ChunkSet{})
}

// assembled returns the chunks of a slice that wait in memory. It runs under the lock.
func (x *Exchange) assembled(ref manifest.Ref) manifest.ChunkSet {
	if a := x.assemblies[ref]; a != nil {
		return a.have
	}
	return manifest.ChunkSet{}
}
