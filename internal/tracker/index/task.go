package index

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// These constants are the times after which an order that a donor is carrying out is overdue. The donor may still
// finish it, but the planner stops counting on it, so a slow donor delays a slice only this long.
const (
	// These three constants set how long a repair may take before it is overdue: minRepairPatience, plus
	// patiencePerChunk for each chunk of its slice, but at most maxRepairPatience.
	maxRepairPatience = 40 * time.Second
	minRepairPatience = 8 * time.Second
	patiencePerChunk  = time.Second / 2
	// EvictPatience is how long an order to delete a slice may take before it is overdue. It is short, because one
	// that takes longer is waiting for another donor that does not prove its copy.
	EvictPatience = 4 * time.Second
	// Patience is how long an order may take before it is overdue, if it is neither a repair nor an eviction.
	Patience     = 60 * time.Second
	taskLifetime = 10 * time.Minute
	// evictLifetime is when an order to delete a slice is forgotten. A donor that is still busy with the slice never answers it.
	evictLifetime = time.Minute
)

// These constants say how much longer a repair may take while its slice's holders have full uplinks.
const (
	// fullLoad is the share of its uplink in use at which a holder is full.
	fullLoad = 0.8
	// repairShare is the share of a full uplink that repairs are promised.
	repairShare = 0.25
	// maxSendingTime bounds that wait, so that a repair which is stuck is still given to another donor.
	maxSendingTime = 4 * time.Minute
)

// A Task is an order that a donor is carrying out. The planner expects it to be
// finished, but it does not count as a copy until it is.
type Task struct {
	Donor *Peer
	Slice *Slice
	Class wire.Class
	// Evict means that the donor is to delete the slice, and not to fetch it.
	Evict bool
	// FromSeed means that no volunteer had the slice when it was ordered.
	FromSeed bool
	// FromWeb means that no seed had it either, so it must come from its model's web server.
	FromWeb bool
	// New means that the slice had never had all its promised copies when it was ordered.
	New bool
	// Shift means that the copy is made only so that another donor can delete its own.
	Shift bool
	// Trial means that the donor is on probation, so the planner does not count on this copy.
	Trial bool
	// Foreign means that another tracker gave the order, so its priority class is only a guess.
	Foreign bool
	// Raised means that the task replaces the donor's order for an extra copy.
	Raised bool

	Overdue bool
	began   time.Time
	// sending is how much longer than usual a repair may take, because its holders are slow.
	sending time.Duration

	// origin is nil unless the task is FromSeed.
	origin *Origin
	// finishedBefore is how many fetches from the origin had finished when the task began.
	finishedBefore int
	// rivals is how many fetches the origin had just after that.
	rivals int
	// slow means that the task is a fetch from an origin, and that its donor has been found to hold it up.
	slow bool
}

// Age returns how long ago the order was given.
func (t *Task) Age(now time.Time) time.Duration { return now.Sub(t.began) }

// Tasks returns what p has been told to do. The caller must not change the list.
func (p *Peer) Tasks() []*Task { return p.tasks }

// Task returns p's task for s, or nil.
func (p *Peer) Task(s *Slice) *Task {
	for _, t := range p.tasks {
		if t.Slice == s {
			return t
		}
	}
	return nil
}

// FailedAt returns when p last failed to fetch a slice.
func (p *Peer) FailedAt() time.Time { return p.failedAt }

// EvictionFailedAt returns when p last refused an eviction.
func (p *Peer) EvictionFailedAt() time.Time { return p.evictionFailedAt }

// HasEvicted reports whether p has been told to delete a copy, since it joined.
func (p *Peer) HasEvicted() bool { return p.hasEvicted }

// OwingFor returns for how long p has been given tasks without finishing any.
func (p *Peer) OwingFor(now time.Time) time.Duration {
	if p.owingSince.IsZero() {
		return 0
	}
	return now.Sub(p.owingSince)
}

// Pace returns about how many tasks p finished in the last second.
func (p *Peer) Pace(now time.Time) int { return int(p.pace.read(now, time.Second)) }

// Tasks returns how many tasks all donors have in hand, overdue ones included.
func (x *Index) Tasks() int { return x.tasks }

// Begin records a task, which must be a trial unless its donor is in a pool. The task
// ends when the donor reports on the slice, leaves its pool or stops being active.
func (x *Index) Begin(task Task, now time.Time) {
	t := &task
	if t.Raised {
		x.end(t.Donor.Task(t.Slice))
	}
	t.began = now
	if t.FromSeed {
		t.origin = x.originOf(t)
		t.finishedBefore = t.origin.finished
		t.origin.probeDue = false
	}
	t.Donor.tasks = append(t.Donor.tasks, t)
	if t.Trial {
		const maxTried = 1 << 14 // Identities are free. To be forgotten costs a donor only time.
		if len(x.Tried) >= maxTried {
			clear(x.Tried)
		}
		x.Tried[t.Donor.ID] = true
	} else {
		t.Slice.tasks = append(t.Slice.tasks, t)
	}
	// Nothing waits for a web server, which may be down, or for what a donor says that another tracker has ordered.
	reliable := !t.FromWeb && !t.Foreign && !t.Trial
	if reliable && !t.Evict && t.Slice.twins != nil {
		t.Slice.twins.ordered[t.Donor.pool.id] = t.Slice
	}
	x.tasks++
	t.Donor.hasEvicted = t.Donor.hasEvicted || t.Evict
	if t.Donor.owingSince.IsZero() {
		t.Donor.owingSince = now
	}
	t.tally(1)
}

