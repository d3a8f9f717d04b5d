//go:build linux

package virtual

import (
	"errors"
	"math"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/lab/virtual/clock"
)

// tick is how often a node is handed its packets, as on kernel links. A busy node wakes once for many.
const tick = 500 * time.Microsecond

// never is later than any time.
const never = time.Duration(math.MaxInt64)

// A Stack is one node's sockets, and the driver of its clock. It implements transport.Stack.
type Stack struct {
	// orders has an entry for each order that the runner has sent, and that has not been read.
	orders      chan struct{}
	ordersKnown int

	// mu guards all that follows, and the sockets. It is never held while anything waits.
	mu     sync.Mutex
	wire   wire
	router router
	udp    *udpSocket
	tcp    tcpStack
}

// Join connects this process to the links in dir as node id, and starts its clock. It returns at the time of the node's start.
func Join(dir string, id int) (*Stack, error) {
	if !clock.IsVirtual() {
		return nil, errors.New("a node on virtual links must be built with a virtual clock")
	}
	shared, err := openShared(dir)
	if err != nil {
		return nil, err
	}
	s := newStack(shared, id)
	started := make(chan struct{})
	go s.drive(sync.OnceFunc(func() { close(started) }))
	<-started
	return s, nil
}

func newStack(shared *shared, id int) *Stack {
	// maxOrders is more than a node is ever sent.
	const maxOrders = 16
	site := &shared.sites[id]
	s := &Stack{
		orders: make(chan struct{}, maxOrders),
		wire:   wire{shared: shared, id: id, site: site, senderEnds: make([]int, shared.nodes)},
		router: router{kind: site.natKind(), flows: map[endpoint]*flow{}},
	}
	s.tcp = tcpStack{stack: s, conns: map[tcpKey]*tcpConn{}}
	return s
}

// AwaitOrder waits until the runner has sent another order. A read of the line to the runner would stop the whole process.
func (s *Stack) AwaitOrder() { <-s.orders }

// Noted says that a note has been written to the runner, which then reads it before the next window.
func (s *Stack) Noted() { s.wire.site.notes++ }

// drive plays this node's part of each window for which the runner wakes it.
func (s *Stack) drive(start func()) {
	w := &s.wire
	for {
		w.awaitDuty(w.id)
		s.mu.Lock()
		w.beginWindow()
		s.mu.Unlock()
		if w.site.paused {
			s.deliver(w.until)
		} else {
			start()
			w.site.next = s.playWindow()
		}
		w.finishDuty(w.id)
	}
}

// playWindow runs the node until the window ends, and returns when it next has work.
func (s *Stack) playWindow() (next time.Duration) {
	w := &s.wire
	for ; s.ordersKnown < w.site.orders; s.ordersKnown++ {
		s.orders <- struct{}{}
	}
	for now := w.from; ; {
		arrival := s.deliver(now)
		timer := clock.RunBefore(now, min(arrival, w.until))
		if arrival >= w.until {
			next = min(timer, arrival)
			break
		}
		now = arrival
	}
	return min(next, w.endWindow())
}

// deliver hands the sockets the packets that have left the downlink by now. It returns the tick at which the next will have.
func (s *Stack) deliver(now time.Duration) (next time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.tcp.flush(now)
	w := &s.wire
	for w.queued.length() > 0 {
		due := roundUp(w.queued.all()[0].due, tick)
		if due > now {
			return due
		}
		k := w.queued.pop()
		k.due = due
		kept := false
		switch {
		case k.isTCP && !w.site.paused:
			s.tcp.receive(k, now)
		case !k.isTCP && s.router.admits(k.from, k.toPort, due):
			kept = s.udp != nil && s.udp.receive(k)
		}
		if !kept {
			w.recycle(k)
		}
	}
	return never
}

func (s *Stack) localAddr(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(localAddr(s.wire.id, s.router.kind), port)
}

// A waiter lets goroutines wait for a socket to be ready, up to a deadline. The Stack's lock guards it.
type waiter struct {
	changed  sync.Cond
	deadline time.Time
	timer    *time.Timer
	closed   bool
}

// await waits until ready reports true.
func (w *waiter) await(ready func() bool) error {
	for {
		switch {
		case w.closed:
			return net.ErrClosed
		case !w.deadline.IsZero() && !time.Now().Before(w.deadline):
			return os.ErrDeadlineExceeded
		case ready():
			return nil
		}
		w.changed.Wait()
	}
}

// setDeadline takes the lock.
func (w *waiter) setDeadline(t time.Time) error {
	w.changed.L.Lock()
	defer w.changed.L.Unlock()
	w.deadline = t
	if w.timer != nil {
		w.timer.Stop()
	}
	if !t.IsZero() {
		w.timer = time.AfterFunc(time.Until(t), func() {
			w.changed.L.Lock()
			defer w.changed.L.Unlock()
			w.changed.Broadcast()
		})
	}
	return nil
}

func (w *waiter) close() {
	w.closed = true
	w.changed.Broadcast()
}
