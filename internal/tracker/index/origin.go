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
// ordering more from an origin that is slow would only take up more donors. But if the seeds are idle, it is the donor that is slow.
func (x *Index) OccupiesOrigin(t *Task, now time.Time) bool {
	age := now.Sub(t.began)
	if !t.FromSeed || age >= originPatience {
		return false
	}
	return t.FromWeb || age < idleSeedPatience || !x.seedsIdle()
}

const (
	// originPatience is a little longer than a donor takes to give up on an origin that sends nothing.
	originPatience = Patience + 10*time.Second
	// idleSeedPatience is how long a fetch keeps its place at seeds that are idle. It lets them report the load that it brings.
	idleSeedPatience = 6 * time.Second
	// idleSeedLoad is the share of its uplink in use below which a seed is idle.
	idleSeedLoad = 0.5
)

// seedsIdle reports whether there are seeds, and each is using little of its uplink.
func (x *Index) seedsIdle() (idle bool) {
	for p := range x.Seeds() {
		if p.Load >= idleSeedLoad {
			return false
		}
		idle = true
	}
	return idle
}

// OnWeb reports whether a web server should have s.
func (s *Slice) OnWeb() bool { return s.model.OnWeb }