func (t *Task) tally(change int) {
	if t.Trial {
		t.Slice.trials += int32(change)
		return
	}
	pool := t.Donor.pool
	if t.Evict || t.Shift {
		pool.clearing += change
	}
	if !t.Evict {
		t.Slice.sums[pool.id].incoming += int32(change)
	}
}

// giveUpOn marks t as overdue, so that the planner stops counting on it.
func (t *Task) giveUpOn() {
	if !t.Overdue {
		t.Overdue = true
		t.Slice.tasks = swapRemove(t.Slice.tasks, t)
		t.tally(-1)
	}
}

// AbandonExtras stops counting on the copies of s that counted donors are fetching at the lowest priority.
// Those wait behind every chat, which is too slow for a slice that needs repair.
func (s *Slice) AbandonExtras() {
	s.giveUpOnTasks(func(t *Task) bool {
		extraCopy := t.Class == wire.ClassExtra && !t.Evict
		return extraCopy && !t.Foreign && t.Donor.Counted()
	})
}

// DistrustForeign stops counting on the copies of s that donors say another tracker has ordered.
func (s *Slice) DistrustForeign() {
	s.giveUpOnTasks(func(t *Task) bool { return t.Foreign })
}

func (s *Slice) giveUpOnTasks(which func(*Task) bool) {
	for i := len(s.tasks) - 1; i >= 0; i-- {
		if t := s.tasks[i]; which(t) {
			t.giveUpOn()
		}
	}
}

func (x *Index) end(t *Task) {
	t.giveUpOn()
	t.Donor.tasks = swapRemove(t.Donor.tasks, t)
	x.tasks--
}

func (x *Index) endTasks(p *Peer, which func(*Task) bool) {
	for i := len(p.tasks) - 1; i >= 0; i-- {
		if which(p.tasks[i]) {
			x.end(p.tasks[i])
		}
	}
}

// finish ends p's task for s, if it has one, as done.
func (x *Index) finish(p *Peer, s *Slice, now time.Time) {
	t := p.Task(s)
	if t == nil {
		return
	}
	x.end(t)
	p.pace.mark(now, time.Second)
	p.owingSince = time.Time{}
	p.delivered = p.delivered || (t.Trial && p.probation && p.Holds(s))
	if t.FromSeed {
		t.origin.noteFinished(t, now)
	}
}

// repairPatience returns how long a repair of s may take before another donor is given it too. A publisher
// chooses small chunks for slow links, so a chunk counts as being of the default size unless it is larger.
func (s *Slice) repairPatience() time.Duration {
	chunks := max(s.Manifest().Chunks(), int(s.bytes/manifest.DefaultChunkBytes))
	return min(minRepairPatience+time.Duration(chunks)*patiencePerChunk, maxRepairPatience)
}

func (x *Index) ageTasks(now time.Time) {
	x.findSlowFetches(now)
	owed := sync.OnceValue(x.owedBytes)
	for _, p := range x.donors {
		x.endTasks(p, func(t *Task) bool {
			age := now.Sub(t.began)
			patience := Patience
			switch {
			case t.Evict:
				patience = EvictPatience
			case t.Class == wire.ClassRepair:
				patience = t.Slice.repairPatience()
				if age >= patience && !t.Overdue && !t.Trial {
					t.sending = max(t.sending, x.sendingTime(t.Slice, owed()))
				}
			}
			if age >= patience+t.sending && !t.waitsItsTurn() {
				if t.Evict && !t.Overdue {
					p.pool.evictionFailedAt = now
				}
				t.giveUpOn()
			}
			return age >= taskLifetime || (t.Evict && age >= evictLifetime)
		})
	}
}

// owedBytes returns how much each donor has to send for the repairs that are on order, if a slice's holders share the work.
func (x *Index) owedBytes() map[*Peer]int64 {
	owed := make(map[*Peer]int64)
	for _, p := range x.donors {
		for _, t := range p.tasks {
			if t.Class != wire.ClassRepair || t.Evict {
				continue
			}
			for _, holder := range t.Slice.donors {
				owed[holder] += t.Slice.bytes / int64(len(t.Slice.donors))
			}
		}
	}
	return owed
}

// sendingTime returns how long a repair of s may have to wait for its holders, which is no time at all unless every one has a full
// uplink. A second order would then only draw on the same uplinks. The quickest holder decides, so that a liar cannot prolong it.
func (x *Index) sendingTime(s *Slice, owedBytes map[*Peer]int64) time.Duration {
	var waitsS []float64
	for _, p := range s.donors {
		switch {
		case !p.serves():
		case p.Load < fullLoad || p.UpBytesPerS <= 0:
			return 0
		default:
			waitsS = append(waitsS, float64(owedBytes[p])/(repairShare*float64(p.UpBytesPerS)))
		}
	}
	if len(waitsS) == 0 {
		return 0
	}
	return time.Duration(min(slices.Min(waitsS), maxSendingTime.Seconds()) * float64(time.Second))
}

// A meter is an exponentially decaying count of events, which reads about the number in the last span of time.
// Every call on one meter must give the same span.
type meter struct {
	count float64
	at    time.Time
}

func (m *meter) read(now time.Time, span time.Duration) float64 {
	const forgottenSpans = 10
	age := now.Sub(m.at)
	if age >= forgottenSpans*span {
		return 0
	}
	return m.count * math.Exp(-age.Seconds()/span.Seconds())
}

func (m *meter) mark(now time.Time, span time.Duration) {
	m.count = m.read(now, span) + 1
	m.at = now
}
