package exchange

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// errUnasked reports chunks that cannot be the answer to any ask.
var errUnasked = errors.New("chunks that were not asked for")

// incoming is a wanted slice whose chunk hashes are here.
type incoming struct {
	hashes manifest.ChunkHashes
	have   manifest.ChunkSet // that have been verified, ever
	memory [][]byte          // by chunk, if the slice is in transit; otherwise it is in the store
}

// read takes a neighbour's messages until the connection ends. The scheduler
// hangs up on one that falls silent, which is every read's deadline.
func (l *link) read() {
	var buf *[]byte
	r := wire.NewReader(l.conn)
	r.FieldLimit = wire.MaxPeerFieldBytes
	r.Weights = func(m *wire.Chunks, n int) ([]byte, error) {
		if !l.expects(m, n) {
			return nil, errUnasked
		}
		buf = l.x.buffers.Get().(*[]byte)
		*buf = slices.Grow(*buf, n)
		return (*buf)[:n], nil
	}

	var err error
	for err == nil {
		var m wire.Message
		m, err = r.Read()
		if err != nil {
			break
		}
		switch m := m.(type) {
		case *wire.Hashes:
			err = l.x.receiveHashes(m)
		case *wire.Chunks:
			err = l.receiveChunks(m)
			l.x.buffers.Put(buf)
		default:
			l.report(func() { l.receiveControl(m) })
		}
	}

	l.close()
	l.report(func() {
		if errors.Is(err, manifest.ErrMismatch) || errors.Is(err, wire.ErrMalformed) || errors.Is(err, errUnasked) {
			l.x.cfg.Log.Warn("shunning a peer", "peer", l.id, "err", err)
			l.x.sched.Cheated(l.id)
			return
		}
		l.x.sched.Disconnected(l.id)
		delete(l.x.links, l.id)
	})
}

// receiveControl passes any message but Hashes and Chunks to the scheduler. It runs under the Exchange's lock.
func (l *link) receiveControl(m wire.Message) {
	x := l.x
	if x.cfg.Private {
		disregard(m)
	}
	switch m := m.(type) {
	case *wire.Greeting:
		m.Self = network.Vet(m.Self, l.conn.Subnet())
	case *wire.Follow:
		if (facts{x}).Slices(m.Model) == 0 {
			l.early = m
			return
		}
	case *wire.Wish:
		x.learnModel(m.Model)
	case *wire.Refuse:
		// A seed has vetted the peers that it names, by where they called it from. No other peer's word will do.
		if !(facts{x}).IsSeed(l.id) {
			m.Others = nil
		} else if m.Busy {
			x.hearten(m.Ref, (*patience).seedBusy)
		}
	}
	x.sched.Receive(l.id, m)
}

// replayFollows gives the scheduler the Follows that it had to ignore, now that their manifests may be here.
func (x *Exchange) replayFollows() {
	for _, l := range x.links {
		if follow := l.early; follow != nil {
			l.early = nil
			l.receiveControl(follow)
		}
	}
}

// expects reports whether a frame with n bytes of weights is worth the memory.
func (l *link) expects(m *wire.Chunks, n int) bool {
	l.x.mu.Lock()
	defer l.x.mu.Unlock()
	model := l.x.models[m.Ref.Model]
	if model == nil || int(m.Ref.Index) >= model.Len() || !l.x.sched.Owes(l.id, m.Count) {
		return false
	}
	slice := model.Slice(int(m.Ref.Index))
	_, length := slice.Span(m.First, m.Count)
	return m.Count > 0 && m.First+m.Count <= slice.Chunks() && n == length
}

// receiveHashes verifies a wanted slice's chunk hashes, and makes room for it.
// It returns an error only if the sender is at fault.
func (x *Exchange) receiveHashes(m *wire.Hashes) error {
	x.mu.Lock()
	_, known := x.incoming[m.Ref]
	wanted, _ := x.sched.Wanted(m.Ref)
	model := x.models[m.Ref.Model]
	x.mu.Unlock()
	if known || !wanted {
		return nil
	}
	hashes, err := model.Slice(int(m.Ref.Index)).VerifyHashes(m.Data)
	if err == nil {
		x.begin(m.Ref, hashes)
	}
	return err
}

