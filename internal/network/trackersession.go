package network

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// maxQueuedSignals is the most messages about NAT traversal that may wait to be sent to a slow tracker.
	// Further ones are dropped, and the requests for connections that they belong to time out.
	maxQueuedSignals = 64

	// callableFor is how long a tracker may be silent before requests for connections are sent through other
	// trackers instead. A healthy tracker speaks at least once in a heartbeat and a half, except to a chatter that is idle.
	callableFor = 2*wire.Heartbeat - 2*time.Second
)

// ErrMovedToUDP ends a session over TCP, when another is about to begin over UDP.
var ErrMovedToUDP = errors.New("the session with the tracker has moved from TCP to UDP")

// ErrTrackerFull ends a session with a tracker that has no room for this node.
var ErrTrackerFull = errors.New("the swarm's tracker is full, and this machine's network already has its share of the places there; " +
	"nothing is wrong with this machine, which keeps trying, and the operator can add a tracker")

// A TrackerSession is a peer's conversation with a tracker. The Host's own messages, about reachability and calls,
// share it with those of its user, who never sees them. One goroutine may read while others write.
type TrackerSession struct {
	link    *TrackerLink
	conn    Conn
	overUDP bool
	reader  *wire.Reader
	// via are the addresses that were dialled to reach the tracker.
	via []string
	// recheck is the timer that asks the tracker for a new dial-back. The Host's lock guards it.
	recheck *time.Timer

	// moved means that the session is being closed in favour of one over UDP.
	moved atomic.Bool

	// writing is locked for the whole of a write, so that messages are not interleaved.
	writing sync.Mutex

	mu    sync.Mutex
	heard time.Time
	// queue holds the Host's own messages, and flushing means that a goroutine is on its way to write them.
	queue    []wire.Message
	flushing bool
}

// From returns the address from which the tracker answers.
func (s *TrackerSession) From() netip.AddrPort { return s.conn.From() }

// IsAt reports whether the tracker was reached at one of the given addresses.
func (s *TrackerSession) IsAt(addrs []string) bool { return len(addrsBeyond(s.via, addrs)) == 0 }

func newTrackerSession(l *TrackerLink, c Conn, overUDP bool) *TrackerSession {
	s := &TrackerSession{link: l, conn: c, overUDP: overUDP, heard: time.Now()}
	s.reader = wire.NewReader(readerFunc(s.readBytes))
	s.reader.Weights = wire.RefuseWeights
	return s
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// readBytes reads from the connection, and counts any byte as a sign that the tracker
// is alive, since a whole manifest may take long to arrive.
func (s *TrackerSession) readBytes(p []byte) (int, error) {
	if err := s.conn.SetReadDeadline(time.Now().Add(wire.Lease)); err != nil {
		return 0, err
	}
	n, err := s.conn.Read(p)
	if n > 0 {
		s.noteHeard(time.Now())
	}
	return n, err
}

func (s *TrackerSession) noteHeard(now time.Time) {
	s.mu.Lock()
	wasSilent := now.Sub(s.heard) >= wire.Silence
	s.heard = now
	s.mu.Unlock()
	if h := s.link.host; wasSilent {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.joined.fire()
	}
}

// OnProgress sets the session's [wire.Reader.Progress]. It must be called before the first Read.
func (s *TrackerSession) OnProgress(progress func(h wire.Header, arrivedBytes int) error) {
	s.reader.Progress = progress
}

// Tracker returns the tracker's id.
func (s *TrackerSession) Tracker() wire.PeerID { return s.conn.Remote() }

// Heard returns when something last came from the tracker, or else when the session began.
func (s *TrackerSession) Heard() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.heard
}

func (s *TrackerSession) silentFor() time.Duration { return time.Since(s.Heard()) }

// awaitSilence returns when nothing has come for wire.Silence, or ctx ends.
func (s *TrackerSession) awaitSilence(ctx context.Context) {
	for ctx.Err() == nil && s.silentFor() < wire.Silence {
		ctxtime.Sleep(ctx, wire.Silence-s.silentFor())
	}
}

// Read returns the tracker's next message for the user. It fails if nothing comes for wire.Lease.
func (s *TrackerSession) Read() (wire.Message, error) {
	l := s.link
	h := l.host
	for {
		m, err := s.reader.Read()
		switch m := m.(type) {
		case *wire.Observed:
			s.noteObservedAddr(m.Addr)
		case *wire.Reachability:
			h.reach.noteReachability(l, m, s.overUDP)
		case *wire.Call:
			tracker, _ := l.target()
			h.connector.answer(s.locate(tracker), s, m)
		case *wire.Reply:
			h.connector.calls.replied(s.Tracker(), m)
		case *wire.Full:
			return nil, ErrTrackerFull
		case nil:
			return nil, s.explain(err)
		default:
			return m, nil
		}
	}
}

