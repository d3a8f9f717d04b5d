//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// headStart is how long a new command may compute before it has to share, which is enough for a short request. It is given
// at most once in twice that time, so a stream of such requests cannot shut a long one out.
const headStart = time.Second

// A timeshare lets one of several commands compute at a time. That command has the model to itself, so nothing in the
// model needs a lock. When it stops, the waiting command that has computed for the least time goes on. So a reply makes
// many tokens for each layer of another chat's long prompt.
type timeshare struct {
	mu      sync.Mutex
	running *runner
	ready   []*runner
	// members counts the commands that have begun and not ended.
	members int
	// clock is the most time that any command had spent when it went on. One that has been away starts from there,
	// so that it cannot shut the others out while it catches up.
	clock time.Duration
	// favouredAt is when a command last got a head start.
	favouredAt time.Time
}

// A runner is one command's place in a timeshare.
type runner struct {
	spent time.Duration
	// lead is how far the command may be behind the clock.
	lead    time.Duration
	since   time.Time
	granted chan struct{}
}

// join adds a command, and waits for its first turn. The caller must end with leave, during a turn.
func (t *timeshare) join() {
	t.mu.Lock()
	r := &runner{granted: make(chan struct{}, 1)}
	if t.members > 0 && time.Since(t.favouredAt) >= 2*headStart {
		t.favouredAt = time.Now()
		r.lead = headStart
	}
	r.spent = t.clock - r.lead
	t.members++
	t.mu.Unlock()
	t.resume(r)
}

func (t *timeshare) leave() {
	t.mu.Lock()
	t.members--
	t.mu.Unlock()
	t.suspend()
}

// contended reports whether another command is ready to compute.
func (t *timeshare) contended() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.ready) > 0
}

// empty reports whether there is no command at all.
func (t *timeshare) empty() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.members == 0
}

// ifIdle calls f unless a command is computing, and lets none go on until f has returned.
func (t *timeshare) ifIdle(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.running == nil {
		f()
	}
}

// suspend ends the running command's turn, and returns its runner for resume.
func (t *timeshare) suspend() *runner {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.stop()
	t.grant()
	return r
}

// resume waits for a runner's next turn.
func (t *timeshare) resume(r *runner) {
	t.mu.Lock()
	r.spent = max(r.spent, t.clock-r.lead)
	t.ready = append(t.ready, r)
	t.grant()
	t.mu.Unlock()
	<-r.granted
}

// yield lets the commands go first that have computed for less time than the running one.
func (t *timeshare) yield() {
	t.mu.Lock()
	r := t.stop()
	t.ready = append(t.ready, r)
	t.grant()
	t.mu.Unlock()
	<-r.granted
}

func (t *timeshare) stop() *runner {
	r := t.running
	r.spent += time.Since(r.since)
	t.running = nil
	return r
}

func (t *timeshare) grant() {
	if t.running != nil || len(t.ready) == 0 {
		return
	}
	next := slices.MinFunc(t.ready, func(a, b *runner) int { return cmp.Compare(a.spent, b.spent) })
	t.ready = slices.DeleteFunc(t.ready, func(r *runner) bool { return r == next })
	t.running = next
	t.clock = max(t.clock, next.spent)
	next.since = time.Now()
	next.granted <- struct{}{}
}
