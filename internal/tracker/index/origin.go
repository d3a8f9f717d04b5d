package index

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// failingAfter is how many orders from a web server must fail in a row before it is taken to be down.
const failingAfter = 4

// PaceSpan is how much of an origin's time may be on order, beyond a few slices. It is about what an ordinary donor
// takes over a slice while it also passes others on, so an origin whose donors are that quick never runs out of orders.
const PaceSpan = 8 * time.Second

// An Origin is where a slice comes from when no volunteer has it: the seeds, or one model's web server. Each pool has its own
// record of each, so that an origin that fails, or a donor that says so, holds back no other.
type Origin struct {
	// pace measures how many fetches from the origin finish in PaceSpan.
	pace meter
	// failures counts the orders from a web server that have failed since one last succeeded.
	failures int

	// finished counts the fetches from the origin that have ever finished.
	finished int
	// newestBegan is when the newest of those was ordered that no volunteer can have supplied.
	newestBegan time.Time
	// movedAt is when a fetch from the seeds last finished, or when one from the origin last lost its place to find out who is slow.
	movedAt time.Time
	// probeDue means that a fetch has lost its place for that reason, and that none has been ordered since.
	probeDue bool
	// slow is how many fetches from the origin are held up by their donors, or were lately. It fades, and does
	// not fall with each that finishes, because the next donor is likely to be as slow.
	slow meter
}

func (o *Origin) noteFinished(t *Task, now time.Time) {
	o.pace.mark(now, PaceSpan)
	o.failures = 0
	o.finished++
	if !t.FromWeb { // A donor that trickles also finishes a fetch now and then, and only another order can show that a web server is faster.
		o.movedAt = now
	}
	if t.Slice.Volunteers(2) < 2 && t.began.After(o.newestBegan) {
		o.newestBegan = t.began
	}
}

// Pace returns about how many fetches from the origin finished in the last PaceSpan.
func (o *Origin) Pace(now time.Time) int { return int(o.pace.read(now, PaceSpan)) }

// Slow returns how many fetches from the origin are held up by their donors, and so need no place in its window.
func (o *Origin) Slow(now time.Time) int { return int(math.Round(o.slow.read(now, slowMemory))) }

// ProbeDue reports whether one more order is needed to tell whether the origin or its donors are slow, however many it has.
func (o *Origin) ProbeDue() bool { return o.probeDue }

// Failing reports whether the origin is a web server that seems to be down.
func (o *Origin) Failing() bool { return o.failures >= failingAfter }

// Origin returns the pool's record of the seeds, or of the web server of the model of s.
func (pool *Pool) Origin(s *Slice, web bool) *Origin {
	if web {
		return &s.model.web[pool.id]
	}
	return &pool.seeds
}

// Origin returns where a task that is FromSeed gets its slice.
func (t *Task) Origin() *Origin { return t.origin }

// originOf returns the record that a task which is FromSeed belongs to. A donor on probation is a stranger, like an uncounted one.
func (x *Index) originOf(t *Task) *Origin {
	if t.Trial {
		return x.uncounted.Origin(t.Slice, t.FromWeb)
	}
	return t.Donor.pool.Origin(t.Slice, t.FromWeb)
}

// NeedsOrigin reports whether t is a fetch from an origin, of a slice that no volunteer has gained since.
func (t *Task) NeedsOrigin() bool { return t.FromSeed && t.Slice.Volunteers(1) == 0 }

// Slow reports whether t is a fetch from an origin that its donor has been found to hold up.
func (t *Task) Slow() bool { return t.slow }

// waitsItsTurn reports whether t is a slice's only copy, and takes long only because its origin is busy. Such a task is never overdue,
// since a second donor would wait for the same uplink.
func (t *Task) waitsItsTurn() bool {
	return !t.Trial && t.NeedsOrigin() && !t.slow
}

// AwaitsTrial reports whether a donor on probation is fetching s from an origin, and is not known to be slow.
func (x *Index) AwaitsTrial(s *Slice) bool {
	if s.trials == 0 {
		return false
	}
	return slices.ContainsFunc(x.donors, func(p *Peer) bool {
		t := p.Task(s)
		return t != nil && t.Trial && !t.Overdue && !t.slow
	})
}

const (
	// busySeedLoad is the share of the time for which asks must wait at a seed, for it to have no unused uplink.
	busySeedLoad = 0.9
	// startTime is how long a donor may need to look a slice up, dial the seed and get up to speed.
	startTime = 2 * time.Second
	// slowMemory is the time constant with which an origin's count of slow fetches fades.
	slowMemory = 45 * time.Second
)

// findSlowFetches marks the fetches from origins that their donors hold up. Each goes on, but gives up its place in the window.
func (x *Index) findSlowFetches(now time.Time) {
	fetches := make(map[*Origin][]*Task)
	for _, p := range x.donors {
		for _, t := range p.tasks {
			if t.NeedsOrigin() {
				fetches[t.origin] = append(fetches[t.origin], t)
			}
		}
	}
	spareAt := x.seedsSpareAt(now)
	for o, tasks := range fetches {
		slices.SortStableFunc(tasks, func(a, b *Task) int { return a.began.Compare(b.began) })
		slow := 0
		for _, t := range tasks {
			t.rivals = cmp.Or(t.rivals, len(tasks))
			t.slow = t.slow || o.heldUpByDonor(t, spareAt, now)
			if t.slow {
				slow++
			}
		}
		o.slow = meter{count: max(o.slow.read(now, slowMemory), float64(slow)), at: now}
	}
}

// heldUpByDonor reports whether t is slow although o could serve it. The time seedsSpareAt is when the seeds were
// last known to have unused uplink.
func (o *Origin) heldUpByDonor(t *Task, seedsSpareAt, now time.Time) bool {
	// A web server keeps no queue, so one fetch that began much later and has finished shows that it is not to blame.
	outrun := t.FromWeb && o.newestBegan.Sub(t.began) >= Patience
	overtaken := outrun || o.finished-t.finishedBefore > 2*t.rivals
	switch {
	case !t.FromWeb && seedsSpareAt.Sub(t.began) >= startTime:
		return true
	case now.Sub(t.began) < Patience:
		return false
	case overtaken:
		return true
	case now.Sub(o.movedAt) >= Patience:
		// A web server reports no load, and chats may fill a seed. Only one more order can tell whether the origin or the donors are slow.
		o.movedAt = now
		o.probeDue = true
		return true
	}
	return false
}

// seedsSpareAt returns the latest time at which all seeds were known to have unused uplink, or zero if one has none.
func (x *Index) seedsSpareAt(now time.Time) (at time.Time) {
	for p := range x.Seeds() {
		if p.Load >= busySeedLoad {
			return time.Time{}
		}
		// A seed whose report is late is taken to be as it last said.
		knownAt := now.Add(-max(0, min(now.Sub(p.reported), wire.Heartbeat)))
		if at.IsZero() || knownAt.Before(at) {
			at = knownAt
		}
	}
	return at
}

// OnWeb reports whether a web server should have s.
func (s *Slice) OnWeb() bool { return s.model.OnWeb }
