package exchange

import (
	"bytes"
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// crossingTime is how close together two peers' dials of each other must
	// be to count as one meeting, rather than as a peer that has restarted.
	crossingTime = 3 * time.Second
	// maxOutbox parcels waiting for one peer mean that it has stopped reading.
	maxOutbox    = 4096
	writeTimeout = time.Minute
)

// link is the connection to one neighbour.
type link struct {
	x      *Exchange
	conn   network.Conn
	ctx    context.Context // ends at close
	cancel context.CancelFunc
	id     wire.PeerID
	caller bool // this end dialled
	made   time.Time

	mu      sync.Mutex
	outbox  []parcel
	writing bool
}

// parcel is a message, or else chunks that are yet to be read from the store.
type parcel struct {
	message wire.Message
	ask     wire.Ask
	slice   manifest.Slice
	heldMs  int
}

// canShare reports whether a parcel may go in one write with the next. The answer
// to a ping may not: arriving with a batch, it would time the batch.
func (p parcel) canShare() bool {
	ping, ok := p.message.(*wire.Ping)
	return p.message != nil && !(ok && ping.Reply)
}

// join offers the scheduler a new connection.
func (x *Exchange) join(conn network.Conn, caller bool) {
	l := &link{x: x, conn: conn, id: conn.Remote(), caller: caller, made: time.Now()}
	l.ctx, l.cancel = context.WithCancel(x.ctx)
	joined := false
	x.do(func() {
		if old := x.links[l.id]; old != nil {
			if !l.replaces(old) {
				x.sched.DialFailed(l.id)
				return
			}
			old.close()
			x.sched.Disconnected(l.id)
		}
		x.links[l.id] = l
		joined = x.sched.Connected(l.id, conn.Subnet())
		if joined {
			x.work.Go(l.read)
		} else {
			delete(x.links, l.id)
		}
	})
	if !joined {
		l.close()
	}
}

// replaces chooses between two connections to one peer, as that peer will.
func (l *link) replaces(old *link) bool {
	if l.caller == old.caller || l.made.Sub(old.made) > crossingTime {
		return true
	}
	self := l.x.cfg.Host.Self().ID
	return l.caller == (bytes.Compare(self[:], l.id[:]) < 0)
}

func (l *link) close() {
	l.cancel()
	_ = l.conn.Close()
}

// report is like Exchange.do, unless the link has been dropped or replaced.
func (l *link) report(events func()) {
	l.x.do(func() {
		if l.x.links[l.id] == l {
			events()
		}
	})
}

// send queues a parcel. It runs under the Exchange's lock.
func (l *link) send(p parcel) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.outbox) >= maxOutbox {
		l.close()
		return
	}
	l.outbox = append(l.outbox, p)
	if !l.writing {
		l.writing = true
		l.x.work.Go(l.write)
	}
}

// take empties the outbox. If it was empty, the writer must end.
func (l *link) take() (parcels []parcel) {
	l.mu.Lock()
	defer l.mu.Unlock()
	parcels, l.outbox = l.outbox, nil
	l.writing = len(parcels) > 0
	return parcels
}

// write sends parcels until there are none. Small ones go together; chunks go a
// batch at a time, to bound the memory in use.
func (l *link) write() {
	buf := l.x.buffers.Get().(*[]byte)
	defer l.x.buffers.Put(buf)
	for parcels := l.take(); len(parcels) > 0; parcels = l.take() {
		for i, p := range parcels {
			if p.message != nil {
				*buf = wire.Append(*buf, p.message)
			} else {
				*buf = l.appendChunks(*buf, p)
			}
			if len(*buf) == 0 || (p.canShare() && i < len(parcels)-1) {
				continue
			}
			_ = l.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
			_, err := l.conn.Write(*buf)
			if *buf = (*buf)[:0]; err != nil {
				l.close() // the reader reports it
				return
			}
		}
	}
}

// appendChunks appends the frames that answer an ask. The store verifies what
// it reads, so rot here is never passed on.
func (l *link) appendChunks(frames []byte, p parcel) []byte {
	a, slice := p.ask, p.slice
	buf := l.x.buffers.Get().(*[]byte)
	defer l.x.buffers.Put(buf)

	var err error
	if a.Hashes {
		var hashes manifest.ChunkHashes
		if hashes, err = l.x.cfg.Reader.Hashes(slice); err == nil {
			frames = wire.Append(frames, &wire.Hashes{Ref: a.Ref, Data: hashes.Bytes()})
		}
	}
	for err == nil && !a.Chunks.Empty() {
		m := wire.Chunks{Ref: a.Ref, HeldMs: p.heldMs}
		m.First, m.Count = a.Chunks.NextRun(0, manifest.MaxChunks)
		if m.Data, err = l.x.cfg.Reader.ReadChunks(slice, m.First, m.Count, *buf); err == nil {
			if l.x.up.Wait(l.ctx, l.conn.Subnet(), len(m.Data), slice.ChunkBytes) != nil {
				return frames
			}
			l.x.sentBytes.Add(int64(len(m.Data)))
			frames, *buf, a.Chunks = wire.Append(frames, &m), m.Data[:0], a.Chunks.Minus(m.Set())
		}
	}
	if err != nil {
		l.x.cfg.Log.Debug("cannot serve", "slice", a.Ref, "err", err)
		l.report(func() { l.x.sched.Unsent(l.id, a.Ref, a.Chunks) })
	}
	return frames
}

// throttle waits until a cap allows n more bytes, or ctx ends.
func throttle(ctx context.Context, limit *rate.Limiter, n int) {
	for limit != nil && limit.Limit() != rate.Inf && n > 0 {
		step := min(n, max(limit.Burst(), 1))
		if limit.WaitN(ctx, step) != nil {
			return
		}
		n -= step
	}
}

// capOf returns a cap in bytes a second, or zero for none.
func capOf(limit *rate.Limiter) float64 {
	if limit == nil || limit.Limit() == rate.Inf {
		return 0
	}
	return float64(limit.Limit())
}