// begin makes room for a wanted slice, and reports whether that worked.
func (x *Exchange) begin(ref manifest.Ref, hashes manifest.ChunkHashes) bool {
	x.mu.Lock()
	_, claimed := x.sched.Wanted(ref)
	inTransit := x.sched.InTransit(ref)
	x.mu.Unlock()

	var have manifest.ChunkSet
	var err error
	if !inTransit {
		have, err = x.cfg.Store.Begin(hashes, claimed)
	}
	x.do(func() {
		wanted, _ := x.sched.Wanted(ref)
		switch {
		case err != nil:
			x.cannotStore(ref, err)
		case !wanted || x.sched.InTransit(ref) != inTransit: // the scheduler has changed its mind meanwhile
			if !inTransit {
				x.cfg.Store.Abandon(hashes.Slice().Hash)
			}
		case !inTransit:
			x.openInStore(ref, hashes, have)
		case x.incoming[ref] == nil:
			x.openInTransit(ref, hashes)
		}
	})
	x.storeAssembly(ref)
	return err == nil
}

func (x *Exchange) openInStore(ref manifest.Ref, hashes manifest.ChunkHashes, have manifest.ChunkSet) {
	if x.incoming[ref] == nil {
		x.incoming[ref] = &incoming{hashes: hashes, have: have}
		x.chargeGuest(ref)
	}
	x.sched.Opened(ref, have)
	x.recheck(hashes.Slice().Hash)
}

func (l *link) receiveChunks(m *wire.Chunks) error {
	x := l.x
	x.countReceived(len(m.Data))
	return x.keepChunks(m, func(kept bool) {
		if x.links[l.id] == l {
			x.sched.Arrived(l.id, m.Ref, m.Set(), m.HeldMs, kept)
		}
	})
}

// keepChunks verifies and keeps chunks, if they are still wanted, and tells report under the lock whether it did.
// It returns an error, and reports nothing, if the sender is at fault.
func (x *Exchange) keepChunks(m *wire.Chunks, report func(kept bool)) error {
	x.mu.Lock()
	in := x.incoming[m.Ref]
	x.mu.Unlock()
	if in == nil {
		x.do(func() { report(false) })
		return nil
	}

	run, err := in.hashes.Verify(m.First, m.Data)
	if err != nil {
		return err
	}
	if in.inTransit() {
		chunks := splitChunks(run)
		x.do(func() {
			copy(in.memory[m.First:], chunks)
			report(x.book(m, in))
		})
		return nil
	}
	whole, err := x.cfg.Store.Put(run)
	if lost(err) && x.begin(m.Ref, in.hashes) {
		whole, err = x.cfg.Store.Put(run)
	}
	x.do(func() {
		if err == nil {
			report(x.book(m, in))
		} else {
			report(false)
		}
		if err != nil && !lost(err) {
			x.cannotStore(m.Ref, err)
		}
		// The store may have dropped the first chunks just before they were reported.
		if whole || x.sched.Complete(m.Ref) {
			x.recheck(in.hashes.Slice().Hash)
		}
	})
	return nil
}

// book notes chunks that were put in a slice, and reports whether that is still wanted. It runs under the lock.
func (x *Exchange) book(m *wire.Chunks, in *incoming) (kept bool) {
	kept = x.incoming[m.Ref] == in
	if kept && !m.Set().Minus(in.have).Empty() {
		in.have = in.have.Union(m.Set())
		x.hearten(m.Ref, (*patience).chunkCame)
		if subnet, ok := x.sched.FetchedFor(m.Ref); ok {
			x.cfg.Host.CountWished(subnet, len(m.Data))
		}
	}
	return kept
}

// lost reports whether the store has dropped the unfinished slice.
func lost(err error) bool {
	return errors.Is(err, store.ErrMissing) || errors.Is(err, store.ErrRotten)
}

// cannotStore gives a slice up, and with it prefetching, which may be what has
// taken the room.
func (x *Exchange) cannotStore(ref manifest.Ref, err error) {
	x.diskFullAt = time.Now()
	x.sched.NoRoom(ref)
	x.finish(ref, fmt.Errorf("storing %s: %w", describe(x.models[ref.Model], ref), err))
}
