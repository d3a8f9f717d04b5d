package exchange

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// errUnasked reports chunks that cannot be the answer to any ask.
var errUnasked = errors.New("chunks that were not asked for")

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
		throttle(l.x.ctx, l.x.cfg.Down, n)
		buf = l.x.buffers.Get().(*[]byte)
		*buf = slices.Grow(*buf, n)
		return (*buf)[:n], nil
	}

	var err error
	for err == nil {
		var m wire.Message
		if m, err = r.Read(); err != nil {
			break
		}
		switch m := m.(type) {
		case *wire.Greeting:
			m.Self = network.Vet(m.Self, l.conn.Subnet())
			l.report(func() { l.x.sched.Receive(l.id, m) })
		case *wire.Hashes:
			err = l.x.receiveHashes(m)
		case *wire.Chunks:
			err = l.receiveChunks(m)
			l.x.buffers.Put(buf)
		default:
			if l.x.cfg.Private {
				disregard(m)
			}
			l.report(func() { l.x.sched.Receive(l.id, m) })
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
	_, known := x.hashes[m.Ref]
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

// begin opens a wanted slice in the store, and reports whether that worked.
func (x *Exchange) begin(ref manifest.Ref, hashes manifest.ChunkHashes) bool {
	x.mu.Lock()
	_, claimed := x.sched.Wanted(ref)
	x.mu.Unlock()

	have, err := x.cfg.Store.Begin(hashes, claimed)
	x.do(func() {
		if err != nil {
			x.cannotStore(ref, err)
			return
		}
		x.hashes[ref] = hashes
		if wanted, _ := x.sched.Wanted(ref); !wanted {
			effects{x}.Forget(ref)
		}
		x.sched.Opened(ref, have)
		x.recheck(hashes.Slice().Hash)
	})
	return err == nil
}

// receiveChunks verifies and stores chunks, if they are still wanted. It
// returns an error only if the sender is at fault.
func (l *link) receiveChunks(m *wire.Chunks) error {
	x := l.x
	x.receivedBytes.Add(int64(len(m.Data)))
	x.mu.Lock()
	hashes, wanted := x.hashes[m.Ref]
	x.mu.Unlock()
	if !wanted {
		l.report(func() { x.sched.Arrived(l.id, m.Ref, m.Set(), m.HeldMs, false) })
		return nil
	}

	run, err := hashes.Verify(m.First, m.Data)
	if err != nil {
		return err
	}
	whole, err := x.cfg.Store.Put(run)
	if lost(err) && x.begin(m.Ref, hashes) {
		whole, err = x.cfg.Store.Put(run)
	}
	x.do(func() {
		if x.links[l.id] == l {
			x.sched.Arrived(l.id, m.Ref, m.Set(), m.HeldMs, err == nil)
		}
		if err != nil && !lost(err) {
			x.cannotStore(m.Ref, err)
		}
		// The store may have dropped the first chunks just before they were reported.
		if whole || x.sched.Complete(m.Ref) {
			x.recheck(hashes.Slice().Hash)
		}
	})
	return nil
}

// lost reports whether the store has dropped the unfinished slice.
func lost(err error) bool {
	return errors.Is(err, store.ErrMissing) || errors.Is(err, store.ErrRotten)
}

// cannotStore gives a slice up, and with it prefetching, which may be what has
// taken the room.
func (x *Exchange) cannotStore(ref manifest.Ref, err error) {
	x.sched.NoRoom(ref)
	x.finish(ref, fmt.Errorf("storing %s: %w", describe(x.models[ref.Model], ref), err))
}
