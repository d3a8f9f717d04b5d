package index

import "time"

// failingAfter is how many orders from a web server must fail in a row before it is taken to be down.
const failingAfter = 4

// An Origin is where a slice comes from when no volunteer has it: the seeds, or one model's web server. Each pool has its own
// record of each, so that an origin that fails, or a donor that says so, holds back no other.
type Origin struct {
	// pace measures how many fetches from the origin finish in a second.
	pace meter
	// failures counts the orders from a web server that have failed since one last succeeded.
	failures int
}

// Pace returns about how many fetches from the origin finished in the last second.
func (o *Origin) Pace(now time.Time) int { return int(o.pace.read(now)) }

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
func (t *Task) Origin() *Origin { return t.Donor.pool.Origin(t.Slice, t.FromWeb) }

// OccupiesOrigin reports whether t is a fetch from an origin that may still be under way. That includes an overdue repair, since
// ordering more from an origin that is slow would only take up more donors.
func (t *Task) OccupiesOrigin(now time.Time) bool {
	return t.FromSeed && now.Sub(t.began) < originPatience
}

// originPatience is a little longer than a donor takes to give up on an origin that sends nothing.
const originPatience = Patience + 10*time.Second

// OnWeb reports whether a web server should have s.
func (s *Slice) OnWeb() bool { return s.model.OnWeb }
