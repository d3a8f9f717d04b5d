package exchange

import (
	"errors"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/webseed"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A web server sends no chunk hashes, so its chunks wait in memory until a peer sends those, or the slice is whole.
// The scheduler counts them as here, so as not to ask for them again. They reach the disk, an engine or a peer
// only once they are verified.

// assembly is the waiting chunks of a wanted slice. The Exchange's lock guards it until it is sealed.
type assembly struct {
	*webseed.Assembly
	from   *webLink
	have   manifest.ChunkSet
	sealed bool // its chunks are being verified and stored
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
			x.sched.WebArrived(m.Ref, m.Set(), m.HeldMs, kept)
		}
	})
	if err != nil {
		x.do(func() { l.sentWrongBytes(err) })
	}
}

// resume opens a slice whose hashes an earlier attempt left in the store.
func (l *webLink) resume(ref manifest.Ref) {
	x := l.x
	slice := l.model.Slice(int(ref.Index))
	if x.cfg.Store.Have(slice.Hash).Empty() {
		return
	}
	if hashes, err := x.cfg.Store.Hashes(slice); err == nil {
		_ = x.receiveHashes(&wire.Hashes{Ref: ref, Data: hashes.Bytes()}) // the store has verified them
	}
}

// assemble adds a chunk to its slice's assembly, and stores the slice if that makes it whole.
// It reports false if the slice's hashes are known, or it is not wanted.
func (l *webLink) assemble(m *wire.Chunks, c webseed.Chunk) (taken bool) {
	x := l.x
	sum := manifest.Sum(c.Data)
	var hashes manifest.ChunkHashes
	whole := false
	l.report(func() {
		l.failingSince = time.Time{}
		wanted, _ := x.sched.Wanted(m.Ref)
		a := x.assemblies[m.Ref]
		taken = wanted && x.incoming[m.Ref] == nil && (a == nil || !a.sealed)
		if !taken {
			return
		}
		if a == nil {
			a = &assembly{Assembly: webseed.NewAssembly(l.model.Slice(c.Slice))}
			x.assemblies[m.Ref] = a
		}
		x.hearten(m.Ref, (*patience).unverifiedCame)
		a.from = l
		a.have = a.have.Union(m.Set())
		x.sched.WebArrived(m.Ref, m.Set(), m.HeldMs, true)
		if !a.Add(c, sum) {
			return
		}
		var err error
		hashes, err = a.Hashes()
		whole = err == nil
		if whole {
			l.server.sliceVerified()
		} else {
			l.sentWrongBytes(err)
		}
	})
	if whole {
		x.begin(m.Ref, hashes)
	}
	return taken
}

// storeAssembly verifies and stores the chunks that were waiting for a slice's hashes.
// The scheduler hears that any which fail are missing again.
func (x *Exchange) storeAssembly(ref manifest.Ref) {
	x.mu.Lock()
	a := x.assemblies[ref]
	if a == nil || a.sealed {
		x.mu.Unlock()
		return
	}
	a.sealed = true
	x.mu.Unlock()

	var lie error
	for number, data := range a.Chunks() {
		err := x.keepChunks(&wire.Chunks{Ref: ref, First: number, Count: 1, Data: data}, func(bool) {})
		if errors.Is(err, manifest.ErrMismatch) {
			lie = err
		}
	}
	x.do(func() {
		if x.assemblies[ref] == a {
			delete(x.assemblies, ref)
		}
		x.recheck(x.models[ref.Model].Slice(int(ref.Index)).Hash)
		if lie != nil {
			a.from.sentWrongBytes(lie)
		}
	})
}

// discardAssemblies drops a model's unverified chunks, after a lie. Any of them could spoil another slice long
// after the server has mended its ways. It runs under the lock.
func (x *Exchange) discardAssemblies(model manifest.ModelID) {
	for ref, a := range x.assemblies {
		if ref.Model == model && !a.sealed {
			delete(x.assemblies, ref)
			x.sched.Lost(ref, manifest.ChunkSet{})
		}
	}
}

// assembled returns the chunks of a slice that wait in memory. It runs under the lock.
func (x *Exchange) assembled(ref manifest.Ref) manifest.ChunkSet {
	if a := x.assemblies[ref]; a != nil {
		return a.have
	}
	return manifest.ChunkSet{}
}
