package exchange

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// crossingTime is how close together two peers' dials of each other must
// be to count as one meeting, rather than as a peer that has restarted.
const crossingTime = 3 * time.Second

// link is the connection to one neighbour.
type link struct {
	x      *Exchange
	conn   network.Conn
	ctx    context.Context // ends at close
	cancel context.CancelFunc
	id     wire.PeerID
	caller bool // this end dialled
	made   time.Time
	// early is its last Follow, if that came before the model's manifest. The Exchange's lock guards it.
	early *wire.Follow

	mu       sync.Mutex
	messages []wire.Message // waiting to be written
	batches  []batch        // likewise
	writing  bool           // a goroutine is writing them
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
