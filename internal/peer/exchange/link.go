package exchange

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// crossingTime is how close together two connections to one peer must be made to count as both ends having dialled at once.
// A second connection that comes later than that means that the peer has restarted.
const crossingTime = 3 * time.Second

// link is the connection to one neighbour.
type link struct {
	x    *Exchange
	conn network.Conn
	// ctx is cancelled when the link is closed.
	ctx    context.Context
	cancel context.CancelFunc
	id     wire.PeerID
	// dialled means that this node opened the connection.
	dialled bool
	madeAt  time.Time
	// onLAN means that the neighbour is on this machine's LAN, so the owner's caps do not apply to it.
	onLAN bool
	// onlooker is what Exchange.isOnlooker said of the neighbour.
	onlooker bool
	// earlyFollow is the neighbour's last subscription (Follow) to this node's list of a model's slices, if this node lacked that
	// model's manifest when it came. The Exchange's lock guards it.
	earlyFollow *wire.Follow

	// unread is what conn.Unread last returned. The Exchange's lock guards it.
	unread int64

	// writeDeadline is the connection's deadline for writes. Only the goroutine that is writing uses it.
	writeDeadline time.Time

	mu sync.Mutex
	// control and batches are the control messages and the chunks that are waiting to be written.
	control controlQueue
	batches []batch
	// writing means that a goroutine is writing to the connection.
	writing bool
	// inBatch means that it is writing chunks, and has written all the control messages that it has taken.
	inBatch bool
}

// join offers the scheduler a new connection.
func (x *Exchange) join(conn network.Conn, dialled, onlooker bool) {
	l := &link{x: x, conn: conn, id: conn.Remote(), dialled: dialled, onlooker: onlooker, madeAt: time.Now(), onLAN: x.cfg.Host.OnLAN(conn)}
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
		if joined && l.onLAN {
			x.sched.MarkOnLAN(l.id)
		}
		if joined && conn.Path() == network.Relayed {
			schedule.MarkRelayed(x.sched, l.id)
		}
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

// replaces reports whether a new connection to a peer should replace the old one. The peer makes the same choice at its end.
func (l *link) replaces(old *link) bool {
	if l.dialled == old.dialled || l.madeAt.Sub(old.madeAt) > crossingTime {
		return true
	}
	self := l.x.cfg.Host.Self().ID
	return l.dialled == (bytes.Compare(self[:], l.id[:]) < 0)
}

func (l *link) close() {
	l.cancel()
	_ = l.conn.Close()
}

// report passes events to the scheduler as Exchange.do does, unless the link has been dropped or replaced.
func (l *link) report(events func()) {
	l.x.do(func() {
		if l.x.links[l.id] == l {
			events()
		}
	})
}