// locate returns the tracker with the session's own address first, which works whatever has become of its name.
func (s *TrackerSession) locate(tracker wire.Peer) wire.Peer {
	own := unmapped(s.conn.From()).String()
	others := slices.DeleteFunc(slices.Clone(tracker.Addrs), func(addr string) bool { return addr == own })
	tracker.Addrs = append([]string{own}, others...)
	return tracker
}

func (s *TrackerSession) explain(err error) error {
	if err != nil && s.moved.Load() {
		return ErrMovedToUDP
	}
	return err
}

func (s *TrackerSession) noteObservedAddr(addr netip.AddrPort) {
	if !s.overUDP {
		return
	}
	h := s.link.host
	h.mu.Lock()
	defer h.mu.Unlock()
	s.link.seenAt = addr
}

// Write sends messages, after any of the Host's own that are waiting.
func (s *TrackerSession) Write(messages ...wire.Message) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	messages = slices.Concat(s.queue, messages)
	s.queue = nil
	s.flushing = false
	s.mu.Unlock()
	if len(messages) == 0 {
		return nil
	}
	if err := s.conn.SetWriteDeadline(time.Now().Add(wire.Lease)); err != nil {
		return s.explain(err)
	}
	return s.explain(wire.Write(s.conn, messages...))
}

// send queues one of the Host's own messages for the tracker, without blocking. It implements channel.
func (s *TrackerSession) send(m wire.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) < maxQueuedSignals {
		s.queue = append(s.queue, m)
	}
	if !s.flushing {
		s.flushing = true
		go func() {
			if s.Write() != nil {
				s.Close()
			}
		}()
	}
}

// Close ends the session, and makes Read fail. It may be called from any goroutine.
func (s *TrackerSession) Close() { _ = s.conn.Close() }

func (s *TrackerSession) askForDialBack() {
	h := s.link.host
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.link.session == s {
		// Forget the result of the tracker's last dial-back, so that an identical new one is not skipped as a
		// repeat.
		s.link.reachability = nil
		s.send(h.reach.registration())
		s.recheck.Reset(recheckEvery)
	}
}

// registration returns the message that asks a tracker to dial this node back. The Host's lock must be held.
func (r *reachMonitor) registration() *wire.Register {
	return &wire.Register{Role: r.host.role, Port: r.port}
}

// channels waits until a tracker session can forward calls, and returns all that can. Sessions whose trackers
// are late with a heartbeat come last, and those that have gone silent are left out.
func (cn *connector) channels(ctx context.Context) ([]channel, error) {
	h := cn.host
	for {
		h.mu.Lock()
		prompt, late := cn.trackerChannels()
		joined := h.joined.next()
		hopeless := len(h.links) == 0
		h.mu.Unlock()
		switch {
		case len(prompt)+len(late) > 0:
			return append(prompt, late...), nil
		case hopeless:
			return nil, errNoTracker
		}
		select {
		case <-joined:
		case <-ctx.Done():
			return nil, errNoTracker
		}
	}
}

// trackerChannels returns the sessions whose trackers have spoken lately, and those that are late but not yet silent.
// The Host's lock must be held.
func (cn *connector) trackerChannels() (prompt, late []channel) {
	for _, l := range cn.host.links {
		switch s := l.session; {
		case s == nil || s.silentFor() >= wire.Silence:
		case s.silentFor() >= callableFor:
			late = append(late, s)
		default:
			prompt = append(prompt, s)
		}
	}
	return prompt, late
}

// signalsOnly is the TrackerUser of a Host that has nothing to report, and needs its trackers only to be reached.
type signalsOnly struct{}

func (signalsOnly) Unreachable(time.Time, error) {}

func (signalsOnly) Converse(s *TrackerSession) error {
	done := make(chan struct{})
	defer close(done)
	go func() {
		for beats := time.Tick(wire.Heartbeat); ; {
			s.send(new(wire.KeepAlive))
			select {
			case <-beats:
			case <-done:
				return
			}
		}
	}()
	for {
		if _, err := s.Read(); err != nil {
			return err
		}
	}
}
