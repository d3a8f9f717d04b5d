package tracker

import (
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A priorityMutex is a mutex with one privileged caller, which never waits behind more than one other.
//
// The goroutine that reads the socket speaks for tens of thousands of peers. With a plain mutex it would get one turn
// in every round of the waiters, so a few hundred sessions over TCP, or newcomers, could all but stop it.
type priorityMutex struct {
	// others is taken first by every caller but the privileged one, so that only one of them at a time waits for held.
	others sync.Mutex
	held   sync.Mutex
}

func (m *priorityMutex) Lock() {
	m.others.Lock()
	m.held.Lock()
}

func (m *priorityMutex) Unlock() {
	m.held.Unlock()
	m.others.Unlock()
}

// LockFirst takes the lock ahead of the callers that are queued for it. Only the goroutine that reads the socket may
// use it.
func (m *priorityMutex) LockFirst() { m.held.Lock() }

// UnlockFirst releases a lock that was taken with LockFirst.
func (m *priorityMutex) UnlockFirst() { m.held.Unlock() }

// share lets the privileged caller, and no other, take the lock while f runs. The caller of share must have called Lock.
func (m *priorityMutex) share(f func()) {
	m.held.Unlock()
	defer m.held.Lock()
	f()
}

// maxPostponed is how many peers' reports may wait while the tracker goes over every slice or donor. A large tracker
// receives that many in half a second.
const maxPostponed = 8192

// A postponedReport is a peer's report that arrived while the tracker was going over every slice or donor, and waits for
// that to end.
type postponedReport struct {
	session *session
	report  *wire.Report
}

// survey runs f, which goes over every slice or donor, while the socket's goroutine goes on answering queries.
// The caller holds the lock. Reports are postponed until f returns, so f sees an index that stands still.
//
// Queries read the peers and what they hold, and change only what the index keeps for drawing
// sources. So f may begin and end tasks, but must not change a peer or draw sources.
func (t *Tracker) survey(f func()) {
	t.surveying = true
	t.mu.share(f)
	t.surveying = false
	now := time.Now()
	for _, p := range t.postponed {
		// A report fails only if its session is not the peer's current one, which postpone has ruled out.
		_ = t.handle(p.session, p.report, now)
	}
	clear(t.postponed)
	t.postponed = t.postponed[:0]
}

// handleInTurn waits for the lock, and handles m.
func (s *session) handleInTurn(m wire.Message) error {
	t := s.tracker
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.handle(s, m, time.Now())
}

// handleFirst handles a message on the goroutine that reads the socket. That goroutine takes the lock ahead of other
// callers, and does not wait while the tracker goes over every slice or donor.
func (s *session) handleFirst(m wire.Message) error {
	t := s.tracker
	t.mu.LockFirst()
	if !t.surveying || isQuery(m) {
		defer t.mu.UnlockFirst()
		return t.handle(s, m, time.Now())
	}
	postponed := s.postpone(m)
	t.mu.UnlockFirst()
	if postponed {
		return nil
	}
	return s.handleInTurn(m)
}

// postpone keeps m until the tracker has finished going over every slice or donor, if m is a report and there is room. A
// ping is answered at once.
func (s *session) postpone(m wire.Message) bool {
	t := s.tracker
	report, isReport := m.(*wire.Report)
	canWait := isReport && s.current && len(t.postponed) < maxPostponed
	if !canWait {
		return false
	}
	if report.Ping {
		report.Ping = false
		s.out.add(t.state)
	}
	t.postponed = append(t.postponed, postponedReport{s, report})
	return true
}
